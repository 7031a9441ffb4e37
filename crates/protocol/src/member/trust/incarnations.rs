//! R14 between members: each checks the other's disk against what it has seen of it, and stops counting
//! what a node said before it restarted.

use std::collections::VecDeque;

use tessera_map::{Map, Range};
use tessera_model::{Instant, NodeId, Position, RangeId};

use super::idle_starts::PassedOver;
use super::spared_ranges::Inquiry;
use crate::context::Context;
use crate::context::journal::Fact;
use crate::context::peers::Session;
use crate::context::report::Event;
use crate::format::envelope::{Packet, Starts};
use crate::format::mend::{Flaws, Mend, MendRefusal};
use crate::format::message::Message;
use crate::format::trust::incarnation::{
    Anchor, AnchorKey, Author, Chain, LastSeen, Restarts, Shelved, Trust,
};
use crate::format::trust::token::UsedTokens;
use crate::member::Member;
use crate::{Exit, HashMap, Overrule};

/// Beyond these, the oldest packets that are held are lost.
const HELD_MAX: usize = 256;
const HELD_BYTES_MAX: usize = 16 << 20;

#[derive(Default)]
pub(in crate::member) struct Incarnations {
    /// When this node last journaled how far its peers had come.
    sighted_at: Instant,
    /// What this node tells its peers, so that whoever counts its answers knows of the incarnations that it has vouched for.
    pub restarts: Restarts,
    /// The batch that has the last unproven start among those.
    pub unproven_starts_at: Position,
    /// The latest incarnation of each restarted node that it has met or been told of. Earlier ones are not heard.
    pub latest: HashMap<NodeId, u64>,
    /// The witness that has shown this node's disk to be old, and by which point. The node now only passes on which
    /// ranges must halt.
    pub exposed_by: Option<(String, LastSeen)>,
    pub inquiry: Option<Inquiry>,
    pub used_tokens: UsedTokens,
    pub passed_over: PassedOver,
    /// What the anchor says until this incarnation is synced.
    first_anchor: Option<Anchor>,
    /// The packets of new incarnations that have yet to show that they run at their members' addresses.
    held: VecDeque<Box<Packet>>,
}

impl Incarnations {
    fn hold(&mut self, packet: Box<Packet>) {
        self.held.push_back(packet);
        while self.held.len() > HELD_MAX
            || self.held.iter().map(|one| one.weight()).sum::<usize>() > HELD_BYTES_MAX
        {
            self.held.pop_front();
        }
    }

    /// The next of those for which this packet is the proof.
    pub fn release(&mut self, proof: &Packet) -> Option<Box<Packet>> {
        let is_proved = |held: &Packet| {
            proof.starts.has_heard()
                && (held.from, held.sender.incarnation) == (proof.from, proof.sender.incarnation)
        };
        let mut packet = self.held.remove(self.held.iter().position(|held| is_proved(held))?)?;
        packet.starts = Starts::new(true, packet.starts.idleness());
        Some(packet)
    }
}

/// The map may be too old to have the node.
pub(in crate::member) fn is_remembered(map: &Map, node: NodeId) -> bool {
    node > map.last_node() || map.may_speak(node)
}

