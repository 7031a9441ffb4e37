//! The packets that come in, and what is checked before one is read.
//!
//! A packet is read only under a map at least as new as its sender's, and waits if need be. That one
//! rule spares the rest of the protocol every case of an unknown range, generation or node.

use tessera_map::Map;
use tessera_model::{Instant, NodeId};

use super::Member;
use crate::Envelope;
use crate::context::{Link, Timer};
use crate::format::envelope::{Contents, News, Packet};
use crate::format::message::{Message, Notice, Packed, Possible, ToRange};

/// Packets of one peer that wait for a map. Beyond this they are lost.
const PARKED_BYTES_MAX: usize = 16 << 20;
/// So many of the node's own messages are warmed together.
const OWN_RUN: usize = 32;

#[derive(Default)]
pub(super) struct Inbound {
    /// The peers that have parked packets.
    parked: Vec<NodeId>,
    /// One of them has been asked for its map, and has until then to answer.
    news_due: Option<Instant>,
}

/// A lost member is heard only once it knows that it is lost. Until then it may be the very incarnation whose words
/// were discounted.
fn is_admitted(map: &Map, packet: &Packet) -> bool {
    map.is_present(packet.from) || map.rejoin_right(packet.from).is_some_and(|it| it.since <= packet.epoch)
}

impl Member {
    pub fn receive(&mut self, Envelope(contents): Envelope) {
        match contents {
            Contents::Packet(packet) if packet.is_possible() => self.on_packet(packet),
            Contents::Apply(candidate, vacancy) => self.on_application(*candidate, vacancy),
            Contents::Reclaim(candidate, vacancy, seeds) => {
                if self.context.map.recognises(&candidate.profile, &seeds) {
                    self.on_application(*candidate, vacancy)
                }
            }
            Contents::Invite(map) => self.adopt_map(*map),
            Contents::InviteLate(map, hashes) => {
                let ours = &self.context.map;
                let is_forked =
                    hashes.iter().any(|&(epoch, hash)| epoch == ours.epoch() && hash != ours.hash());
                if !(is_forked && map.is_present(self.context.me)) {
                    self.adopt_map(*map);
                    self.on_lineage(hashes);
                }
            }
            Contents::AskAddresses(cluster, asker) => {
                self.addresses.on_question(&mut self.context, cluster, asker)
            }
            Contents::Addresses(cluster, all) => self.addresses.on_answer(&mut self.context, cluster, all),
            Contents::RunsElsewhere(incarnation, address, from) => {
                self.addresses.on_runs_elsewhere(&mut self.context, from, incarnation, address)
            }
            Contents::Packet(_) | Contents::Offer(_) | Contents::Refuse(..) => {}
        }
    }

    fn on_packet(&mut self, mut packet: Box<Packet>) {
        while let Some(earlier) = self.incarnations.release(&packet) {
            self.on_packet(earlier);
        }
        let (from, context) = (packet.from, &self.context);
        if packet.cluster != context.map.cluster() || packet.to != context.me || context.disk_has_stalled() {
            return;
        }
        if !self.addresses.admit(&mut self.context, &packet) {
            return;
        }
        match std::mem::take(&mut packet.news) {
            News::None => {}
            News::Deltas(deltas) => {
                deltas.iter().for_each(|delta| self.adopt_delta(delta.clone()));
                self.note_dead_end(&packet, &deltas);
            }
            News::Map(map) => {
                self.adopt_map(*map);
                self.take_lineage_from(&packet);
            }
        }
        if from <= self.context.map.last_node() && !is_admitted(&self.context.map, &packet) {
            let invitation = Envelope(self.invitation(packet.epoch));
            return self.context.output.envelopes.push((packet.reply_to, invitation));
        }
        self.context.node.links.meet(from, &packet.reply_to, &mut self.context.outboxes);
        if self.is_stopped_by_fork(&packet) {
            return;
        }
        let Some(mut packet) = self.check_incarnations(packet) else { return };

        let context = &mut self.context;
        let (wall, was_piled_up) = (packet.wall, context.has_piled_up(from));
        // The first sample lets a node take requests, before which it must know who was revoked in its absence.
        let counts = context.clock.is_checked() || packet.epoch <= context.map.epoch();
        if counts && was_piled_up {
            context.clock.sample_if_lacking(&context.map, from, wall);
        } else if counts {
            context.clock.sample(&context.map, from, wall);
        }
        if packet.recipient.is_some_and(|seen| seen.incarnation == context.incarnation) {
            context.clock.on_greeting(from, wall);
        }
        if context.is_down(from) {
            self.replicas.on_return(from);
        }
        context.note_transit(from, wall);
        let (now, epoch) = (context.now(), context.map.epoch());
        let link = context.node.links.get_mut(from).expect("just made");
        link.liveness.on_packet(now, &context.timing);
        context.outboxes.on_packet(from);
        link.headroom = packet.headroom;
        link.stranded = std::mem::take(&mut packet.stranded);
        link.scan_queue = packet.scan_queue;
        let session = &mut link.session;
        session.wants_news |= packet.wants_news;
        session.epoch = if packet.wants_news { packet.epoch } else { session.epoch.max(packet.epoch) };
        let (stale, probed) = (session.epoch < epoch, link.liveness.owes_echo());
        if packet.epoch > epoch || !session.parked.is_empty() {
            self.park(packet);
        } else {
            self.read(*packet);
        }
        // It has brought the echo, and so is fresh.
        if counts && was_piled_up && !self.context.has_piled_up(from) {
            self.context.clock.sample(&self.context.map, from, wall);
        }
        if stale {
            self.context.write_to(from);
        }
        if probed && self.context.node.links.liveness(from).is_some_and(|peer| peer.owes_echo()) {
            self.context.suspect_sparingly(from);
        }
    }

