//! Letters between members: what is checked when one comes, and what goes on one that leaves.
//!
//! A letter is read only under a map at least as new as its sender's, and waits if need be. That one
//! rule spares the rest of the protocol every case of an unknown range, generation or node.

use super::Member;
use crate::boot::{Restarts, Sighting};
use crate::context::Timer;
use crate::envelope::{Contents, Letter, News};
use crate::journal::Fact;
use crate::link::Link;
use crate::map::Address;
use crate::message::{Message, Probe};
use crate::report::Event;
use crate::{Envelope, Exit, HashMap, Instant, NodeId, Now};

/// A turn's messages to one peer are cut into letters of about this size.
const LETTER_BYTES: usize = 4 << 20;
/// Letters of one peer that wait for a map. Beyond this they are lost.
const PARKED_BYTES_MAX: usize = 16 << 20;

#[derive(Default)]
pub(super) struct Mail {
    /// The peers that have parked letters.
    parked: Vec<NodeId>,
    /// One of them has been asked for its map, and has until then to answer.
    news_due: Option<Instant>,
    /// When this node last journaled how far its peers had come.
    sighted_at: Instant,
    /// What this node tells its peers, so that whoever counts its answers knows of the boots that it has vouched for.
    pub restarts: Restarts,
    /// The latest boot of each restarted node that it has met or been told of. Earlier ones are not heard.
    boots: HashMap<NodeId, u64>,
}

impl Member {
    pub fn set_time(&mut self, now: Now) {
        let context = &mut self.context;
        let asleep =
            now.monotonic - context.timers.peek().map_or(now.monotonic, |timer| timer.0.0.max(context.now()));
        // While this node stood still, its peers had no chance to be heard.
        if asleep >= context.timing.quiet / 4 {
            for since in context.links.values_mut().filter_map(|link| link.unanswered_since.as_mut()) {
                *since = *since + asleep;
            }
        }
        if asleep >= context.timing.quiet * 2 {
            context.links.values_mut().for_each(|link| link.piled_until = context.turn);
        }
        context.clock.set(now);
    }

    pub fn unreachable(&mut self, address: &Address) {
        self.context
            .links
            .values_mut()
            .filter(|link| link.address == *address)
            .for_each(|link| link.disconnected = true);
    }

    pub fn receive(&mut self, Envelope(contents): Envelope) {
        match contents {
            Contents::Letter(letter) => self.on_letter(letter),
            Contents::Apply(candidate, vacancy) => self.on_application(*candidate, vacancy),
            Contents::Invite(map) => self.adopt_map(*map),
            Contents::Offer(_) | Contents::Refuse(..) => {}
        }
    }

    fn on_letter(&mut self, mut letter: Box<Letter>) {
        let (from, context) = (letter.from, &self.context);

        if letter.cluster != context.map.cluster() || letter.to != context.me || context.disk_has_stalled() {
            return;
        }
        match std::mem::take(&mut letter.news) {
            News::None => {}
            News::Deltas(deltas) => deltas.into_iter().for_each(|delta| self.adopt_delta(delta)),
            News::Map(map) => self.adopt_map(*map),
        }
        let context = &mut self.context;
        if from <= context.map.last_node() && !context.map.is_present(from) {
            let map = Contents::Invite(Box::new(context.map.clone()));
            return context.output.envelopes.push((letter.reply_to, Envelope(map)));
        }
        context.links.entry(from).or_default().address = letter.reply_to.clone();
        if !self.check_boots(&letter) {
            return;
        }

        let context = &mut self.context;
        context.clock.sample(from, letter.wall);
        let (now, epoch) = (context.now(), context.map.epoch());
        let link = context.links.get_mut(&from).expect("just made");
        (link.heard_at, link.disconnected) = (now, false);
        if link
            .unanswered_since
            .is_some_and(|since| now - since >= context.timing.fence + link.round_trip * 2)
        {
            link.piled_until = link.piled_until.max(link.echoed + 1);
        }
        link.wants_news |= letter.wants_news;
        link.epoch = if letter.wants_news { letter.epoch } else { link.epoch.max(letter.epoch) };
        let (stale, probed) = (link.epoch < epoch, link.unanswered_since.is_some());
        if letter.epoch > epoch || !link.parked.is_empty() {
            self.park(letter);
        } else {
            self.read(*letter);
        }
        if stale {
            self.context.write_to(from);
        }
        if probed && self.context.links.get(&from).is_some_and(|link| link.unanswered_since.is_some()) {
            self.context.suspect(from);
        }
    }

