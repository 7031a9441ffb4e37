//! What a script can do about the archive.

use std::time::Duration;

use tessera_map::{Change, Destination};
use tessera_model::{RangeId, Span, Ticket, Timestamp};
use tessera_protocol::backup::{BaseRead, Region};

use crate::Script;
use crate::id::MachineId;

impl Script {
    /// Sets an archive, and waits until it has slices of all keys.
    #[track_caller]
    pub fn start_backup(&mut self, machine: u32, tick: Duration) {
        self.propose(machine, Change::Archive(Some(Destination { url: "archive".into(), tick })));
        self.run_until(|script| script.archived_until().is_some());
    }

    /// From now on a gap in the archive is no breach.
    pub fn expect_gaps(&mut self) {
        self.world.plan.backup.harms_logs = true;
    }

    /// From now on only what the machine ships must be true, and not all that it has logged.
    pub fn expect_false_log(&mut self, machine: u32) {
        self.world.archive.false_logs.insert(MachineId(machine), false);
    }

    /// The machine's log gets marks, but no writes, while the story goes on.
    pub fn keep_writes_from_log(&mut self, machine: u32, story: impl FnOnce(&mut Self)) {
        self.world.archive.false_logs.insert(MachineId(machine), true);
        story(self);
        self.expect_false_log(machine);
    }

    /// Kills the machine, and gives it the change log of its backup.
    #[track_caller]
    pub fn roll_back_log(&mut self, machine: u32) {
        self.kill(machine);
        let machine = &mut self.world.machines[MachineId(machine)];
        machine.disk.log = machine.backup.take().expect("the machine was backed up").log;
    }

    /// As if another restore had been begun on the candidate.
    pub fn drop_first_copies(&mut self, machine: u32) {
        self.world.process(MachineId(machine)).node.set_first_copies(vec![]);
    }

    /// How many copies are on the machine's disk, and not installed.
    pub fn staged_copies(&self, machine: u32) -> usize {
        self.world.machines[MachineId(machine)].disk.store.staged().count()
    }

    /// From now on a node that has missed one of the removals so far ships nothing, as the archive's note of the settings has it.
    pub fn archive_removals(&mut self) {
        self.world.archive.removals = self.map().removals();
    }

    /// The slices that nodes have set aside count as shipped, and must be true.
    #[track_caller]
    pub fn accept_doubted(&mut self) {
        let since = self.map().archive().expect("an archive is set").since;
        for (id, slice) in std::mem::take(&mut self.world.archive.doubted) {
            self.world.watch_slice(id, &slice).unwrap_or_else(|breach| panic!("{breach:?}"));
            self.world.archive.shipped.entry(since).or_default().add(&slice.region);
        }
    }

    /// How many files are parked, and how often any was read.
    pub fn parked(&self) -> (usize, u64) {
        (self.world.archive.parked.len(), self.world.archive.fetches)
    }

    /// No slice can be stored for so long.
    pub fn take_archive_away(&mut self, length: Duration) {
        self.world.archive.away_until = self.world.now + length;
    }

    /// With `None`, all can store slices again.
    pub fn let_only_reach_archive(&mut self, machine: Option<u32>) {
        self.world.archive.only_writer = machine.map(MachineId);
    }

    pub fn slow_archive_by(&mut self, delay: Duration) {
        self.world.archive.delay = delay;
    }

    /// Asks for the time of a cut, and does not wait.
    pub fn ask_now(&mut self, machine: u32) -> Ticket {
        self.world.ask_for_now(MachineId(machine))
    }

    #[track_caller]
    pub fn await_now(&mut self, ticket: Ticket) -> Result<Timestamp, Vec<Span>> {
        self.run_until(|script| script.world.archive.nows[&ticket].1.is_some());
        self.world.archive.nows[&ticket].1.clone().expect("just awaited")
    }

    /// Has the machine read the range's rows for a base, and does not wait.
    pub fn read_base(&mut self, machine: u32, range: u64) -> Ticket {
        let span = self.map().range(RangeId(range)).expect("the range is in the map").span.clone();
        self.world.ask_for_base(MachineId(machine), BaseRead { span, cursor: None })
    }

