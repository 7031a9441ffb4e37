//! What a transaction means: how a share becomes a part, and how the parts become a ruling.
//!
//! Everything here is a function of the share, its timestamp and the rows before it, so all
//! replicas agree without talking.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::attempt::{Bar, Cells, Claim, Intent, Part, Ruling, Share, Touch};
use crate::disk::{Page, ScanRead};
use crate::{
    ANSWER_BYTES_MAX, Cell, Key, Operation, OperationResult, Outcome, RequestId, Row, Scan, Test, Timestamp,
    VALUE_BYTES_MAX, Value, Verdict, Version,
};

/// The bytes of an answer that entries may take. The rest frames the outcome and 1,000 results.
pub(crate) const ENTRIES_BYTES_MAX: usize = ANSWER_BYTES_MAX - 10_000;

/// No less than the entry takes in an encoded answer.
pub(crate) fn entry_bytes((key, row): &(Key, Row)) -> usize {
    key.len() + row.value.len() + Version::BYTES + 16
}

/// The results of a share's operations that have any, by index.
pub type Results = Vec<(u16, OperationResult)>;

#[derive(Serialize, Deserialize)]
struct OutcomeRow {
    /// `None` if the id was closed before any transaction used it.
    digest: Option<u64>,
    outcome: Outcome,
}

/// Whether an outcome row, or the age of its id at `at`, stands in the way of an intent.
pub(crate) fn bar(
    id: &RequestId,
    intent: Intent,
    row: Option<&Row>,
    at: Timestamp,
    retention: Duration,
) -> Option<Bar> {
    if id.uuid.time() < at - retention {
        return Some(Bar::Expired);
    }
    let row: OutcomeRow = postcard::from_bytes(&row?.value).expect("an outcome row holds an outcome");
    Some(match (intent, row.digest) {
        (Intent::Run(ours), Some(theirs)) if ours != theirs => Bar::Reused,
        _ => Bar::Recorded(row.outcome),
    })
}

/// What the store must read for the share's scans. The share's own deletes may hide some rows.
pub(crate) fn scan_reads(share: &Share) -> Vec<ScanRead> {
    let deletes =
        share.operations.iter().filter(|(_, operation)| matches!(operation, Operation::Delete(_))).count();
    let read = |scan: &Scan| ScanRead {
        span: scan.span.clone(),
        reverse: scan.reverse,
        rows_max: scan.limit as usize + deletes,
        bytes_max: ANSWER_BYTES_MAX,
        further_max: deletes + 1,
    };
    share.scans().map(read).collect()
}

/// A share that has been run, and waits for the ruling to say whether its writes count.
#[derive(Debug)]
pub(crate) struct Evaluation {
    pub part: Part,
    writes: Vec<(Cell, Option<Value>)>,
}

impl Evaluation {
    /// `rows` has the former content of each of `touches` that reads, and `pages` answers
    /// [`scan_reads`].
    pub fn new(
        share: &Share,
        version: Version,
        retention: Duration,
        touches: &[Touch],
        rows: Vec<Option<Row>>,
        pages: Vec<Page>,
    ) -> (Self, Results) {
        let mut cells = Workspace { touches, rows, written: vec![false; touches.len()], version };
        let (mut part, mut results) = (Part::default(), Results::new());
        if let Some(Claim { id, intent }) = &share.claim {
            // Outcome cells sort after all others.
            part.bar = bar(id, *intent, cells.rows[touches.len() - 1].as_ref(), version.at, retention);
        }
        let failed = share.guards.iter().find(|(_, guard)| !holds(&guard.test, cells.get(&guard.key)));
        part.failed_guard = failed.map(|(index, _)| *index);
        if part.bar.is_some() || part.failed_guard.is_some() {
            return (Self { part, writes: vec![] }, results);
        }
        let mut pages = pages.into_iter();
        for (index, operation) in &share.operations {
            let Some(result) = cells.run(operation, &mut pages) else {
                part.failed_operation = Some(*index);
                break;
            };
            if let (Some(_), [entry]) = (operation.key(), &result.entries[..]) {
                part.sizes.push((*index, entry_bytes(entry) as u32));
            }
            if result != OperationResult::default() {
                results.push((*index, result));
            }
        }
        let writes = cells.writes().map(|(cell, row)| (cell.clone(), row.map(|row| row.value.clone())));
        (Self { part, writes: writes.collect() }, results)
    }

    /// The writes if it committed, and the outcome row whatever the verdict (R8).
    pub fn into_cells(self, share: &Share, ruling: Ruling) -> Cells {
        let writes = if ruling == Ok(Verdict::Committed) { self.writes } else { vec![] };
        let outcome = share.claim.as_ref().zip(ruling.ok()).and_then(|(claim, verdict)| {
            let (digest, verdict) = match claim.intent {
                Intent::Run(digest) => (Some(digest), verdict),
                Intent::Close => (None, Verdict::Cancelled),
                Intent::Peek => return None,
            };
            let row = OutcomeRow { digest, outcome: Outcome { verdict, epoch: share.epoch } };
            let bytes = &mut [0; 32];
            let encoded = postcard::to_slice(&row, bytes).expect("an outcome row is short");
            Some((Cell::Outcome(claim.id.clone()), Some(Value::new(encoded))))
        });
        writes.into_iter().chain(outcome).collect()
    }
}

