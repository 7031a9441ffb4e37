//! What a node has been told while it was out of touch, and so could not know that the teller had been removed.
//!
//! A node is *in touch* while it reads packets from a quorum of the system range or of one of its own, the teller
//! aside. Those would have the secret of a removal, and could not be read before the map had it too. Whoever tells it
//! of attempts, rows or restarts at another time is a *reporter*, until it is in touch again.
//!
//! If it learns of a removal secret first, and a reporter is gone from the map, the removed node's key may have told it
//! anything. Its replicas then go into quarantine (`replica/quarantine.rs`), and it takes back the restarts that it had
//! from that node alone. All this only withholds what a network could lose, so a false alarm costs nothing but time.
//!
//! Ranges that have left it have no quarantine. If any has left since that reporter spoke, their log is void at once.

use tessera_map::Range;
use tessera_model::{Instant, NodeId};

use crate::context::journal::Fact;
use crate::format::trust::unconfirmed_reports::{Reporter, UnconfirmedReports};
use crate::member::Member;

/// Keeping track.
impl Member {
    /// Whether this node is known to have had the cluster's removal secrets at that time, without the teller's word for it.
    fn was_in_touch(&self, teller: NodeId, time: Instant) -> bool {
        let context = &self.context;
        let is_heard = |node| {
            let read_at = context.node.links.get(node).and_then(|link| link.session.read_at);
            node != teller && read_at.is_some_and(|at| at + context.timing.touch_memory() >= time)
        };
        let has_quorum = |range: &Range| range.current[0].quorum(|node| node == context.me || is_heard(node));
        has_quorum(context.map.system_range())
            || context.map.held_by(context.me).any(|range| has_quorum(range))
    }

    /// The peer says something that a replica may act on.
    pub(in crate::member) fn note_teller(&mut self, teller: NodeId) {
        let now = self.context.now();
        if let Some(reporter) = self.unconfirmed_reports.reporters.get_mut(&teller) {
            reporter.heard_at = now;
        } else if !self.was_in_touch(teller, now) {
            self.unconfirmed_reports.reporters.insert(teller, Reporter::new(teller, now));
            (self.unconfirmed_reports.noted_at, self.unconfirmed_reports.is_unsaved) = (now, true);
        }
    }

    /// Call it before the incarnation is noted.
    pub(in crate::member) fn note_unconfirmed_report(&mut self, teller: NodeId, node: NodeId, number: u64) {
        for (_, other) in self.unconfirmed_reports.reporters.iter_mut().filter(|(other, _)| **other != teller)
        {
            if let Some(known) = other.reports.get_mut(&node).filter(|known| **known < number) {
                (*known, self.unconfirmed_reports.is_unsaved) = (number, true);
            }
        }
        let known =
            self.incarnations.latest.get(&node).max(self.incarnations.restarts.incarnations.get(&node));
        let known = known.copied().unwrap_or_default();
        if node != teller && number > known {
            self.note_teller(teller);
            if let Some(reporter) = self.unconfirmed_reports.reporters.get_mut(&teller) {
                reporter.reports.entry(node).or_insert(known);
                self.unconfirmed_reports.is_unsaved = true;
            }
        }
    }

    /// Forgets those who were still members when they spoke.
    fn clear_reporters(&mut self) {
        let mut reporters = std::mem::take(&mut self.unconfirmed_reports.reporters);
        let count = reporters.len();
        reporters.retain(|&teller, reporter| !self.was_in_touch(teller, reporter.heard_at));
        self.unconfirmed_reports.is_unsaved |= reporters.len() < count;
        self.unconfirmed_reports.unproven_starts.keep_only(|teller| reporters.contains_key(&teller));
        self.unconfirmed_reports.reporters = reporters;
    }