    /// Returns whether it has given the first chunk.
    #[track_caller]
    pub fn await_base(&mut self, ticket: Ticket) -> bool {
        self.run_until(|script| script.world.archive.bases[&ticket].1.is_some());
        self.world.archive.bases[&ticket].1 == Some(true)
    }

    /// The end of the latest times of which the archive has all keys.
    pub fn archived_until(&self) -> Option<Timestamp> {
        self.world.shipped().latest(&Span::data()).map(|times| times.end)
    }

    pub fn archive_gaps(&self) -> Vec<Region> {
        self.world.gaps()
    }

    /// How many objects the machine has stored.
    pub fn shipments(&self, machine: u32) -> u64 {
        self.world.archive.shipments.get(&MachineId(machine)).copied().unwrap_or_default()
    }

    /// Of the machine's change log.
    pub fn log_bytes(&mut self, machine: u32) -> u64 {
        self.world.process(MachineId(machine)).drive.log.bytes()
    }

    /// The highest timestamp that a client has been told of.
    pub fn latest_answered(&self) -> Timestamp {
        self.world.latest_answered()
    }

    /// What a true clock says.
    pub fn true_time(&self) -> Timestamp {
        crate::time::WALL_ORIGIN + self.world.now
    }
}

/// The recovery of lost ranges.
impl Script {
    /// As [`Self::start_backup`], for an archive that a recovery can read. Call it before the first write.
    #[track_caller]
    pub fn start_full_backup(&mut self, machine: u32, tick: Duration) {
        self.world.keep_archived_writes();
        self.world.clients.reference = None;
        self.start_backup(machine, tick);
    }

    /// Their disks are lost for good, and a recovery is to name them.
    pub fn lose(&mut self, machines: &[u32]) {
        self.world.destroy(&Vec::from_iter(machines.iter().copied().map(MachineId)));
    }

    /// The operator takes them for lost, and they go on running.
    pub fn give_up(&mut self, machines: &[u32]) {
        self.lose(&[]);
        let nodes = Vec::from_iter(machines.iter().filter_map(|&machine| self.node(machine).id()));
        let recovery = self.world.recovery.get_or_insert_default();
        (recovery.dead, recovery.are_alive) = (nodes, true);
    }

    pub fn disbelieve_at_the_hearing(&mut self, machine: u32) {
        let node = self.node(machine).id();
        self.world.recovery.as_mut().expect("some disks are lost").disbelieved = node;
    }

    /// Lets the command run up to this step, or with `None` to its end, and does not wait.
    pub fn let_recovery_reach(&mut self, step: Option<&'static str>) {
        let recovery = self.world.recovery.as_mut().expect("some disks are lost");
        recovery.held_before = step;
        if recovery.obstacle.as_ref().is_some_and(|(step, _)| *step == "beginning") {
            self.world.after(Duration::ZERO, crate::world::Happening::Recover);
        }
    }

    /// The step at which the command stands, and for what it waits.
    pub fn recovery_obstacle(&self) -> Option<(&str, &str)> {
        self.world.recovery.as_ref()?.obstacle.as_ref().map(|(step, detail)| (*step, &**detail))
    }

    /// Runs the command to its end, and returns its report.
    #[track_caller]
    pub fn recover(&mut self) -> &tessera_recovery::Draft {
        self.let_recovery_reach(None);
        self.run_until(|script| script.recovery_obstacle().is_none());
        self.world.recovery.as_ref().and_then(|it| it.drafts.last()).expect("it has ended")
    }

    /// In place of [`Self::finish`], since the history has lost transactions. The archive must be whole, and have the replicas' rows.
    #[track_caller]
    pub fn finish_recovered(mut self) {
        self.checked(crate::world::World::settle);
        assert_eq!(self.archive_gaps(), []);
        self.checked(crate::world::World::recovered_rows);
    }
}