/// The lowest failed guard wins, else the lowest operation that fails or overfills the answer.
pub(crate) fn rule<'a>(parts: impl Iterator<Item = &'a Part> + Clone) -> Ruling {
    if let Some(bar) = parts.clone().find_map(|part| part.bar) {
        return Err(bar);
    }
    if let Some(guard) = parts.clone().filter_map(|part| part.failed_guard).min() {
        return Ok(Verdict::GuardFailed(guard));
    }
    let sizes = parts.clone().flat_map(|part| &part.sizes).map(|&(index, bytes)| (index, bytes as usize));
    let mut overfills = None;
    if sizes.clone().map(|(_, bytes)| bytes).sum::<usize>() > ENTRIES_BYTES_MAX {
        let mut total = 0;
        overfills = sizes.collect::<BTreeMap<_, _>>().into_iter().find_map(|(index, bytes)| {
            total += bytes;
            (total > ENTRIES_BYTES_MAX).then_some(index)
        });
    }
    let failed = parts.filter_map(|part| part.failed_operation).chain(overfills).min();
    Ok(failed.map_or(Verdict::Committed, Verdict::OperationFailed))
}

fn integer(row: Option<&Row>) -> Option<i64> {
    row.map_or(Some(0), |row| row.value.integer())
}

fn holds(test: &Test, row: Option<&Row>) -> bool {
    match test {
        Test::Exists(exists) => row.is_some() == *exists,
        Test::Equals(value) => row.is_some_and(|row| row.value == *value),
        Test::AtLeast(least) => integer(row).is_some_and(|number| number >= *least),
        Test::AtMost(most) => integer(row).is_some_and(|number| number <= *most),
        Test::Version(version) => row.map_or(version.is_empty(), |row| row.version.to_bytes() == **version),
    }
}

/// The cells of a share, as its operations change them.
struct Workspace<'a> {
    touches: &'a [Touch],
    rows: Vec<Option<Row>>,
    written: Vec<bool>,
    version: Version,
}

impl Workspace<'_> {
    fn index(&self, key: &Key) -> usize {
        self.touches.partition_point(|touch| matches!(&touch.cell, Cell::Value(other) if other < key))
    }

    fn get(&self, key: &Key) -> Option<&Row> {
        self.rows[self.index(key)].as_ref()
    }

    fn set(&mut self, key: &Key, value: Option<Value>) {
        let index = self.index(key);
        self.rows[index] = value.map(|value| Row { value, version: self.version });
        self.written[index] = true;
    }

    fn writes(&self) -> impl Iterator<Item = (&Cell, Option<&Row>)> {
        let written = (0..self.rows.len()).filter(|&index| self.written[index]);
        written.map(|index| (&self.touches[index].cell, self.rows[index].as_ref()))
    }

    /// `None` if the operation cannot be done.
    fn run(
        &mut self,
        operation: &Operation,
        pages: &mut impl Iterator<Item = Page>,
    ) -> Option<OperationResult> {
        let show = |cells: &Self, key: &Key| cells.get(key).map(|row| (key.clone(), row.clone()));
        let mut entry = None;
        match operation {
            Operation::Scan(scan) => {
                return Some(self.scan(scan, pages.next().expect("each scan has a page")));
            }
            Operation::Get(key) => entry = show(self, key),
            Operation::Put(key, value) => self.set(key, Some(value.clone())),
            Operation::Delete(key) => self.set(key, None),
            Operation::Add(key, delta) => {
                let sum = integer(self.get(key))?.checked_add(*delta)?;
                self.set(key, Some(sum.into()));
                entry = show(self, key);
            }
            Operation::Append(key, suffix) => {
                let prefix = self.get(key).map_or(&[][..], |row| &row.value);
                if prefix.len() + suffix.len() > VALUE_BYTES_MAX {
                    return None;
                }
                self.set(key, Some(Value::new([prefix, suffix].concat())));
            }
        }
        Some(OperationResult { entries: entry.into_iter().collect(), more: false })
    }

    /// Lays the writes so far over a page.
    fn scan(&self, scan: &Scan, page: Page) -> OperationResult {
        let unread = page.further.into_iter().map(|key| (key, None));
        let mut found: Vec<_> =
            page.rows.into_iter().map(|(key, row)| (key, Some(row))).chain(unread).collect();
        for (key, row) in self.writes().map(|(cell, row)| (cell.key(), row)) {
            let place = found
                .binary_search_by(|(other, _)| if scan.reverse { key.cmp(other) } else { other.cmp(key) });
            match (place, row.filter(|_| scan.span.contains(key)).cloned()) {
                (Ok(index), None) => drop(found.remove(index)),
                (Ok(index), row) => found[index].1 = row,
                (Err(_), None) => {}
                (Err(index), row) => found.insert(index, (key.clone(), row)),
            }
        }
        let count = found.len();
        let entries = found.into_iter().map_while(|(key, row)| Some((key, row?))).take(scan.limit as usize);
        let entries: Vec<_> = entries.collect();
        OperationResult { more: entries.len() < count, entries }
    }
}
