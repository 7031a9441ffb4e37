//! What a transaction means: how a share becomes a part, and how the parts become a ruling.
//!
//! Everything here is a function of the share, its timestamp and the rows before it, so all
//! replicas agree without talking.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::attempt::{Bar, Claim, Intent, Part, Ruling, Share};
use crate::disk::{Page, ScanRead};
use crate::{
    ANSWER_BYTES_MAX, Cell, Key, Operation, OperationResult, Outcome, RequestId, Row, Scan, Test, Timestamp,
    VALUE_BYTES_MAX, Value, Verdict, Version,
};

/// The bytes of an answer that entries may take. The rest frames the outcome and 1,000 results.
pub(crate) const ENTRIES_BYTES_MAX: usize = ANSWER_BYTES_MAX - 10_000;

/// No less than the entry takes in an encoded answer.
pub(crate) fn entry_bytes(key: &Key, row: &Row) -> usize {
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

/// What the store must read for the share's scans. The share's own writes may hide or replace some
/// rows, and one key beyond those must still show whether there are more.
pub(crate) fn scan_reads(share: &Share) -> Vec<ScanRead> {
    let deletes =
        share.operations.iter().filter(|(_, operation)| matches!(operation, Operation::Delete(_))).count();
    let writes = share.operations.iter().filter(|(_, operation)| operation.writes()).count();
    let read = |scan: &Scan| ScanRead {
        span: scan.span.clone(),
        reverse: scan.reverse,
        rows_max: scan.limit as usize + deletes,
        bytes_max: ANSWER_BYTES_MAX,
        further_max: writes + 1,
        unstored: Vec::new(),
    };
    share.scans().map(read).collect()
}

/// The cells of a share before it runs, each once.
pub(crate) trait Inputs {
    fn count(&self) -> usize;
    fn cell(&self, index: u16) -> &Cell;
    fn row(&self, index: u16) -> Option<&Row>;
    /// The cell of each guard, of each operation but the scans, and of the claim.
    fn uses(&self) -> &[u16];
}

/// New contents for some of the inputs.
pub(crate) type Updates = SmallVec<[(u16, Option<Value>); 5]>;

/// A share that has been run, and waits for the ruling to say whether its updates count.
#[derive(Debug, Default)]
pub(crate) struct Evaluation {
    pub part: Part,
    updates: Updates,
}

impl Evaluation {
    /// Results are kept only if there is somewhere to put them. Only then must `pages` answer [`scan_reads`].
    pub fn new(
        share: &Share,
        version: Version,
        retention: Duration,
        inputs: &impl Inputs,
        pages: Vec<Page>,
        mut results: Option<&mut Results>,
    ) -> Self {
        let (mut part, mut uses) = (Part::default(), inputs.uses().iter().copied());
        if let Some((Claim { id, intent }, cell)) = share.claim.as_ref().zip(uses.clone().next_back()) {
            part.bar = bar(id, *intent, inputs.row(cell), version.at, retention);
        }
        for ((index, guard), cell) in share.guards.iter().zip(&mut uses) {
            if !holds(&guard.test, inputs.row(cell)) {
                part.failed_guard.get_or_insert(*index);
                part.bar = part.bar.or(guard.is_premise().then_some(Bar::Stale));
            }
        }
        if part.bar.is_some() || part.failed_guard.is_some() {
            return Self { part, updates: Updates::new() };
        }

        let mut cells = Workspace { inputs, written: smallvec![None; inputs.count()], version };
        let mut pages = pages.into_iter();
        for &(index, ref operation) in &share.operations {
            let Some(key) = operation.key() else {
                if let (Operation::Scan(scan), Some(results)) = (operation, &mut results) {
                    let page = pages.next().expect("each scan has a page");
                    results.push((index, cells.scan(scan, page)));
                }
                continue;
            };
            let cell = uses.next().expect("each operation on a key uses a cell");
            if cells.run(operation, cell).is_none() {
                part.failed_operation = Some(index);
                break;
            }
            if let (Operation::Get(_) | Operation::Add(..), Some(row)) = (operation, cells.get(cell)) {
                part.sizes.push((index, entry_bytes(key, row) as u32));
                if let Some(results) = &mut results {
                    results.push((
                        index,
                        OperationResult { entries: vec![(key.clone(), row.clone())], more: false },
                    ));
                }
            }
        }
        let written =
            (0..).zip(cells.written).filter_map(|(cell, row)| Some((cell, row?.map(|row| row.value))));
        Self { part, updates: written.collect() }
    }

    /// The updates if it committed, and the outcome row whatever the verdict (R8).
    pub fn into_updates(self, share: &Share, uses: &[u16], ruling: Ruling) -> Updates {
        let mut updates = if ruling == Ok(Verdict::Committed) { self.updates } else { Updates::new() };
        let (digest, verdict) = match (share.claim.as_ref().map(|claim| claim.intent), ruling) {
            (Some(Intent::Run(digest)), Ok(verdict)) => (Some(digest), verdict),
            (Some(Intent::Close), Ok(_)) => (None, Verdict::Cancelled),
            _ => return updates,
        };
        let row = OutcomeRow { digest, outcome: Outcome { verdict, epoch: share.epoch } };
        let encoded = Value::new(postcard::to_slice(&row, &mut [0; 32]).expect("an outcome row is short"));
        updates.push((uses[uses.len() - 1], Some(encoded)));
        updates
    }
}

/// What the outcome row says wins, else a failed premise, else the lowest failed guard, else the lowest
/// operation that fails or overfills the answer.
pub(crate) fn rule<'a>(parts: impl Iterator<Item = &'a Part> + Clone) -> Ruling {
    if let Some(bar) = parts.clone().filter_map(|part| part.bar).min_by_key(|bar| *bar == Bar::Stale) {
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
        Test::Version(version) | Test::Premise(version) => {
            row.map_or(version.is_empty(), |row| row.version.to_bytes() == **version)
        }
    }
}