impl Member {
    /// R14, both ways. Returns the packet if it may be read.
    pub(in crate::member) fn check_incarnations(&mut self, packet: Box<Packet>) -> Option<Box<Packet>> {
        if packet.recipient.is_some_and(|seen| self.is_exposed_by(&packet, seen))
            || self.restarts_after().is_some()
        {
            return None;
        }
        if packet.chain.is_some() || packet.restarts.is_some() {
            self.take_queued();
        }
        self.hear_of_unproven_starts(&packet);
        let (from, context) = (packet.from, &mut self.context);
        let node = &mut *context.node;
        let link = node.links.get_mut(from).expect("the sender has a link");
        let has_met_us =
            packet.recipient.is_some_and(|last_seen| last_seen.incarnation == context.incarnation);
        // The peer may be holding this incarnation's first packets until it has that proof.
        let owes_proof = !std::mem::replace(&mut link.is_heard, true) && node.chain.current().number > 0;
        if !std::mem::replace(&mut link.session.has_met_us, has_met_us) && has_met_us {
            self.replicas.on_met();
        }
        let (idleness, idle_starts) = (packet.starts.idleness(), &node.idle_starts);
        let mut waiting = idle_starts.get(from);
        let follows = |known, chain: &Chain| {
            chain.follows(known, packet.sender.last_heard)
                || known.number <= idleness.passed_over
                    && idle_starts
                        .get(from)
                        .and_then(|it| it.last_active)
                        .is_some_and(|point| chain.follows(point, packet.sender.last_heard))
        };
        let is_readable = match (&mut link.session.last_seen, &packet.chain) {
            (Some((known, _)), _)
                if known.incarnation == packet.sender.incarnation && !packet.sender.is_behind(*known) =>
            {
                *known = packet.sender;
                waiting = waiting.zip(idleness.sender).map(|(known, said)| known.narrowed_by(said));
                true
            }
            // It is an old packet, or from a machine that was set back. The answer tells the sender which.
            (Some((known, _)), _) if known.incarnation == packet.sender.incarnation => false,
            // A copy of a folder that runs beside its node can write, but the answers go to the node.
            (_, Some(_)) if packet.sender.number > 0 && !packet.starts.has_heard() => {
                context.write_to(from);
                self.incarnations.hold(packet);
                return None;
            }
            (known, Some(chain)) if known.is_none_or(|(known, _)| follows(known, chain)) => {
                let earlier = known.map(|(known, _)| known);
                waiting = idleness.sender.map(|said| idle_starts.with_last_notes(from, earlier, said));
                let position =
                    context.journal.write(context.clock.monotonic(), &Fact::Sighted(from, packet.sender));
                link.begin_session(Session {
                    last_seen: Some((packet.sender, position)),
                    has_met_us,
                    ..Session::default()
                });
                self.incarnations.restarts.meet(from, packet.sender.number);
                true
            }
            // It is an old packet, or from a disk that was rolled back. The answer tells the sender which.
            _ => false,
        };
        // The sender would not read that answer under a map that lacks one of its removal secrets.
        link.session.ask_for_news |= !is_readable && packet.epoch > context.map.epoch();
        context.note_idleness(from, waiting);
        if !is_readable || owes_proof {
            context.write_to(from);
        }
        if is_readable && packet.chain.is_some() {
            context.promise(from, Message::Welcome);
        }
        if let Some(link) = context.node.links.get_mut(from).filter(|_| is_readable && has_met_us) {
            link.session.restarts_told = packet.restarts_heard;
        }
        if is_readable {
            self.note_packet(&packet);
        }
        is_readable.then_some(packet)
    }

    /// Whether the sender has seen a point in this node's history that its disk lacks, so that the disk must go.
    fn is_exposed_by(&mut self, packet: &Packet, seen: LastSeen) -> bool {
        let is_rolled_back = self.is_rolled_back_from(packet.from, seen);
        let has_strayed = self.acknowledgements.shows_a_stranger(
            packet.from,
            &packet.acknowledgement,
            &self.context.node.chain,
        );
        let context = &mut self.context;
        if !is_rolled_back && !has_strayed && context.node.chain.contains(seen) {
            return false;
        }
        self.take_queued();
        if !(is_rolled_back || has_strayed) && self.may_pass_over(packet, seen) {
            self.pass_over(seen);
            return false;
        }
        let context = &mut self.context;
        context.count(Event::RollbackFound);
        // An operator who took the disk back knew that it lacks something, but not what an absent holder has.
        let is_pardoned = context.node.chain.is_reinstated_after(seen);
        let may_spare = !(is_rolled_back || has_strayed || is_pardoned) && self.shows_a_waiting_start(packet);
        let context = &mut self.context;
        if self.incarnations.exposed_by.is_none() {
            let is_concerned = |range: &Range| !is_pardoned || range.holders().contains(&packet.from);
            let last_heard = context.node.links.get(packet.from).expect("the sender has a link").last_heard;
            let lost_token = self.incarnations.used_tokens.explain(seen, last_heard, &context.node.chain);
            // Otherwise the token has bound no start, or others have run in this disk's place.
            let was_barred = lost_token && context.map.settings().strict_restarts && !is_pardoned;
            let last_active = packet.starts.idleness().recipient.and_then(|it| it.last_active);
            let lacked = last_active.filter(|&point| !context.node.chain.contains(point)).unwrap_or(seen);
            let since = context.node.chain.first_after_losing(lacked);
            if may_spare {
                self.ask_for_witnesses(since, was_barred);
            } else {
                self.replicas.halt_those_spoilt_since(context, since, was_barred, is_concerned);
            }
        }
        self.hear_witness(packet.from, may_spare);
        if is_pardoned {
            return false;
        }
        if is_rolled_back || has_strayed {
            // A peer that has only a packet stamp to show may have read this history's packets too, so it spares no range.
            self.note_rollback(is_rolled_back.then_some(packet.from));
        }
        let witness = self
            .context
            .map
            .member(packet.from)
            .map_or(packet.reply_to.to_string(), |peer| peer.profile.name.clone());
        self.incarnations.exposed_by = Some((witness, seen));
        true
    }

