//! Clients that open snapshots, and read each page through any node. The history's checker judges what they get, and so does
//! the ledger of all writes, which also serves where that checker does not.

mod script;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use tessera_check::{Page, Snapshot};
use tessera_model::{Age, Cell, Key, Row, Span, Ticket};
use tessera_protocol::snapshot::{
    PageRow, Selection, SnapshotAnswer, SnapshotFailure, SnapshotId, SnapshotReply, SnapshotRequest,
};

use super::{Happening, World};
use crate::breach::{Breach, Checked};
use crate::dice::Dice;
use crate::feature::Feature;
use crate::id::MachineId;
use crate::machine::Input;
use crate::time::us;

/// A client gives a snapshot up after so many failures that might pass.
const FAILURES_MAX: u32 = 4;

#[derive(Default)]
pub struct Readers {
    all: Vec<Reader>,
    /// By their tickets: the reader, the request and when it was sent.
    calls: BTreeMap<Ticket, (usize, SnapshotRequest, Duration)>,
    last_ticket: Ticket,
    /// So many had begun when a disaster last took disks.
    before_loss: usize,
}

impl Readers {
    pub fn note_loss(&mut self) {
        self.before_loss = self.all.len();
    }
}

#[derive(Default)]
struct Reader {
    caller: &'static str,
    /// The earlier reader whose opening this one sends again.
    twin_of: Option<usize>,
    /// Its place among the history's snapshots, once it is open.
    record: Option<usize>,
    age: Age,
    /// What it has yet to read, with the next last.
    scans: Vec<Selection>,
    /// It sends its next request by itself.
    is_driven: bool,
    /// Where it sends them, if not to any.
    machine: Option<MachineId>,
    /// Of its last call, once that has ended.
    reply: Option<SnapshotReply>,
    failures: u32,
    /// A row was wrong on some replica by the time of its last page.
    has_met_wrong_rows: bool,
}

impl World {
    pub fn consider_snapshot(&mut self) {
        if self.plan.features.contains(&Feature::Snapshots) && self.is_stormy() && self.rng.percent(8) {
            let lifetime = self.rng.spread(self.plan.timing.fence..=self.plan.storm * 2);
            self.start_reader(lifetime);
        }
    }

    fn start_reader(&mut self, lifetime: Duration) -> usize {
        let (keys, rng) = (&self.plan.keys, &mut self.rng);
        let (first, mut scans) = (rng.usize(..keys.slots), vec![]);
        let part = Span::from(keys.slot_start(first)..keys.slot_start(rng.usize(first + 1..=keys.slots)));
        let span = if rng.percent(25) { part.clone() } else { Span::data() };
        for (span, suffix) in [(span.clone(), ""), (part, rng.one_of(&["", "/account", "r", "1"]))] {
            let (reverse, rows_max) = (rng.bool(), rng.one_of(&[1, 3, 10, 1000]));
            scans.push(Selection { span, reverse, suffix: Key::new(suffix), rows_max });
        }
        let reader = self.readers.all.len();
        self.readers.all.push(Reader { scans, is_driven: true, ..Reader::default() });
        self.ask_any(reader, SnapshotRequest::Open { spans: vec![span], lifetime, is_named: false });
        reader
    }

    fn ask_any(&mut self, reader: usize, request: SnapshotRequest) {
        if let Some(machine) = self.readers.all[reader].machine.or_else(|| self.any_running()) {
            self.ask_about_snapshot(machine, reader, request);
        }
    }

    fn ask_about_snapshot(&mut self, machine: MachineId, reader: usize, request: SnapshotRequest) {
        let Readers { all, calls, last_ticket, .. } = &mut self.readers;
        (*last_ticket, all[reader].reply) = (last_ticket.next(), None);
        calls.insert(*last_ticket, (reader, request.clone(), self.now));
        let Reader { caller, twin_of, .. } = all[reader];
        let (opening, sending) =
            (twin_of.unwrap_or(reader) as u64, NonZeroU32::MIN.saturating_add(reader as u32));
        let id = SnapshotId::new(caller, &opening.to_be_bytes(), sending);
        let input = Input::Snapshot(*last_ticket, id, Box::new(request));
        self.give(machine, input);
    }