    fn read(&mut self, packet: Packet) {
        if !is_admitted(&self.context.map, &packet) {
            return;
        }
        let restarts = packet.restarts.iter().flat_map(|restarts| &restarts.incarnations);
        for (&node, &number) in restarts.chain([(&packet.from, &packet.sender.number)]) {
            self.note_unconfirmed_report(packet.from, node, number);
            self.note_incarnation(node, number);
        }
        let outlived =
            self.incarnations.latest.get(&packet.from).is_some_and(|&latest| packet.sender.number < latest);
        let Some(link) = self.context.node.links.get_mut(packet.from) else { return };
        let session = &mut link.session;
        if outlived || session.received.is_some_and(|last| packet.sequence <= last) {
            return;
        }
        link.wall_clock.on_packet(packet.wall);
        if !link.liveness.has_piled_up() {
            session.read_at = Some(self.context.clock.monotonic());
        }
        session.restarts_heard =
            packet.restarts.as_ref().map_or(session.restarts_heard, |restarts| restarts.edition);
        let last = session.received.replace(packet.sequence);
        // A stranger's first packet follows none. That of a fellow holder must still begin its streams (R5).
        let is_first =
            || last.is_none() && packet.sequence == 1 && !self.replicas.are_shared_with(packet.from);
        if last != Some(packet.sequence - 1) && !is_first() {
            link.liveness.on_gap(self.context.clock.monotonic());
            self.replicas.on_gap(&mut self.context, packet.from);
        }
        // A packet to an earlier incarnation leaves out the restarts that only that incarnation was told of (R14).
        let misaddressed = packet.restarts.is_none()
            && packet.recipient.is_some_and(|seen| seen.incarnation != self.context.incarnation);
        let is_due = |message: &Message| !(misaddressed && message.counts_unasked());
        let may_queue = self.replicas.have_lanes() && !misaddressed && self.incarnations.exposed_by.is_none();
        let mut is_noted = false;
        for run in packet.messages.runs() {
            if !may_queue {
                run.clone().filter_map(Packed::proposed).for_each(|attempt| self.coordinator.warm(attempt));
                self.replicas.warm(run.clone().filter_map(Packed::share));
            }
            for message in run {
                if may_queue && self.queue_packed(packet.from, &packet.messages, message) {
                    if !std::mem::replace(&mut is_noted, true) {
                        self.note_teller(packet.from);
                    }
                    continue;
                }
                match message.unpack_possible() {
                    Some(message) if is_due(&message) => {
                        if !is_noted && message.is_about_a_range() {
                            is_noted = true;
                            self.note_teller(packet.from);
                        }
                        self.handle(packet.from, message)
                    }
                    Some(_) => {}
                    // The rest counts as lost, and so does whatever was to follow it in a stream.
                    None => return self.replicas.on_gap(&mut self.context, packet.from),
                }
            }
            self.replicas.work_steadily(&mut self.context);
        }
    }

    /// What the node has sent to itself. Much of it has waited for a sync, and finds its replica as cold as a packet would.
    pub(super) fn read_own(&mut self) {
        while self.context.outboxes.has_loopback() {
            let warmed = if self.replicas.have_lanes() { 0 } else { OWN_RUN };
            let run = self.context.outboxes.loopback().take(warmed).filter_map(|message| match *message {
                Message::Share(id, _) | Message::Range(_, ToRange::Notice(Notice::Witnessed { id, .. })) => {
                    Some(id)
                }
                Message::Proposer(id, _) | Message::Evaluated(id, ..) => {
                    self.coordinator.warm(id.attempt);
                    None
                }
                _ => None,
            });
            self.replicas.warm(run);
            for _ in 0..OWN_RUN {
                let Some(message) = self.context.outboxes.next_loopback() else { return };
                self.handle(self.context.me, message);
            }
        }
    }

    fn park(&mut self, packet: Box<Packet>) {
        let session =
            &mut self.context.node.links.get_mut(packet.from).expect("the sender has a link").session;
        if !self.inbound.parked.contains(&packet.from) {
            self.inbound.parked.push(packet.from);
        }
        if session.parked_bytes > PARKED_BYTES_MAX {
            session.parked.clear();
            session.parked_bytes = 0;
        }
        session.parked_bytes += packet.weight();
        session.parked.push_back(packet);
    }

    pub(super) fn read_parked(&mut self) {
        while let Some(packet) = self.lookups.release(&self.context) {
            self.on_packet(packet);
        }
        let epoch = self.context.map.epoch();
        for from in std::mem::take(&mut self.inbound.parked) {
            while let Some(Link { session, .. }) = self.context.node.links.get_mut(from) {
                let Some(packet) = session.parked.pop_front_if(|packet| packet.epoch <= epoch) else {
                    self.inbound.parked.extend(session.parked.front().map(|_| from));
                    break;
                };
                session.parked_bytes -= packet.weight();
                self.inbound.news_due = None;
                if !self.is_stopped_by_fork(&packet) {
                    self.read(*packet);
                }
            }
        }
        if self.inbound.news_due.is_none() {
            self.ask_for_news();
        }
    }

    /// Asks one peer at a time, so that a node that wakes far behind gets one map and not a hundred.
    pub(super) fn ask_for_news(&mut self) {
        let context = &mut self.context;
        if self.inbound.news_due.is_some_and(|due| context.now() < due) {
            return;
        }
        self.inbound.news_due = context.random.choice(&self.inbound.parked).map(|&peer| {
            context.write_to(peer).into_iter().for_each(|link| link.session.ask_for_news = true);
            let due = context.now() + context.timing.news_patience();
            context.agenda.wake(due, Timer::News);
            due
        });
    }
}
