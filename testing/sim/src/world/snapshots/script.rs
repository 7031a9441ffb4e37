//! What a script can do with snapshots, which go by their number.

use std::time::Duration;

use tessera_model::{Key, Span, Timestamp};
use tessera_protocol::snapshot::{
    Selection, SnapshotAnswer, SnapshotFailure, SnapshotReply, SnapshotRequest,
};

use super::Reader;
use crate::Script;
use crate::id::MachineId;

impl Script {
    /// Asks for a snapshot of all keys, and does not wait.
    pub fn begin_snapshot(&mut self, machine: u32, lifetime: Duration) -> usize {
        self.begin_snapshot_as("", machine, lifetime)
    }

    pub fn begin_snapshot_as(&mut self, caller: &'static str, machine: u32, lifetime: Duration) -> usize {
        self.begin_reader(Reader { caller, ..Reader::default() }, machine, lifetime)
    }

    /// Sends that snapshot's opening again, under its name.
    pub fn begin_twin(&mut self, machine: u32, of: usize) -> usize {
        let twin =
            Reader { caller: self.world.readers.all[of].caller, twin_of: Some(of), ..Reader::default() };
        self.begin_reader(twin, machine, Duration::from_hours(1))
    }

    fn begin_reader(&mut self, reader: Reader, machine: u32, lifetime: Duration) -> usize {
        let (number, is_named) = (self.world.readers.all.len(), reader.twin_of.is_some());
        self.world.readers.all.push(reader);
        self.world.ask_about_snapshot(
            MachineId(machine),
            number,
            SnapshotRequest::Open { spans: vec![Span::data()], lifetime, is_named },
        );
        number
    }

    /// Returns its time.
    #[track_caller]
    pub fn await_snapshot(&mut self, number: usize) -> Result<Timestamp, SnapshotFailure> {
        match self.await_reader(number)? {
            SnapshotAnswer::Opened(at, _) => Ok(at),
            other => panic!("an opening ends in {other:?}"),
        }
    }

    /// Opens one for an hour, and gives every holder the time to get ready.
    #[track_caller]
    pub fn snapshot(&mut self, machine: u32) -> usize {
        let number = self.begin_snapshot(machine, Duration::from_hours(1));
        self.await_snapshot(number).unwrap();
        self.run_for(self.world.plan.timing.fence);
        number
    }

    /// Asks for the first page of all keys, and does not wait.
    pub fn begin_page(&mut self, machine: u32, number: usize) {
        let all = Selection { span: Span::data(), reverse: false, suffix: Key::default(), rows_max: 1000 };
        self.world.readers.all[number].scans = vec![all.clone()];
        self.world.ask_about_snapshot(MachineId(machine), number, SnapshotRequest::Read(all));
    }

    /// The same, and it asks for the other pages by itself.
    pub fn keep_reading(&mut self, machine: u32, number: usize) {
        self.begin_page(machine, number);
        let reader = &mut self.world.readers.all[number];
        (reader.is_driven, reader.machine) = (true, Some(MachineId(machine)));
    }

    pub fn is_reading(&self, number: usize) -> bool {
        self.world.readers.all[number].is_driven
    }

    /// Waits for that page, and reads the others. The rows are `KEY=VALUE`, with spaces between.
    #[track_caller]
    pub fn await_pages(&mut self, machine: u32, number: usize) -> Result<String, SnapshotFailure> {
        let mut rows = vec![];
        while let SnapshotAnswer::Page(page) = self.await_reader(number)? {
            rows.extend(
                page.rows().map(|row| format!("{}={}", row.key.escape_ascii(), row.value.escape_ascii())),
            );
            let Some(rest) = self.world.readers.all[number].scans.last().cloned() else { break };
            self.world.ask_about_snapshot(MachineId(machine), number, SnapshotRequest::Read(rest));
        }
        Ok(rows.join(" "))
    }

    #[track_caller]
    pub fn read_snapshot(&mut self, machine: u32, number: usize) -> Result<String, SnapshotFailure> {
        self.begin_page(machine, number);
        self.await_pages(machine, number)
    }

    pub fn close_snapshot(&mut self, machine: u32, number: usize) {
        self.world.ask_about_snapshot(MachineId(machine), number, SnapshotRequest::Close(vec![Span::data()]));
    }

    pub fn abandon_snapshot(&mut self, machine: u32, number: usize) {
        self.world.ask_about_snapshot(
            MachineId(machine),
            number,
            SnapshotRequest::Abandon(vec![Span::data()]),
        );
    }

    pub fn has_answered_reader(&self, number: usize) -> bool {
        self.world.readers.all[number].reply.is_some()
    }

    /// How many the machine's store has.
    pub fn pins(&self, machine: u32) -> usize {
        self.world.machines[MachineId(machine)].disk.store.pins.count()
    }

    /// The machine's store begins no page for so long.
    pub fn hang_pages(&mut self, machine: u32, length: Duration) {
        self.world.machines[MachineId(machine)].pages_hang_until = self.world.now + length;
    }

    #[track_caller]
    fn await_reader(&mut self, number: usize) -> SnapshotReply {
        self.run_until(|script| script.has_answered_reader(number));
        // Whatever is sent next begins strictly later.
        self.run_for(Duration::from_nanos(1));
        self.world.readers.all[number].reply.clone().expect("just awaited")
    }
}
