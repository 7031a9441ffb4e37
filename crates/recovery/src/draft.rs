//! The writes that the archive lacks of the lost keys, and the transactions that are not whole even with those.
//!
//! All transactions of those times are gone through in the order of their versions. Each gets what the survivors have logged of
//! it, and then what their unapplied bodies add. It is *torn* if that leaves it writes without an outcome, or fewer writes than
//! its outcome has counted.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessera_map::Map;
use tessera_model::{Age, AttemptId, Cell, Expiry, Key, RequestId, Row, Timestamp, Value, Verdict, Version};
use tessera_protocol::backup::{Region, Regions};
use tessera_protocol::disk::{keys_written, verdict_of};
use tessera_protocol::loss::{rerun, sum};
use tessera_protocol::message::Share;

use crate::archived::{Archived, Beside, Transaction};
use crate::logs::{Logged, Logs};
use crate::settle::{Dropped, Evidence, rider_id};

#[derive(Default, Serialize, Deserialize)]
pub struct Draft {
    /// The keys and times that the archive lacks, each with whether a survivor's log has stood in for it.
    pub unseen: Vec<(Region, bool)>,
    /// All writes within those, in the order of versions and then of cells.
    pub writes: Vec<(Version, Cell, Option<Row>)>,
    pub torn: Vec<Torn>,
    pub completed: Vec<Completed>,
    pub dropped: Vec<Dropped>,
    /// So many transactions are from before cluster version 10, and do not say whether they are whole.
    pub unjudged: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Torn {
    pub version: Version,
    /// Unless its outcome is lost.
    pub id: Option<RequestId>,
    pub keys_written: Option<u16>,
    pub standing: Vec<Standing>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Standing {
    pub key: Key,
    pub before: Option<Value>,
    pub after: Option<Value>,
}

/// A transaction that has got some of its writes from a body.
#[derive(Debug, Serialize, Deserialize)]
pub struct Completed {
    pub version: Version,
    pub id: Option<RequestId>,
    pub added: Vec<(Key, Option<Value>)>,
    /// One that held for the replicas that are lost, and does not on the rows that are left.
    pub failed_guard: Option<u16>,
}

impl Draft {
    pub fn has_lost_outcomes(&self) -> bool {
        self.torn.iter().any(|torn| torn.id.is_none())
    }
}

/// The archive must have all but the `lost` regions of the times from the earliest of them on. They all end at the same time.
/// Whatever it has within them is passed over. The map is that of `now`.
pub fn draft<A: Archived>(
    map: &Map,
    archive: &A,
    lost: &[Region],
    evidence: &Evidence,
    logs: Logs,
    now: Timestamp,
) -> Result<Draft, A::Error> {
    let times = lost.iter().map(|it| it.times.clone()).reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
    let times = times.unwrap_or_default();
    let archive = &Beside { archive, lost: Regions::from_iter(lost.to_vec()) };
    let mut drafter = Drafter::new(map, lost, evidence, logs, &times);
    for (at, keys) in drafter.needed_keys(lost) {
        drafter.rows.extend(archive.rows(&keys, at)?);
    }
    // A survivor that lags may still hold what the archive has whole.
    let oldest = evidence.dropped.keys().map(|attempt| attempt.time).fold(times.start, Ord::min);
    archive.each_transaction(oldest..times.start, |transaction| drafter.note_trace(&transaction))?;
    archive.each_transaction(times.clone(), |transaction| drafter.take(transaction))?;
    drafter.take_logged_before(None);
    let Drafter { mut draft, dropped, mut ids, .. } = drafter;
    // Each resend has had an attempt of its own.
    if !ids.is_empty() {
        archive.recorded(&ids, times.start)?.iter().for_each(|id| _ = ids.remove(id));
    }
    draft.dropped.extend(dropped.into_values().filter(|it| it.id.as_ref().is_none_or(|id| ids.remove(id))));
    draft.dropped.retain(|dropped| !draft.torn.iter().any(|torn| may_be_resend(dropped, torn, lost)));
    find_former_values(|time| map.past_age_at(time, now), archive, times.start, &mut draft).map(|()| draft)
}

/// A transaction that has lost its id is known only by its writes. To call its resend dropped would invite a second payment.
fn may_be_resend(dropped: &Dropped, torn: &Torn, lost: &[Region]) -> bool {
    let is_lost = |key: &Key| lost.iter().any(|region| region.span.contains(key));
    let stands = |key: &Key| torn.standing.iter().any(|write| write.key == *key);
    torn.id.is_none()
        && dropped.id.as_ref().is_none_or(|id| is_lost(&id.home))
        && dropped.operations.values().all(|(key, _)| is_lost(key) || stands(key))
}

struct Drafter<'a> {
    map: &'a Map,
    lost: Regions,
    logged: BTreeMap<Version, BTreeMap<Cell, Logged>>,
    /// By the riders' ids, each with its number in its share.
    held: BTreeMap<AttemptId, Vec<(&'a Share, usize)>>,
    verdicts: BTreeMap<Version, Verdict>,
    dropped: BTreeMap<AttemptId, Dropped>,
    /// Those of theirs that have no outcome so far.
    ids: BTreeSet<RequestId>,
    /// As they stand, of the lost keys that anything reads.
    rows: BTreeMap<Key, Row>,
    draft: Draft,
}

impl<'a> Drafter<'a> {
    fn new(
        map: &'a Map,
        lost: &[Region],
        evidence: &'a Evidence,
        logs: Logs,
        times: &Range<Timestamp>,
    ) -> Self {
        let regions = Regions::from_iter(lost.to_vec());
        let settled = map.loss().into_iter().flat_map(|loss| &loss.plan.settlements);
        let settled = BTreeSet::from_iter(settled.map(|((_, it), _)| (it.time, it.coordinator)));
        let (mut logged, unbroken) =
            logs.join(|it| evidence.dropped.contains_key(it) && settled.contains(&(it.time, it.coordinator)));
        logged.retain(|version, writes| {
            writes.retain(|cell, _| regions.contains(cell.key(), version.at));
            !writes.is_empty()
        });
        let (mut held, mut verdicts) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for it in &evidence.held {
            for rider in 0..it.share.body.rider_count() {
                held.entry(rider_id(&it.share, rider)).or_default().push((&it.share, rider));
            }
            for (riders, at, ruling) in it.rulings.iter().filter(|(_, at, _)| times.contains(at)) {
                let version = |rider| it.share.version(*at).of_rider(rider);
                let ruled =
                    riders.clone().filter_map(|n| Some((version(n), ruling.of(n - riders.start).ok()?)));
                verdicts.extend(ruled);
            }
        }
        verdicts.keys().for_each(|&version| _ = logged.entry(version).or_default());
        let always = |span| Region { span, times: Timestamp(0)..Timestamp::MAX };
        let unlogged = regions.without(&unbroken.into_iter().map(always).collect());
        let mut unseen = Vec::from_iter(regions.without(&unlogged).iter().map(|region| (region, true)));
        unseen.extend(unlogged.iter().map(|region| (region, false)));
        unseen.sort_by(|a, b| a.0.span.start.cmp(&b.0.span.start));
        let (dropped, draft) = (evidence.dropped.clone(), Draft { unseen, ..Draft::default() });
        let ids = dropped.values().filter_map(|it| it.id.clone()).collect();
        Self { map, lost: regions, logged, held, verdicts, dropped, ids, rows: BTreeMap::new(), draft }
    }

    /// Those that a delta or a body reads, by the times at which the archive ends for them.
    fn needed_keys(&self, lost: &[Region]) -> BTreeMap<Timestamp, BTreeSet<Key>> {
        let tallied = self.logged.values().flatten().filter(|(_, it)| matches!(it, Logged::Delta(_)));
        let bodies = self.held.values().flatten().filter(|(_, rider)| *rider == 0);
        let used = bodies.flat_map(|(share, _)| share.body.keys().map(Key::new));
        let mut needed = BTreeMap::<_, BTreeSet<_>>::new();
        for key in tallied.map(|(cell, _)| cell.key().clone()).chain(used) {
            if let Some(region) = lost.iter().find(|region| region.span.contains(&key)) {
                needed.entry(region.times.start).or_default().insert(key);
            }
        }
        needed
    }

    fn take(&mut self, transaction: Transaction) {
        self.take_logged_before(Some(transaction.version));
        self.complete(transaction);
    }

    /// Those of which the archive has nothing.
    fn take_logged_before(&mut self, end: Option<Version>) {
        while let Some(&version) = self.logged.keys().next().filter(|&&it| end.is_none_or(|end| it < end)) {
            self.complete(Transaction { version, ..Transaction::default() });
        }
    }

    fn complete(&mut self, mut transaction: Transaction) {
        let version = transaction.version;
        let mut added = BTreeMap::new();
        for (cell, logged) in self.logged.remove(&version).into_iter().flatten() {
            match logged {
                Logged::Row(row) => _ = added.insert(cell, row),
                // A delta that the row cannot take leaves its transaction torn.
                Logged::Delta(delta) => {
                    added.extend(sum(self.rows.get(cell.key()), delta, version).map(|row| (cell, Some(row))))
                }
            }
        }
        added.iter().for_each(|(cell, row)| transaction.add(cell, row));
        self.run_bodies(&mut transaction, &mut added);
        for (cell, row) in added {
            match (&cell, &row) {
                (Cell::Value(key), Some(row)) => _ = self.rows.insert(key.clone(), row.clone()),
                (Cell::Value(key), None) => _ = self.rows.remove(key),
                (Cell::Outcome(_), _) => {}
            }
            self.draft.writes.push((version, cell, row));
        }
        self.judge(transaction);
    }

    fn run_bodies(&mut self, transaction: &mut Transaction, added: &mut BTreeMap<Cell, Option<Row>>) {
        let version = transaction.version;
        let Some(held) = self.held.get(&version.attempt) else { return };
        let recorded = transaction.outcome.as_ref().and_then(|(_, row)| verdict_of(row));
        let traced = recorded.or((!transaction.writes.is_empty()).then_some(Verdict::Committed));
        let Some(verdict) = traced.or(self.verdicts.get(&version).copied()) else { return };
        let mut completed = Completed { version, id: None, added: vec![], failed_guard: None };
        let count = added.len();
        for &share in held {
            let run = rerun(self.map, share, (version.at, verdict), |key| self.rows.get(key).cloned());
            for (run, write) in run.iter().flat_map(|run| run.writes.iter().map(move |write| (run, write))) {
                let (cell, row) = (write.cell.to_cell(), write.row());
                if self.lost.contains(cell.key(), version.at) && !added.contains_key(&cell) {
                    if let Cell::Value(key) = &cell {
                        completed.added.push((key.clone(), row.as_ref().map(|row| row.value.clone())));
                    }
                    completed.failed_guard = completed.failed_guard.or(run.failed_guard);
                    transaction.add(&cell, &row);
                    added.insert(cell, row);
                }
            }
        }
        if added.len() > count && verdict == Verdict::Committed {
            let id = transaction.outcome.as_ref().map(|(id, _)| id.clone());
            self.draft.completed.push(Completed { id, ..completed });
        }
    }

    fn note_trace(&mut self, Transaction { version, outcome, writes }: &Transaction) {
        if outcome.is_some() || !writes.is_empty() {
            self.dropped.remove(&version.attempt);
        }
        outcome.iter().for_each(|(id, _)| _ = self.ids.remove(id));
    }

    fn judge(&mut self, transaction: Transaction) {
        self.note_trace(&transaction);
        let Transaction { version, outcome, mut writes } = transaction;
        let counted = outcome.as_ref().and_then(|(_, row)| keys_written(row));
        let is_torn = match (&outcome, counted) {
            (None, _) => !writes.is_empty(),
            (Some(_), Some(count)) => writes.len() < count.into(),
            (Some((_, row)), None) => {
                self.draft.unjudged += u64::from(verdict_of(row) == Some(Verdict::Committed));
                false
            }
        };
        if is_torn {
            writes.sort_by(|a, b| a.0.cmp(&b.0));
            let standing =
                writes.into_iter().map(|(key, after, _)| Standing { key, before: None, after }).collect();
            let id = outcome.map(|(id, _)| id);
            self.draft.torn.push(Torn { version, id, keys_written: counted, standing });
        }
    }
}

impl Transaction {
    fn add(&mut self, cell: &Cell, row: &Option<Row>) {
        let value = row.as_ref().map(|row| row.value.clone());
        match cell {
            Cell::Value(key) => {
                self.writes.push((key.clone(), value, row.as_ref().map_or(Expiry::NEVER, |row| row.expiry)))
            }
            Cell::Outcome(id) => self.outcome = value.map(|value| (id.clone(), value)),
        }
    }
}

/// A slice has no deltas, and an operator needs to know by how much each torn transaction has changed a balance.
fn find_former_values<A: Archived>(
    age_at: impl Fn(Timestamp) -> Age,
    archive: &A,
    from: Timestamp,
    draft: &mut Draft,
) -> Result<(), A::Error> {
    let keys = BTreeSet::from_iter(draft.torn.iter().flat_map(|it| &it.standing).map(|it| it.key.clone()));
    let Some(last) = draft.torn.last().filter(|_| !keys.is_empty()) else { return Ok(()) };
    let first =
        archive.rows(&keys, from)?.into_iter().map(|(key, row)| ((key, Version::default()), Some(row)));
    let mut values = BTreeMap::from_iter(first);
    archive.each_transaction(from..last.version.at.next(), |Transaction { version, writes, .. }| {
        let ours = writes.into_iter().filter(|(key, ..)| keys.contains(key));
        values.extend(
            ours.map(|(key, value, expiry)| {
                ((key, version), value.map(|value| Row { value, version, expiry }))
            }),
        );
    })?;
    for (version, cell, row) in &draft.writes {
        if matches!(cell, Cell::Value(key) if keys.contains(key)) {
            values.insert((cell.key().clone(), *version), row.clone());
        }
    }
    for Torn { version, standing, .. } in &mut draft.torn {
        for Standing { key, before, .. } in standing {
            let mut earlier = values.range((key.clone(), Version::default())..(key.clone(), *version));
            let found = earlier.next_back().and_then(|(_, row)| row.as_ref()?.at(age_at(version.at)));
            *before = found.map(|row| row.value.clone());
        }
    }
    Ok(())
}
