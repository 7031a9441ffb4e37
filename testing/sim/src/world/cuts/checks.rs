//! Every mark, slice, base and "now" is compared with the ledger of all writes, whose sums are in the order of their versions.

use std::ops::Range;

use tessera_changelog::{MemoryFiles, Slice};
use tessera_model::{Answer, Cell, CellView, Span, Ticket, Timestamp};
use tessera_protocol::backup::{BaseChunk, BaseRead, Region};
use tessera_protocol::disk::StoreEdit;

use crate::breach::{Breach, Checked};
use crate::id::MachineId;
use crate::world::World;
use crate::world::monitor::only;

impl World {
    /// The ledger ends where a seed plants a wrong row, or a script loses writes.
    fn has_ledger(&self) -> bool {
        self.carriers.is_empty() && !self.monitor.expects_losses && !self.monitor.has_lost_writes
    }

    /// C1. Call it before the ledger has the edit.
    pub fn watch_resolution(&mut self, id: MachineId, edit: &StoreEdit) -> Checked {
        self.note_sound_writes(id, edit);
        match edit {
            StoreEdit::Resolved(_, mark) => {
                self.count("watched", "marks", 1);
                self.archive
                    .resolved
                    .add(&Region { span: mark.span.clone(), times: Timestamp(0)..mark.resolved });
            }
            StoreEdit::Write(writes) | StoreEdit::Rewrite(writes, _)
                if !self.archive.resolved.is_empty() && self.has_ledger() =>
            {
                for (version, write) in writes.by_transaction().filter(|_| !self.monitor.wrong.contains(&id))
                {
                    let cell = write.cell.to_cell();
                    let resolved = self.archive.resolved.latest(&only(cell.key())).unwrap_or_default().end;
                    if version.at < resolved
                        && !self.monitor.ledger.get(&cell).is_some_and(|past| past.contains_key(&version))
                    {
                        let detail =
                            format!("{id} is the first to write {cell:?} at {version:?}, below {resolved:?}");
                        return Err(Breach::new("resolved too early", detail));
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// C4: all that a machine's log vouches for, though others ship most of it.
    pub fn watch_log(&mut self, id: MachineId, log: &MemoryFiles) -> Checked {
        // A node that a removed one has deceived has a false log until it knows, and is kept from shipping it.
        if self.archive.removals > 0 || self.archive.false_logs.contains_key(&id) || !self.has_ledger() {
            return Ok(());
        }
        let parked = |name, place: Range<u64>| {
            let bytes = self.archive.parked.get(&(id, name));
            bytes.and_then(|it| it.get(place.start as usize..place.end as usize)).unwrap_or_default().to_vec()
        };
        // A log that has been harmed may fail.
        for slice in log.all_slices(u64::MAX, parked).unwrap_or_default() {
            self.count("watched", "logged-slices", 1);
            self.compare_slice(id, &slice)?;
        }
        Ok(())
    }

    /// C5.
    pub(super) fn watch_slice(&mut self, id: MachineId, slice: &Slice) -> Checked {
        if self.has_ledger() {
            self.count("watched", "slices", 1);
            self.count("watched", "shipped-writes", slice.writes.iter().len() as u64);
        }
        self.compare_slice(id, slice)
    }

    fn compare_slice(&self, id: MachineId, Slice { region, writes }: &Slice) -> Checked {
        if !self.has_ledger() {
            return Ok(());
        }
        let is_misdated = |(version, cell, _, expiry): &(_, CellView, _, _)| {
            self.monitor.expiry(&cell.to_cell(), version) != *expiry
        };
        if let Some(line) = writes.iter().find(is_misdated) {
            return Err(Breach::new("false slice", format!("{id} has the wrong expiry in {line:?}")));
        }
        let writes = writes.to_vec();
        let cells = self.monitor.ledger.iter().filter(|(cell, _)| region.span.contains(cell.key()));
        let all = cells
            .flat_map(|(cell, past)| past.iter().map(move |(version, (value, _))| (*version, cell, value)));
        let mut wanted = Vec::from_iter(all.filter(|(version, ..)| region.times.contains(&version.at)));
        wanted.sort_by_key(|&(version, cell, _)| (version, cell));
        let found = Vec::from_iter(writes.iter().map(|(version, cell, value)| (*version, cell, value)));
        let Some(line) = (0..found.len().max(wanted.len())).find(|&line| found.get(line) != wanted.get(line))
        else {
            return Ok(());
        };
        let detail = format!("{id} has {:?} for {:?} in {region:?}", found.get(line), wanted.get(line));
        Err(Breach::new("false slice", detail))
    }

    /// C6. A cell that was written between the chunk's two times may have any row, since a slice is laid over it.
    pub(super) fn watch_base(&mut self, id: MachineId, request: &BaseRead, chunk: &BaseChunk) -> Checked {
        self.count("watched", "base-chunks", 1);
        let is_covered = |cell: &Cell| {
            request.span.contains(cell.key())
                && request.cursor.as_ref() <= Some(cell)
                && chunk.cursor.as_ref().is_none_or(|end| cell < end)
        };
        for (cell, past) in
            self.monitor.ledger.iter().filter(|(cell, _)| self.has_ledger() && is_covered(cell))
        {
            let last = past.iter().rfind(|(version, _)| version.at < chunk.to);
            let found = chunk.rows.iter().find(|(other, _)| other == cell).map(|(_, row)| &row.value);
            let has_expired = found.is_none()
                && last.is_some_and(|(version, _)| self.monitor.may_be_dropped(cell, version, chunk.horizon));
            let is_overlaid = last.is_some_and(|(version, _)| version.at >= chunk.from);
            if !is_overlaid && !has_expired && found != last.and_then(|(_, (value, _))| value.as_ref()) {
                let times = chunk.from..chunk.to;
                return Err(Breach::new(
                    "false base",
                    format!("{id} has {cell:?} = {found:?} in {times:?}, after {last:?}"),
                ));
            }
        }
        Ok(())
    }

    pub(super) fn latest_answered(&self) -> Timestamp {
        let mut latest = None;
        for call in &self.clients.history.calls {
            if let Ok(Answer::Ran { outcome, .. } | Answer::Recorded(outcome)) = &call.reply {
                latest = latest.max(outcome.version);
            }
            if let Ok(Answer::Ran { results, .. }) = &call.reply {
                latest = latest
                    .max(results.iter().flat_map(|result| &result.entries).map(|(_, row)| row.version).max());
            }
        }
        latest.unwrap_or_default().at
    }

    /// C3.
    pub(super) fn watch_now(
        &mut self,
        id: MachineId,
        ticket: Ticket,
        answer: Result<Timestamp, Vec<Span>>,
    ) -> Checked {
        note!(self, id, Client, "now is {answer:?}");
        self.count("watched", "nows", u64::from(answer.is_ok()));
        let (answered, kept) = self.archive.nows.get_mut(&ticket).expect("it was asked for");
        match *kept.insert(answer) {
            Ok(cut) if cut <= *answered && !self.monitor.expects_losses && !self.monitor.has_lost_writes => {
                Err(Breach::new(
                    "stale cut",
                    format!("{id} names {cut:?}, though {answered:?} had been answered"),
                ))
            }
            _ => Ok(()),
        }
    }
}
