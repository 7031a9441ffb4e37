//! A majority of some range's disks is destroyed in the midst of a storm, and an operator recovers it while that goes on.

mod command;

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_map::{Change, Destination, Stage};
use tessera_model::{Cell, NodeId, Request, Row, Span, Timestamp};

pub use self::command::Recovery;
use super::{Happening, World};
use crate::books::Books;
use crate::breach::{Breach, Checked};
use crate::dice::Dice;
use crate::id::MachineId;
use crate::plan::Fault;
use crate::time::ms;

impl World {
    pub(super) fn play_disaster(&mut self) -> Checked {
        self.found()?;
        self.keep_archived_writes();
        let tick = self.plan.backup.tick.expect("the suite sets an archive");
        self.propose(Change::Archive(Some(Destination { url: "archive".into(), tick })));
        // The archive has no bases, so it must begin before the first write.
        self.await_all(|world| (!world.has_begun_archive()).then(|| Breach::new("stuck: no archive", "")))?;
        (self.clients.books, self.clients.reference) =
            (Some(Books::new(&self.plan.keys, self.plan.seed)), None);
        self.count_as_storm(self.plan.storm * 3);
        self.after(Duration::ZERO, Happening::Burst);
        self.after(self.plan.lull / 2, Happening::Fault);
        let (start, storm) = (self.now + self.plan.storm * self.rng.u32(20..100) / 100, self.plan.storm);
        if self.rng.percent(30) {
            let lag = storm * self.rng.u32(..20) / 100;
            self.run_until(start - lag)?;
            self.keep_archive_away_until(start);
        }
        self.run_until(start)?;
        self.check_snapshots_by_ledger()?;
        while self.is_stormy() && !self.strike() {
            self.nurse();
            self.run_until(self.now + self.plan.timing.quiet)?;
        }
        if self.recovery.is_none() {
            self.count("disaster", "no-occasion", 1);
            return Ok(());
        }
        if self.rng.percent(25) {
            let delay = self.rng.spread(self.plan.hop..=storm);
            self.run_until(self.now + delay)?;
            let has_struck = self.strike_again();
            self.count("disaster", "second-deaths", has_struck.into());
        }
        self.run_until(self.storm_end)?;
        self.end_faults()?;
        if !self.await_recovery()? {
            return Ok(());
        }
        self.settle()?;
        self.audit()?;
        for request in Vec::from_iter(
            self.clients.books.iter().flat_map(|it| &it.transfers).map(|it| it.request.clone()),
        ) {
            let delay = self.rng.spread(self.plan.hop..=storm);
            self.start_task(Request::Transact(request), delay);
        }
        self.settle()?;
        self.settle_snapshots()?;
        self.audit()?;
        self.check_snapshots_by_archive()
    }

    /// Returns false if the cluster gives no occasion for it.
    fn strike(&mut self) -> bool {
        let map = self.monitor.newest.clone().expect("the cluster is founded");
        let range = self.rng.pick(map.ranges().filter(|range| !range.is_system())).expect("there is data");
        let mut victims = self.rng.pick(range.current[0].sets.iter()).expect("it has replicas").to_vec();
        self.rng.shuffle(&mut victims);
        victims.truncate(if self.rng.percent(15) { victims.len() } else { victims.len() / 2 + 1 });
        let machine =
            |node| self.machines.iter().find(|it| self.dispensable(it.id) == Some(node)).map(|it| it.id);
        let machines: Option<Vec<_>> = victims.iter().copied().map(machine).collect();
        let Some(machines) = machines.filter(|_| self.can_do_without(&victims)) else { return false };
        use Fault::*;
        self.plan
            .faults
            .retain(|(it, _)| ![Wipe, Corruption, Disown, BadBlock, Drain, Resize, Join].contains(it));
        self.destroy(&machines);
        let delay = self.rng.spread(self.plan.hop..=self.plan.storm);
        self.after(delay, Happening::Recover);
        true
    }

    fn strike_again(&mut self) -> bool {
        let victim = self.any_running().and_then(|id| Some((id, self.machines[id].node?)));
        let mut dead = self.recovery.iter().flat_map(|it| it.dead.clone()).collect::<Vec<_>>();
        dead.extend(victim.map(|(_, node)| node));
        // The audit goes by one list of torn transactions.
        let is_open = self.recovery.as_ref().is_some_and(|it| it.proposal.is_none());
        let victim = victim.filter(|_| is_open && self.can_do_without(&dead));
        victim.inspect(|&(id, _)| self.destroy(&[id])).is_some()
    }