    /// R14, both ways. Returns whether the letter may be read.
    fn check_boots(&mut self, letter: &Letter) -> bool {
        let (from, context) = (letter.from, &mut self.context);
        if letter.recipient.is_some_and(|sighting| !context.chain.contains(sighting)) {
            context.count(Event::RollbackFound);
            let witness = context
                .map
                .member(from)
                .map_or(letter.reply_to.to_string(), |peer| peer.profile.name.clone());
            context.output.exit = Some(Exit::RolledBack { witness });
            return false;
        }
        let link = context.links.get_mut(&from).expect("the sender has a link");
        let has_met_us = letter.recipient.is_some_and(|sighting| sighting.boot == context.boot);
        if !std::mem::replace(&mut link.has_met_us, has_met_us) && has_met_us {
            self.replicas.on_met();
        }
        match (&mut link.sighting, &letter.chain) {
            (Some((known, _)), _) if known.boot == letter.sender.boot => {
                known.synced = known.synced.max(letter.sender.synced)
            }
            (known, Some(chain)) if known.is_none_or(|(known, _)| chain.contains(known)) => {
                let position =
                    context.journal.write(context.clock.monotonic(), Fact::Sighted(from, letter.sender));
                *link = Link { sighting: Some((letter.sender, position)), ..link.for_new_boot() };
                self.mail.restarts.meet(from, letter.sender);
            }
            // It is an old letter, or from a disk that was rolled back. The answer tells the sender which.
            _ => {
                context.write_to(from);
                return false;
            }
        }
        if letter.chain.is_some() {
            context.promise(from, Message::Welcome);
        }
        if has_met_us {
            context.links.entry(from).and_modify(|link| link.restarts_told = letter.restarts_heard);
        }
        true
    }

    /// Discounts what the node said before this boot.
    fn note_boot(&mut self, node: NodeId, number: u64) {
        if number > self.mail.boots.get(&node).copied().unwrap_or_default()
            && self.context.map.is_present(node)
        {
            self.mail.boots.insert(node, number);
            self.coordinator.on_restart(&mut self.context, node);
            self.recoveries
                .values_mut()
                .for_each(|(proposer, _)| proposer.on_restart(&mut self.context, node));
            self.replicas.on_restart(&mut self.context, node);
        }
    }

    fn read(&mut self, letter: Letter) {
        let restarts = letter.restarts.iter().flat_map(|restarts| &restarts.boots);
        restarts
            .chain([(&letter.from, &letter.sender.number)])
            .for_each(|(&node, &number)| self.note_boot(node, number));
        let outlived = self.mail.boots.get(&letter.from).is_some_and(|&latest| letter.sender.number < latest);
        let Some(link) = self.context.links.get_mut(&letter.from) else { return };
        if outlived || link.received.is_some_and(|last| letter.sequence <= last) {
            return;
        }
        link.restarts_heard =
            letter.restarts.as_ref().map_or(link.restarts_heard, |restarts| restarts.edition);
        if link.received.replace(letter.sequence) != Some(letter.sequence - 1) {
            link.gap_at = Some(self.context.clock.monotonic());
            self.replicas.on_gap(&mut self.context, letter.from);
        }
        for message in letter.messages {
            self.handle(letter.from, message);
        }
    }

    fn park(&mut self, letter: Box<Letter>) {
        let link = self.context.links.get_mut(&letter.from).expect("the sender has a link");
        if !self.mail.parked.contains(&letter.from) {
            self.mail.parked.push(letter.from);
        }
        if link.parked_bytes > PARKED_BYTES_MAX {
            link.parked.clear();
            link.parked_bytes = 0;
        }
        link.parked_bytes += letter.weight();
        link.parked.push_back(letter);
    }