/// The cells of a share, as its operations change them.
struct Workspace<'a, I> {
    inputs: &'a I,
    written: SmallVec<[Option<Option<Row>>; 6]>,
    version: Version,
}

impl<I: Inputs> Workspace<'_, I> {
    fn get(&self, cell: u16) -> Option<&Row> {
        self.written[usize::from(cell)].as_ref().map_or_else(|| self.inputs.row(cell), Option::as_ref)
    }

    /// `None` if the operation cannot be done.
    fn run(&mut self, operation: &Operation, cell: u16) -> Option<()> {
        let value = match operation {
            Operation::Get(_) | Operation::Scan(_) => return Some(()),
            Operation::Put(_, value) => Some(value.clone()),
            Operation::Delete(_) => None,
            Operation::Add(_, delta) => Some(integer(self.get(cell))?.checked_add(*delta)?.into()),
            Operation::Append(_, suffix) => {
                let prefix = self.get(cell).map_or(&[][..], |row| &row.value);
                let fits = prefix.len() + suffix.len() <= VALUE_BYTES_MAX;
                Some(fits.then(|| Value::new([prefix, suffix].concat()))?)
            }
        };
        self.written[usize::from(cell)] = Some(value.map(|value| Row { value, version: self.version }));
        Some(())
    }

    /// Lays the writes so far over a page.
    fn scan(&self, scan: &Scan, page: Page) -> OperationResult {
        let unread = page.further.into_iter().map(|key| (key, None));
        let mut found: Vec<_> =
            page.rows.into_iter().map(|(key, row)| (key, Some(row))).chain(unread).collect();
        let writes = (0..)
            .zip(&self.written)
            .filter_map(|(cell, row)| Some((self.inputs.cell(cell).key(), row.as_ref()?.as_ref())));
        for (key, row) in writes {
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
