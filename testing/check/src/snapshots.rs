//! Judges snapshots. Each must be the *cut* at its time: what the transactions with earlier timestamps leave, and no others.
//!
//! That time must lie above all that was answered before the snapshot was asked for, and below all that was sent after it was
//! opened, as far as that touches its keys. A writer whose version nobody was told may lie on either side, but on the same one
//! in all its groups.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tessera_model::{Guard, Key, Operation, Row, Span, Timestamp, Transaction, Verdict};

use crate::group::{Group, Groups};
use crate::outcome::Run;
use crate::show::text;
use crate::{Anomaly, Kind};

/// One that was opened, with all the pages that it gave.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    /// Of the call that opened it, on the clock of all [calls](crate::Call).
    pub start: Duration,
    pub end: Duration,
    pub at: Timestamp,
    /// The keys for which it was opened. Other ranges never hear of its time.
    pub spans: Vec<Span>,
    pub pages: Vec<Page>,
}

/// It claims to have every key of the span that ends with the suffix.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub span: Span,
    pub suffix: Key,
    pub reverse: bool,
    pub entries: Vec<(Key, Row)>,
}

impl Page {
    pub fn covers(&self, key: &[u8]) -> bool {
        self.span.contains(key) && key.ends_with(&self.suffix)
    }

    /// What it says of the key, if anything.
    pub fn row(&self, key: &[u8]) -> Option<Option<&Row>> {
        let order = |(own, _): &(Key, _)| if self.reverse { key.cmp(own) } else { (**own).cmp(key) };
        self.covers(key)
            .then(|| self.entries.binary_search_by(order).ok().map(|place| &self.entries[place].1))
    }

    fn is_well_formed(&self) -> bool {
        self.entries.iter().all(|(key, _)| self.covers(key))
            && self
                .entries
                .is_sorted_by(|(one, _), (next, _)| if self.reverse { one > next } else { one < next })
    }
}

/// `runs` are those on groups, and `audited` those on balances.
pub(crate) fn check(
    snapshots: &[Snapshot],
    runs: &[Run],
    groups: &Groups,
    audited: &[Run],
) -> Result<(), Anomaly> {
    if snapshots.is_empty() {
        return Ok(());
    }
    let mut adds: BTreeMap<&[u8], Vec<(&Run, i64)>> = BTreeMap::new();
    for run in audited.iter().filter(|run| run.verdict.map_or(!run.refused, |it| it == Verdict::Committed)) {
        for operation in &run.transaction.operations {
            if let Operation::QuietAdd(key, delta) = operation {
                adds.entry(key).or_default().push((run, *delta));
            }
        }
    }
    let known = BTreeSet::from_iter(groups.all.iter().flat_map(Group::keys).chain(adds.keys().copied()));
    for (number, snapshot) in snapshots.iter().enumerate() {
        let judge = Judge { number, snapshot };
        runs.iter()
            .chain(audited)
            .filter(|run| judge.is_touched_by(run))
            .try_for_each(|run| judge.check_time(run))?;
        snapshot.pages.iter().try_for_each(|page| judge.check_keys(page, &known))?;
        judge.check_groups(runs, groups)?;
        adds.iter().try_for_each(|(key, adds)| judge.check_balance(key, adds))?;
    }
    Ok(())
}

struct Judge<'a> {
    number: usize,
    snapshot: &'a Snapshot,
}

