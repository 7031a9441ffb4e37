//! Who has the right row while another has a wrong one, and whether a storm has taken so many of them that no design could win.
//!
//! `journal/decisions/witnesses.md` proves the three limits. In the third an operator chooses, which excuses nothing. A copy ceases to count
//! only by a fault or by leaving the range, so a replica that has overwritten its right row is no excuse.

use std::collections::BTreeMap;

use tessera_map::Range;
use tessera_model::{Cell, Key, NodeId, Row, Version};
use tessera_protocol::report::Condition;

use super::World;
use crate::id::MachineId;
use crate::machine::Machine;

pub struct RightCopies {
    cell: Cell,
    holders: BTreeMap<NodeId, MachineId>,
    /// A fault has destroyed one.
    has_lost_one: bool,
    /// The latest version that each holder has stored, and the latest of those that were destroyed.
    versions: BTreeMap<NodeId, Version>,
    lost_version: Option<Version>,
    /// Since then, a majority that had none has found all of them silent.
    were_silent: bool,
}

impl RightCopies {
    pub fn beside(world: &World, account: &Key, wrong: MachineId) -> Self {
        let cell = Cell::Value(account.clone());
        let version = |it: &Machine| it.disk.store.rows.get(&cell).map(|row| row.version);
        let others = world.machines.iter().filter(|it| it.id != wrong && version(it).is_some());
        let sound = others.filter(|it| version(it) >= version(&world.machines[wrong]));
        let holders = sound.filter_map(|machine| Some((machine.node?, machine.id))).collect();
        let mut copies = Self {
            cell,
            holders,
            has_lost_one: false,
            versions: BTreeMap::new(),
            lost_version: None,
            were_silent: false,
        };
        copies.has_lost_one = copies.holders.is_empty() && copies.is_the_last(world, wrong);
        copies
    }

    /// A fault has destroyed one fellow's row, and no other is about to store the latest.
    fn is_the_last(&self, world: &World, wrong: MachineId) -> bool {
        let range = world.monitor.newest.as_ref().expect("it is founded").range_of(self.cell.key());
        let kept = holders_of(world, range)
            .filter(|(node, it)| range.replicas().contains(node) && !self.has_hole(it));
        let kept = Vec::from_iter(kept.map(|(_, machine)| machine));
        let reports = kept.iter().filter(|it| it.id != wrong).flat_map(|it| &it.process);
        kept.len() < range.replicas().len()
            && !(reports.flat_map(|it| &it.report.ranges))
                .any(|it| it.range == range.id && it.condition == Condition::Current)
    }

    /// Call it after each turn.
    pub fn watch(&mut self, world: &World) {
        let Some(map) = &world.monitor.newest else { return };
        let (range, mut holders) = (map.range_of(self.cell.key()), std::mem::take(&mut self.holders));
        holders.retain(|node, &mut id| {
            let machine = &world.machines[id];
            let is_destroyed =
                machine.node != Some(*node) || !map.is_present(*node) || self.has_hole(machine);
            if is_destroyed {
                (self.has_lost_one, self.lost_version) =
                    (true, self.lost_version.max(self.versions.remove(node)));
            } else {
                self.versions.extend(self.row(machine).map(|row| (*node, row.version)));
            }
            !is_destroyed && range.holders().contains(node)
        });
        for (node, machine) in holders_of(world, range) {
            let row = self.row(machine);
            if row.is_some() && holders.values().any(|&other| self.row(&world.machines[other]) == row) {
                holders.insert(node, machine.id);
            }
        }
        let finds_them_silent = |machine: &Machine| {
            machine.process.as_ref().is_some_and(|it| {
                holders.keys().all(|node| it.report.quiet.iter().any(|(other, _)| other == node))
            })
        };
        self.were_silent |= self.has_lost_one
            && range
                .generations()
                .any(|open| open.quorum(|node| map.is_present(node) && !holders.contains_key(&node)))
            && world.machines.iter().any(finds_them_silent);
        self.holders = holders;
    }

    /// The range has halted, and only a replica that may be wrong is current. A straggler's row is no right copy if a lost one was later.
    pub fn on_kept_by_force(&mut self) {
        self.holders.retain(|node, _| self.versions.get(node).copied() >= self.lost_version);
    }

    /// The limit that accounts for this kind of breach, if the run has met one.
    pub fn excuse(&self, world: &World, breach: &str) -> Option<&'static str> {
        let range = world.monitor.newest.as_ref()?.range_of(self.cell.key());
        let is_wrong = ["money is made or lost", "a wrong read", "a wrong outcome"].contains(&breach);
        if breach.starts_with("stuck") {
            holders_of(world, range).all(|(_, machine)| self.has_hole(machine)).then_some("every-copy-lost")
        } else if self.has_lost_one && self.holders.is_empty() {
            is_wrong.then_some("every-right-copy-lost")
        } else {
            (is_wrong && self.were_silent).then_some("the-only-majority-was-wrong")
        }
    }

    fn has_hole(&self, machine: &Machine) -> bool {
        machine.disk.store.lost().iter().any(|hole| hole.contains(self.cell.key()))
    }

    fn row<'a>(&self, machine: &'a Machine) -> Option<&'a Row> {
        machine.disk.store.rows.get(&self.cell).filter(|_| !self.has_hole(machine))
    }
}

fn holders_of<'a>(world: &'a World, range: &Range) -> impl Iterator<Item = (NodeId, &'a Machine)> {
    let holders = range.holders();
    let is_present = |node| world.monitor.newest.as_ref().is_some_and(|map| map.is_present(node));
    let nodes = world.machines.iter().filter_map(|machine| Some((machine.node?, machine)));
    nodes.filter(move |&(node, _)| holders.contains(&node) && is_present(node))
}