    pub(super) fn read_parked(&mut self) {
        let epoch = self.context.map.epoch();
        for from in std::mem::take(&mut self.mail.parked) {
            while let Some(link) = self.context.links.get_mut(&from) {
                let Some(letter) = link.parked.pop_front_if(|letter| letter.epoch <= epoch) else {
                    self.mail.parked.extend(link.parked.front().map(|_| from));
                    break;
                };
                link.parked_bytes -= letter.weight();
                self.mail.news_due = None;
                self.read(*letter);
            }
        }
        if self.mail.news_due.is_none() {
            self.ask_for_news();
        }
    }

    /// Asks one peer at a time, so that a node that wakes far behind gets one map and not a hundred.
    pub(super) fn ask_for_news(&mut self) {
        let context = &mut self.context;
        if self.mail.news_due.is_some_and(|due| context.now() < due) {
            return;
        }
        self.mail.news_due = context.random.choice(&self.mail.parked).map(|&peer| {
            context.write_to(peer).into_iter().for_each(|link| link.ask_for_news = true);
            let due = context.now() + context.timing.quiet * 2;
            context.wake(due, Timer::News);
            due
        });
    }

    /// Drops what it knows of nodes that are no longer members.
    pub(super) fn forget_strangers(&mut self) {
        let is_present = |node: &NodeId, _: &mut u64| self.context.map.is_present(*node);
        self.mail
            .restarts
            .boots
            .retain(|node, number| is_present(node, number) || *node > self.context.map.last_node());
        self.mail.boots.retain(is_present);
    }

    /// Ends the turn's correspondence.
    pub(super) fn post(&mut self) {
        let boot = self.context.chain.current();
        self.context.hurry_dawdlers();
        // A peer must never see a boot that a crash could take back.
        if self.context.journal.synced() < boot.start {
            return;
        }
        self.journal_sightings();
        let mute = self.context.disk_has_stalled();
        let reply_to = self
            .context
            .map
            .member(self.context.me)
            .expect("a member is in its map")
            .profile
            .peer_address
            .clone();
        for to in std::mem::take(&mut self.context.correspondents) {
            let mut news = self.news_for(to);
            let context = &mut self.context;
            let (now, synced) = (context.now(), context.journal.synced());
            let Some(link) = context.links.get_mut(&to) else { continue };
            link.due = false;
            if std::mem::take(&mut link.probe_due) {
                link.outbox.push(Message::Probe(Probe { boot: boot.id, turn: context.turn, sent_at: now }));
                link.probed_at = Some(now);
                link.unanswered_since.get_or_insert(now);
            }
            let room = Vec::with_capacity(link.outbox.len());
            for messages in
                crate::bundles(std::mem::replace(&mut link.outbox, room), LETTER_BYTES, Message::weight)
            {
                link.sent += 1;
                let letter = Letter {
                    cluster: context.map.cluster(),
                    from: context.me,
                    reply_to: reply_to.clone(),
                    to,
                    sequence: link.sent,
                    wall: context.clock.wall(),
                    sender: Sighting { number: boot.number, boot: boot.id, synced },
                    chain: (!link.has_met_us).then(|| context.chain.clone()),
                    recipient: link
                        .sighting
                        .filter(|(_, journaled)| *journaled <= synced)
                        .map(|(sighting, _)| sighting),
                    restarts: (link.restarts_told < self.mail.restarts.edition)
                        .then(|| Box::new(self.mail.restarts.clone())),
                    restarts_heard: link.restarts_heard,
                    epoch: context.map.epoch(),
                    news: std::mem::take(&mut news),
                    wants_news: std::mem::take(&mut link.ask_for_news),
                    messages,
                };
                let envelope = (link.address.clone(), Envelope(Contents::Letter(Box::new(letter))));
                context.output.envelopes.extend((!mute).then_some(envelope));
            }
        }
    }

    /// Now and then, and only when there is a sync anyway, notes how far the peers' journals have come.
    fn journal_sightings(&mut self) {
        let context = &mut self.context;
        let (now, last) = (context.now(), self.mail.sighted_at);
        if now - last >= context.timing.fence && context.journal.open_since().is_some() {
            self.mail.sighted_at = now;
            for (&node, link) in context.links.iter().filter(|(_, link)| link.heard_at > last) {
                link.sighting.map(|(sighting, _)| context.journal.write(now, Fact::Sighted(node, sighting)));
            }
        }
    }
}