impl Judge<'_> {
    fn anomaly(&self, kind: Kind, calls: impl IntoIterator<Item = usize>, what: String) -> Anomaly {
        let (number, Snapshot { start, end, at, .. }) = (self.number, self.snapshot);
        Anomaly::new(
            kind,
            calls,
            format!("snapshot {number}, opened in {start:.3?}..{end:.3?} at {at:?}, {what}"),
        )
    }

    /// What each page that covers the key says of it.
    fn rows<'a>(&'a self, key: &'a [u8]) -> impl Iterator<Item = Option<&'a Row>> {
        self.snapshot.pages.iter().filter_map(move |page| page.row(key))
    }

    /// Whether the run's writes are in the snapshot. `None` if only its pages can tell.
    fn has(&self, run: &Run) -> Option<bool> {
        let Snapshot { start, end, at, .. } = *self.snapshot;
        let by_real_time =
            (run.end_time() < start).then_some(true).or((run.start.time > end).then_some(false));
        run.version.map(|version| version.at < at).or(by_real_time)
    }

    fn is_touched_by(&self, &Run { transaction, .. }: &Run) -> bool {
        let Transaction { guards, operations, .. } = transaction;
        self.snapshot.spans.iter().any(|span| {
            let scans = |it: &Operation| matches!(it, Operation::Scan(scan) if scan.span.overlaps(span));
            let mut keys =
                guards.iter().filter_map(Guard::key).chain(operations.iter().filter_map(Operation::key));
            keys.any(|key| span.contains(key)) || operations.iter().any(scans)
        })
    }

    fn check_time(&self, run: &Run) -> Result<(), Anomaly> {
        let Snapshot { start, end, at, .. } = *self.snapshot;
        // The version of a row that the run wrote itself is unspecified.
        let read =
            run.results.iter().filter(|_| run.transaction.id.is_none()).flat_map(|result| &result.entries);
        let mut shown = read.map(|(_, row)| row.version).chain(run.version);
        if run.end_time() < start && shown.any(|version| version.at >= at) {
            let what = format!("lacks what #{} was told before", run.call);
            return Err(self.anomaly(Kind::StaleRead, run.calls(), what));
        } else if run.start.time > end && run.version.is_some_and(|version| version.at < at) {
            let what = format!("comes after #{}, which was sent later", run.call);
            return Err(self.anomaly(Kind::FutureRead, run.calls(), what));
        }
        Ok(())
    }

    fn check_keys(&self, page: &Page, known: &BTreeSet<&[u8]>) -> Result<(), Anomaly> {
        if !page.is_well_formed() {
            return Err(self.anomaly(Kind::MalformedReply, [], format!("has keys out of place in {page:?}")));
        }
        let Some((key, _)) = page.entries.iter().find(|(key, _)| !known.contains(&**key)) else {
            return Ok(());
        };
        Err(self.anomaly(Kind::Garbage, [], format!("has {}, which nobody wrote", text(key))))
    }

    fn check_groups(&self, runs: &[Run], groups: &Groups) -> Result<(), Anomaly> {
        let mut sides: HashMap<usize, (bool, &[u8])> = HashMap::default();
        for group in &groups.all {
            let Some(states) = self.states_of(runs, group)? else { continue };
            let certain = group
                .writers
                .iter()
                .enumerate()
                .filter(|(turn, _)| turn < states.start() || turn >= states.end());
            for (turn, &writer) in certain.filter(|(_, writer)| runs[**writer].version.is_none()) {
                let is_in = turn < *states.start();
                let (first, list) = *sides.entry(writer).or_insert((is_in, group.list));
                if first != is_in {
                    let (call, lists) = (runs[writer].call, [list, group.list].map(text));
                    let what = format!("has #{call} in only one of {} and {}", lists[0], lists[1]);
                    return Err(self.anomaly(Kind::PartialWrite, [call], what));
                }
            }
        }
        Ok(())
    }

    /// The first and the last state that all pages fit. `None` if it may be one that no read of the list has shown.
    fn states_of(&self, runs: &[Run], group: &Group) -> Result<Option<RangeInclusive<usize>>, Anomaly> {
        let side = |&writer: &usize| self.has(&runs[writer]);
        let first = group.writers.iter().rposition(|it| side(it) == Some(true)).map_or(0, |turn| turn + 1);
        let last = group.writers.iter().position(|it| side(it) == Some(false)).unwrap_or(group.writers.len());
        if last == group.writers.len() && group.latecomers.iter().any(|it| side(it) != Some(false)) {
            return Ok(None);
        }
        let fits = |key: &[u8], row: Option<&Row>, state: usize| {
            let writes = |operation: &Operation| {
                operation.writes() && operation.key().is_some_and(|own| **own == *key)
            };
            let mut writers = group.writers[..state].iter().map(|&writer| &runs[writer]);
            let version = writers
                .rfind(|run| run.transaction.operations.iter().any(writes))
                .and_then(|run| run.version);
            row.map(|row| &*row.value) == group.content(key, state)
                && row.zip(version).is_none_or(|(row, version)| row.version == version)
        };
        let mut states = (first..=last)
            .filter(|&state| group.keys().all(|key| self.rows(key).all(|row| fits(key, row, state))));
        let Some(lowest) = states.next() else {
            let seen = Vec::from_iter(
                group.keys().map(|key| (text(key).to_string(), Vec::from_iter(self.rows(key)))),
            );
            let what =
                format!("has {seen:?}, and not what the first {first} to {last} writers of that group leave");
            let nearest =
                &group.writers[first.min(last).saturating_sub(1)..group.writers.len().min(last + 1)];
            return Err(self.anomaly(
                Kind::WrongResult,
                nearest.iter().map(|&writer| runs[writer].call),
                what,
            ));
        };
        Ok(Some(lowest..=states.next_back().unwrap_or(lowest)))
    }

    fn check_balance(&self, key: &[u8], adds: &[(&Run, i64)]) -> Result<(), Anomaly> {
        let (mut least, mut most, mut version, mut is_exact) = (0, 0, None, true);
        for &(run, delta) in adds {
            match self.has(run) {
                Some(false) => continue,
                Some(true) if run.verdict.is_some() => (least, most) = (least + delta, most + delta),
                _ => (least, most) = (least + delta.min(0), most + delta.max(0)),
            }
            (version, is_exact) = (version.max(run.version), is_exact && run.version.is_some());
        }
        let fits = |row: &Option<&Row>| {
            row.map_or(Some(0), |row| row.value.integer()).is_some_and(|sum| (least..=most).contains(&sum))
                && (!is_exact || row.map(|row| row.version) == version)
        };
        let Some(row) = self.rows(key).find(|row| !fits(row)) else { return Ok(()) };
        let what =
            format!("has {} = {row:?}, but its adds come to {least}..={most} at {version:?}", text(key));
        Err(self.anomaly(Kind::WrongResult, [], what))
    }
}