    /// At the end of a turn. It needs no sync of its own, since a crash takes back all else that is not in the journal.
    pub(in crate::member) fn journal_unconfirmed_reports(&mut self) {
        if self.context.journal.tip() == self.context.journal.open_position() {
            // In a bare majority they stay reporters, and each look goes through all the ranges.
            let (now, UnconfirmedReports { noted_at, checked_at, .. }) =
                (self.context.now(), &self.unconfirmed_reports);
            if now - *noted_at < self.context.timing.quiet || now - *checked_at >= self.context.timing.quiet {
                self.unconfirmed_reports.checked_at = now;
                self.clear_reporters();
            }
            if std::mem::take(&mut self.unconfirmed_reports.is_unsaved) {
                self.context
                    .journal
                    .write_idly(now, &Fact::UnconfirmedReports(Box::new(self.unconfirmed_reports.clone())));
            }
        }
    }

    /// For a checkpoint, which has none of this.
    pub(in crate::member) fn repeat_unconfirmed_reports(&mut self) {
        let UnconfirmedReports { reporters, withheld, unproven_starts, .. } = &self.unconfirmed_reports;
        if !reporters.is_empty() || !withheld.is_empty() || unproven_starts.are_any_withheld() {
            self.unconfirmed_reports.is_unsaved = true;
        }
        self.replicas.repeat_quarantines(&mut self.context);
    }
}

/// Taking it back.
impl Member {
    /// The map has a new removal secret.
    pub(in crate::member) fn doubt_removed_reporters(&mut self) {
        self.clear_reporters();
        let is_removed = |node: &NodeId, _: &mut Reporter| !self.context.map.may_speak(*node);
        let removed: Vec<_> = self.unconfirmed_reports.reporters.extract_if(.., is_removed).collect();
        if removed.is_empty() {
            return;
        }
        self.recoveries.clear();
        self.context.node.links.lose_outboxes(&mut self.context.outboxes);
        self.replicas.quarantine(&mut self.context);
        self.withhold_unproven_starts();
        for (node, known) in removed.into_iter().flat_map(|(_, reporter)| reporter.reports) {
            let known = known.max(self.sighted_incarnation(node).unwrap_or_default());
            self.incarnations.latest.entry(node).and_modify(|latest| *latest = known.min(*latest));
            if let Some(number) = self.retract_restart(node, known) {
                self.context.write(Fact::Retracted(node, known));
                self.unconfirmed_reports.withheld.insert(node, number);
                self.context.probe(node);
            }
        }
        self.unconfirmed_reports.is_unsaved = true;
        self.context.journal.hurry();
    }

    fn sighted_incarnation(&self, node: NodeId) -> Option<u64> {
        Some(self.context.node.links.get(node)?.session.last_seen?.0.number)
    }

    /// Tells peers of no later incarnation of the node than this. Returns the one that it told them of before.
    pub(in crate::member) fn retract_restart(&mut self, node: NodeId, known: u64) -> Option<u64> {
        let restarts = &mut self.incarnations.restarts;
        let told = restarts.incarnations.get_mut(&node).filter(|told| **told > known)?;
        restarts.edition += 1;
        Some(std::mem::replace(told, known))
    }

    /// This node passes on a peer's incarnation that it has not met, because an earlier one of its own may have vouched
    /// for it. That cannot be so if an earlier one of the peer has met this node's present one. Without that proof, no
    /// replica may answer anyone before it is passed on.
    pub(in crate::member) fn settle_unconfirmed_reports(&mut self) {
        for (node, number) in self.unconfirmed_reports.withheld.clone() {
            let has_met_us = self.context.node.links.get(node).is_some_and(|link| link.session.has_met_us);
            let is_refuted = node == self.context.me
                || has_met_us && self.sighted_incarnation(node).is_some_and(|running| running < number);
            if !is_refuted && self.replicas.are_all_in_quarantine() {
                self.context.suspect(node);
                continue;
            } else if !is_refuted {
                self.incarnations.restarts.meet(node, number);
                self.context.write(Fact::Restarted(node, number));
                self.note_incarnation(node, number);
            }
            self.unconfirmed_reports.withheld.remove(&node);
            self.unconfirmed_reports.is_unsaved = true;
        }
    }
}