    pub fn answer_reader(&mut self, machine: MachineId, ticket: Ticket, reply: SnapshotReply) -> Checked {
        let Some((number, request, start)) = self.readers.calls.remove(&ticket) else {
            return Err(Breach::new("second reply", format!("{machine} answers {ticket:?} with {reply:?}")));
        };
        note!(self, machine, Client, "snapshot {number} {request:?} => {reply:?}");
        self.count("snapshot", name(&reply), 1);
        let (reader, records) = (&mut self.readers.all[number], &mut self.clients.history.snapshots);
        match (request, &reply) {
            (SnapshotRequest::Open { spans, .. }, &Ok(SnapshotAnswer::Opened(at, age))) => {
                (reader.record, reader.age) = (Some(records.len()), age);
                records.push(Snapshot { start, end: self.now, at, spans, pages: vec![] });
            }
            (SnapshotRequest::Read(selection), Ok(SnapshotAnswer::Page(page))) => {
                let row = |row: PageRow| (Key::new(row.key), row.to_row());
                let (rest, entries) = (selection.beyond(&page.edge), Vec::from_iter(page.rows().map(row)));
                let span = selection
                    .span
                    .without(&rest)
                    .next()
                    .filter(|_| entries.len() <= selection.rows_max as usize);
                let span =
                    span.ok_or_else(|| Breach::new("unfit page", format!("{selection:?} gets {page:?}")))?;
                let Selection { reverse, ref suffix, .. } = selection;
                let record = &mut records[reader.record.expect("only an open snapshot is read")];
                record.pages.push(Page { span, suffix: suffix.clone(), reverse, entries });
                reader.scans.pop();
                reader.scans.extend((!rest.is_empty()).then_some(Selection { span: rest, ..selection }));
                reader.has_met_wrong_rows = !self.carriers.is_empty();
            }
            (_, Ok(_)) => {}
            (_, Err(SnapshotFailure::Lost(_) | SnapshotFailure::Unconfirmed(_))) => {
                reader.failures = FAILURES_MAX
            }
            (_, Err(_)) => reader.failures += 1,
        }
        let goes_on =
            reader.is_driven && reader.record.is_some() && !matches!(reply, Ok(SnapshotAnswer::Closed));
        reader.reply = Some(reply);
        if goes_on {
            let is_slow = self.is_stormy() && self.rng.percent(15);
            let pause =
                self.rng.spread(us(1)..=if is_slow { self.plan.storm / 4 } else { self.plan.hop * 4 });
            self.after(pause, Happening::Reader(number));
        }
        Ok(())
    }

    pub fn resume_reader(&mut self, number: usize) -> Checked {
        let reader = &mut self.readers.all[number];
        if let Some(selection) = reader.scans.last().filter(|_| reader.failures < FAILURES_MAX).cloned() {
            self.ask_any(number, SnapshotRequest::Read(selection));
            return Ok(());
        }
        reader.is_driven = false;
        self.ask_any(number, SnapshotRequest::Close(vec![Span::data()]));
        self.audit_snapshot(number)
    }

    /// Promise 12, in a storm that spares the replicas beside the wrong one.
    fn audit_snapshot(&mut self, number: usize) -> Checked {
        let Reader { record: Some(record), ref scans, .. } = self.readers.all[number] else { return Ok(()) };
        let Snapshot { pages, start, .. } = &self.clients.history.snapshots[record];
        let row = |key: &Key| pages.iter().find_map(|page| page.row(key));
        let Some(payments) = self.clients.payments.as_ref().filter(|it| {
            let papers = it.sent.iter().map(|payment| &payment.receipt);
            it.accounts.iter().chain(papers).all(|key| row(key).is_some())
        }) else {
            return Ok(());
        };
        let is_in_this_storm = *start + self.plan.storm >= self.storm_end;
        if scans.is_empty() && is_in_this_storm && self.harsh.is_none() && self.plan.verifies_all_writes {
            let audit = payments.audit(|key| Some(row(key)??.value.clone()));
            audit
                .map_err(|detail| Breach::new("a snapshot makes money", format!("in {number}, {detail}")))?;
            self.count("snapshot", "audited", 1);
        }
        Ok(())
    }

