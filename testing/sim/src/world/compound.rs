//! A second fault during a repair or a refill: bad blocks, a lost disk and failed reads, none of which waits for another's cure.
//!
//! The simulator knows every write, so it can hold back just the faults that would take the last copy of a row.
//! After any others, every range must come back by itself.

use std::collections::BTreeSet;

use tessera_map::{Map, Range};
use tessera_model::{Cell, Key, NodeId, Span};
use tessera_protocol::disk::ReadWork;

use super::monitor::Past;
use super::{Happening, World};
use crate::dice::Dice;
use crate::id::MachineId;
use crate::machine::Machine;
use crate::plan::Prey;

impl World {
    /// Some machines each lose a few spans.
    pub fn spoil_spare_blocks(&mut self) -> Option<()> {
        let keys: BTreeSet<_> = self.monitor.ledger.keys().map(|cell| cell.key().clone()).collect();
        let (keys, mut victims) = (Vec::from_iter(keys), BTreeSet::new());
        let mut losses: Vec<(MachineId, Span)> = vec![];
        for _ in 0..self.rng.one_of(&[1, 2, 8]) {
            let (id, pair) = (self.any_running()?, self.rng.pick(keys.windows(2))?);
            let after_key = Key::new([&pair[0][..], &[0]].concat());
            let start =
                if self.plan.compounds_damage == Some(Prey::Gaps) { after_key } else { pair[0].clone() };
            let span = Span { start, end: pair[1].clone() };
            let others = losses.iter().filter(|(_, other)| other.overlaps(&span)).map(|(other, _)| *other);
            if !span.is_empty() && self.is_spare(&span, &Vec::from_iter(others.chain([id]))) {
                victims.insert(id);
                losses.push((id, span));
            }
        }
        victims.iter().for_each(|&id| self.bounce(id));
        losses.into_iter().for_each(|(id, span)| self.lose_rows(id, span));
        self.count("damage", "during-a-refill", u64::from(!victims.is_empty() && self.injury.is_some()));
        (!victims.is_empty()).then_some(())
    }

    /// Whether no hole depends on the machine's disk.
    pub fn has_spare_rows(&self, id: MachineId) -> bool {
        let mut holes = self.machines.iter().flat_map(|machine| machine.disk.store.lost());
        self.plan.compounds_damage.is_none() || holes.all(|hole| self.is_spare(hole, &[id]))
    }

    /// Whether all other replicas of some range have lost the very same rows.
    pub fn has_last_copy(&self, id: MachineId) -> bool {
        let (Some(map), Some(node)) = (&self.monitor.newest, self.machines[id].node) else { return false };
        let also_lost_by = |spans: Vec<Span>, other: &NodeId| {
            let machines = self.machines.iter().filter(|machine| machine.node == Some(*other));
            let holes = machines.flat_map(|machine| machine.disk.store.lost());
            let shared = holes.flat_map(|hole| spans.iter().map(|span| span.intersect(hole)));
            shared.filter(|span| !span.is_empty()).collect()
        };
        map.held_by(node).any(|range| {
            let replicas = range.replicas();
            let others = replicas.iter().filter(|other| **other != node);
            replicas.contains(&node) && !others.fold(vec![range.span.clone()], also_lost_by).is_empty()
        })
    }

    fn is_spare(&self, span: &Span, victims: &[MachineId]) -> bool {
        let Some(map) = &self.monitor.newest else { return false };
        let survives = |range: &Range| {
            // A stated limit: one that misses the end of a generation replays no backlog. See docs/promises.md.
            let needed = if range.closing.is_empty() { 1 } else { range.replicas().len() / 2 + 1 };
            let others = self.machines.iter().filter(|other| !victims.contains(&other.id));
            others
                .filter(|other| self.has_last_writes(other, map, range, &span.intersect(&range.span)))
                .count()
                >= needed
        };
        self.plan.compounds_damage == Some(Prey::AnyRows)
            || map.ranges_over(span).all(|range| survives(range))
    }

    /// It may be behind in any other rows.
    fn has_last_writes(&self, machine: &Machine, map: &Map, range: &Range, span: &Span) -> bool {
        let (Some(process), Some(node)) = (&machine.process, machine.node) else { return false };
        let store = &machine.disk.store;
        let is_last = |cell: &Cell, past: &Past| {
            let (row, last) = (store.rows.get(cell), past.last_key_value());
            last.is_none_or(|(version, (value, _))| {
                row.map(|row| &row.value) == value.as_ref()
                    && row.is_none_or(|row| row.version == *version || matches!(cell, Cell::Outcome(_)))
            })
        };
        !machine.disk.suspect
            && map.is_present(node)
            && range.replicas().contains(&node)
            && process.map.as_ref().and_then(|theirs| theirs.range(range.id)) == map.range(range.id)
            && process.report.ranges.iter().any(|one| one.range == range.id && one.is_filled_but_for_holes)
            && !store.lost().iter().any(|lost| lost.overlaps(span))
            && self
                .monitor
                .ledger
                .iter()
                .all(|(cell, past)| !span.contains(cell.key()) || is_last(cell, past))
    }

    /// Returns whether it fails. It then never completes, and the node's incarnation ends.
    pub fn fail_read(&mut self, id: MachineId, work: &ReadWork) -> bool {
        let one_in = if matches!(work, ReadWork::Chunk { .. }) { 12 } else { 400 };
        let fails = self.is_stormy() && self.rng.u32(..one_in) == 0;
        if fails {
            self.after(self.plan.access, Happening::FailedRead(id, self.machines[id].incarnation));
        }
        fails
    }

    /// The repair finds all files sound, or a bad sector.
    pub fn restart_after_failed_read(&mut self, id: MachineId) {
        note!(self, id, Fault, "fails to read its store");
        self.count("damage", "failed-read", 1);
        self.crash(id, false);
        self.after(self.plan.sync * 4, Happening::Boot(id));
        if self.is_stormy() && self.rng.bool() {
            self.spoil_spare_blocks();
        }
    }
}