    /// Whether the system range outlasts these nodes, and three others stay.
    fn can_do_without(&self, dead: &[NodeId]) -> bool {
        let map = self.monitor.newest.as_ref().expect("the cluster is founded");
        let is_left =
            |node: NodeId| !dead.contains(&node) && self.machines.iter().any(|it| it.node == Some(node));
        let system = map.system_range();
        map.draft([&Change::Recover(Stage::Close(dead.to_vec()).into())]).1[0].is_ok()
            && system.step().is_none()
            && system.current[0].quorum(is_left)
            && map.members().filter(|it| it.standing.stays() && is_left(it.id)).count()
                >= map.settings().replicas
    }

    /// The ledger ends here, since it has writes that are about to be lost.
    pub fn destroy(&mut self, machines: &[MachineId]) {
        (self.monitor.has_lost_writes, self.monitor.ledger) = (true, BTreeMap::new());
        self.readers.note_loss();
        for &id in machines {
            note!(self, id, Fault, "is destroyed");
            self.recovery.get_or_insert_default().dead.extend(self.machines[id].node);
            self.switch_off(id);
        }
    }

    /// Returns false if the archive has a gap that makes the command refuse.
    pub fn await_recovery(&mut self) -> Checked<bool> {
        let patience = ms(60_000) + self.plan.timing.request * 20;
        let waited = self.wait(patience, |world| {
            world.nurse();
            let obstacle = world.recovery.as_ref().and_then(|it| it.obstacle.as_ref());
            Ok(obstacle.map(|(step, detail)| Breach::new(format!("stuck: {step}"), detail)))
        });
        let is_refused = waited.is_err() && self.has_excused_gap();
        self.count("disaster", if is_refused { "refused-for-a-gap" } else { "recovered" }, 1);
        if is_refused { Ok(false) } else { waited.map(|()| true) }
    }

    /// All replicas must be equal, and equal to a replay of the archive, unless that has a gap.
    pub fn recovered_rows(&mut self) -> Checked<BTreeMap<Cell, Row>> {
        let map = self.monitor.newest.clone().expect("the cluster is founded");
        let is_kept = |cell: &Cell| !matches!(cell, Cell::Outcome(id) if id.uuid.time() < map.horizon());
        let (mut replay, mut all) = (self.archived_rows(Timestamp::MAX), BTreeMap::new());
        replay.retain(|cell, _| is_kept(cell));
        for range in map.ranges_over(&Span::data()) {
            let within = |rows: &BTreeMap<Cell, Row>| {
                let ours = rows.iter().filter(|(cell, _)| range.span.contains(cell.key()) && is_kept(cell));
                let version = |cell: &Cell, row: &Row| matches!(cell, Cell::Value(_)).then_some(row.version);
                Vec::from_iter(ours.map(|(cell, row)| (cell.clone(), row.value.clone(), version(cell, row))))
            };
            let mut wanted = (!self.has_excused_gap()).then(|| within(&replay));
            let holds = |it: &&crate::machine::Machine| {
                it.wanted && it.node.is_some_and(|it| range.replicas().contains(&it))
            };
            for machine in self.machines.iter().filter(holds) {
                let found = within(&machine.disk.store.rows);
                let wanted = wanted.get_or_insert_with(|| found.clone());
                if let Some(line) =
                    (0..found.len().max(wanted.len())).find(|&it| found.get(it) != wanted.get(it))
                {
                    let detail =
                        format!("{} has {:?} for {:?}", machine.id, found.get(line), wanted.get(line));
                    return Err(Breach::new("the rows are not those of the feed", detail));
                }
                all.extend(
                    machine
                        .disk
                        .store
                        .rows
                        .clone()
                        .into_iter()
                        .filter(|(it, _)| range.span.contains(it.key())),
                );
            }
        }
        Ok(all)
    }

    fn audit(&mut self) -> Checked {
        let rows = self.recovered_rows()?;
        let (books, recovery) =
            self.clients.books.as_ref().zip(self.recovery.as_ref()).expect("they were begun");
        books.audit(&rows, &recovery.drafts, &self.clients.history)
    }
}