    /// Once the faults are over, a snapshot must open and be read to its end.
    pub fn settle_snapshots(&mut self) -> Checked {
        let has_snapshots = self.monitor.newest.as_ref().is_some_and(|map| map.version().has_snapshots());
        if !(has_snapshots && self.plan.features.contains(&Feature::Snapshots)) {
            return Ok(());
        }
        let mut last = None;
        // An epilogue counts as a storm, and a node may still restart in that.
        for _ in 0..FAILURES_MAX {
            let (number, until) =
                (self.start_reader(Duration::from_hours(1)), self.now + self.plan.timing.request * 20);
            let is_over = |it: &Reader| it.reply.is_some() && (it.record.is_none() || !it.is_driven);
            while !is_over(&self.readers.all[number]) && self.step(until)? {}
            let reader = &self.readers.all[number];
            if reader.scans.is_empty() {
                return Ok(());
            }
            last = Some((number, reader.record, reader.reply.clone()));
        }
        Err(Breach::new("stuck: no snapshot can be read", format!("{last:?}")))
    }

    pub fn check_snapshots_by_ledger(&mut self) -> Checked {
        let judged =
            self.readers.all.iter().filter(|it| !it.has_met_wrong_rows && !self.monitor.expects_losses);
        for (record, age) in judged.filter_map(|reader| Some((reader.record?, reader.age))) {
            let Snapshot { at, pages, .. } = &self.clients.history.snapshots[record];
            for page in pages {
                let values = self.monitor.ledger.iter().filter(|(cell, _)| matches!(cell, Cell::Value(_)));
                let rows = values.filter(|(cell, _)| page.covers(cell.key())).filter_map(|(cell, past)| {
                    let (version, (value, _)) = past.iter().rfind(|(version, _)| version.at < *at)?;
                    let row = Row {
                        value: value.clone()?,
                        version: *version,
                        expiry: self.monitor.expiry(cell, version),
                    };
                    Some((cell.key().clone(), row.at(age.min(Age(*at)))?.clone()))
                });
                let mut rows = Vec::from_iter(rows);
                if page.reverse {
                    rows.reverse();
                }
                if rows != page.entries {
                    let detail = format!("snapshot {record} at {at:?} has {page:?}, and not {rows:?}");
                    return Err(Breach::new("false snapshot", detail));
                }
            }
        }
        Ok(())
    }

    /// After a recovery, the archive stands in for the ledger. A snapshot from before the loss may have writes that are gone.
    pub fn check_snapshots_by_archive(&mut self) -> Checked {
        if self.has_excused_gap() {
            return Ok(());
        }
        let unseen = || self.recovery.iter().flat_map(|it| &it.drafts).flat_map(|it| &it.unseen);
        let mut judged = 0;
        for (number, reader) in self.readers.all.iter().enumerate() {
            let Some(record) = reader.record else { continue };
            let Snapshot { at, pages, .. } = &self.clients.history.snapshots[record];
            let may_be_gone = |key: &Key| {
                number < self.readers.before_loss
                    && unseen().any(|(it, _)| it.span.contains(key) && it.times.start < *at)
            };
            let cut = self.archived_rows(*at);
            for page in pages {
                let values = cut.iter().filter(|(cell, _)| matches!(cell, Cell::Value(_)));
                let rows = values.map(|(cell, row)| (cell.key(), row)).filter(|(key, _)| page.covers(key));
                let (mut rows, mut found) = (
                    BTreeMap::from_iter(rows),
                    BTreeMap::from_iter(page.entries.iter().map(|(key, row)| (key, row))),
                );
                for it in [&mut rows, &mut found] {
                    it.retain(|key, _| !may_be_gone(key));
                }
                if rows != found {
                    let detail = format!("snapshot {record} at {at:?} has {page:?}, and not {rows:?}");
                    return Err(Breach::new("a snapshot is not a cut of the archive", detail));
                }
                judged += 1;
            }
        }
        self.count("disaster", "pages-judged", judged);
        Ok(())
    }
}

fn name(reply: &SnapshotReply) -> &'static str {
    match reply {
        Ok(SnapshotAnswer::Opened(..)) => "opened",
        Ok(SnapshotAnswer::Page(_)) => "page",
        Ok(SnapshotAnswer::Closed) => "closed",
        Err(SnapshotFailure::NotServing | SnapshotFailure::OldVersion) => "not-served",
        Err(SnapshotFailure::Overloaded | SnapshotFailure::TooMany | SnapshotFailure::DiskShort(_)) => {
            "no-room"
        }
        Err(SnapshotFailure::Unanswered(_)) => "unanswered",
        Err(SnapshotFailure::Lost(_) | SnapshotFailure::Closed) => "lost",
        Err(SnapshotFailure::Unconfirmed(_)) => "unconfirmed",
    }
}