    pub(in crate::member) fn exit_if_exposed(&mut self) {
        if !self.awaits_witnesses_of_rollback()
            && !self.awaits_inquiry()
            && let Some((witness, lacked)) = &self.incarnations.exposed_by
            && !self.replicas.alone_know_of_a_halt(&self.context)
        {
            let disk = Shelved { lacked: Some(*lacked), ..self.as_shelved() };
            self.context.output.exit = Some(Exit::RolledBack { witness: witness.clone(), disk });
        }
    }

    pub fn anchor_key(&self) -> AnchorKey {
        let Context { map, me, .. } = &self.context;
        (map.cluster(), map.member(*me).expect("a member is in its map").token)
    }

    pub fn runs_at_its_address(&self) -> bool {
        self.context.node.links.iter().any(|(_, link)| link.is_heard) || self.gossip_peers().is_empty()
    }

    pub fn author_of(&self, position: Position) -> Option<Author> {
        let incarnation = self.context.node.chain.of(position)?;
        Some(Author { member: self.anchor_key(), incarnation: incarnation.id, first: incarnation.start })
    }

    pub fn anchor(&self, synced: Position) -> Option<Anchor> {
        let incarnation = self.context.node.chain.current();
        if synced >= incarnation.start {
            Some(Anchor { reached: incarnation.at(synced), next: None })
        } else {
            self.incarnations.first_anchor
        }
    }

    /// Judges the journal that has been replayed. An anchor proves nothing if no unproven start could show that it was
    /// left behind.
    pub fn weigh_disk(&mut self, anchor: Option<Anchor>, copied: bool) -> Trust {
        let (chain, last) = (&self.context.node.chain, self.context.journal.synced());
        let may_be_left = self
            .incarnations
            .restarts
            .unproven_starts
            .get(&self.context.me)
            .is_some_and(|own| own.has_last_rank());
        // A start that finds no anchor leaves one that names only itself, so a kill cannot pass for another reboot. Its doubts
        // are in one batch with its name. If that batch is lost, there is still no anchor.
        let naming_only =
            |id| Anchor { reached: chain.successor(id, last.next(), None).at(last), next: Some(id) };
        let anchor = anchor.filter(|&anchor| anchor != naming_only(anchor.reached.incarnation));
        let trust = if may_be_left { Trust::Suspect } else { chain.trust(last, anchor, copied) };
        let id = self.context.incarnation;
        self.incarnations.first_anchor = match trust {
            Trust::Whole => Some(Anchor { reached: chain.current().at(last), next: Some(id) }),
            Trust::Unproven if anchor.is_none() => Some(naming_only(id)),
            Trust::Unproven | Trust::Suspect => None,
        };
        trust
    }

    pub fn overrule(&mut self, ruling: Overrule) -> bool {
        match ruling {
            Overrule::TrustLife(incarnation, worst) => {
                incarnation == self.context.incarnation && self.trust_disk(worst)
            }
            Overrule::Reinstate(label) => self.reinstate(label),
            Overrule::Resume(range) => {
                self.replicas.resume(&mut self.context, range);
                true
            }
            Overrule::KeepRows(range) => self.replicas.keep_rows(&mut self.context, range, false),
            Overrule::KeepRowsByForce(range) => self.replicas.keep_rows(&mut self.context, range, true),
            Overrule::MakeWay { range, keeper, is_forced } => {
                self.replicas.make_way(&self.context, range, keeper, is_forced)
            }
            Overrule::CallOffKeep { range, keeper } => self.replicas.call_off_keep(range, keeper),
            Overrule::EndOrphan(attempt) => {
                self.replicas.end_orphan(&self.context, attempt);
                true
            }
        }
    }

    pub fn flaws(&self, range: RangeId) -> Option<Flaws> {
        Some(self.replicas.find(range)?.flaws(&self.context))
    }

    pub fn mend(&mut self, mend: Mend) -> Result<(), MendRefusal> {
        self.replicas.mend(&mut self.context, mend)
    }

    /// The word for reboots is only about the past, so it does not waive a token, which a snapshot could use later.
    fn trust_disk(&mut self, worst: Trust) -> bool {
        let is_waived = worst == Trust::Suspect && self.waive_token();
        let is_news = self.replicas.trust_disk(&mut self.context, worst) || is_waived;
        if is_news && worst == Trust::Suspect {
            self.pass_over_reported_starts();
        }
        is_news
    }

    /// Discounts what the node said before this incarnation.
    pub(in crate::member) fn note_incarnation(&mut self, node: NodeId, number: u64) {
        if number > self.incarnations.latest.get(&node).copied().unwrap_or_default()
            && self.context.map.may_speak(node)
        {
            self.incarnations.latest.insert(node, number);
            // This node may have vouched for that incarnation, and lost having done so.
            if !self.replicas.all_vouched() && self.incarnations.restarts.meet(node, number) {
                self.context.write(Fact::Restarted(node, number));
            }
            self.discount(node);
        }
    }

    /// What the node has said completes no quorum from now on.
    pub(in crate::member) fn discount(&mut self, node: NodeId) {
        self.take_queued();
        self.coordinator.on_restart(&mut self.context, node);
        self.recoveries
            .values_mut()
            .for_each(|recovery| recovery.proposer.on_restart(&mut self.context, node));
        self.replicas.on_restart(&mut self.context, node);
    }

    /// Drops what it knows of nodes that are no longer members, and of incarnations that have not shown where they run.
    pub(in crate::member) fn forget_strangers(&mut self) {
        self.incarnations.held.clear();
        let map = &self.context.map;
        self.incarnations.restarts.incarnations.retain(|&node, _| is_remembered(map, node));
        self.incarnations.restarts.unproven_starts.retain(|&node, _| is_remembered(map, node));
        self.incarnations.latest.retain(|&node, _| map.may_speak(node));
        self.acknowledgements.keep_only(|node| is_remembered(map, node), &self.context.node.chain);
    }

    /// Now and then, and only when there is a sync anyway, notes how far the peers' journals and packets have come.
    pub(in crate::member) fn journal_last_seen_records(&mut self) {
        let context = &mut self.context;
        let (now, last) = (context.now(), self.incarnations.sighted_at);
        if now - last >= context.timing.last_seen_period() && context.journal.will_sync_soon() {
            self.incarnations.sighted_at = now;
            for (node, link) in context.node.links.iter().filter(|(_, link)| link.liveness.heard_at() > last)
            {
                link.session
                    .last_seen
                    .map(|(last_seen, _)| context.journal.write(now, &Fact::Sighted(node, last_seen)));
            }
            context.write(Fact::Acknowledgements(Box::new(
                self.acknowledgements.save_news(context.incarnation, context.journal.synced()),
            )));
        }
    }
}
