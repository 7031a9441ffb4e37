//! The promises about the versions of committed transactions, and about the guard on their timestamps.
//!
//! A run whose version no call was told may stand anywhere among the others.

use std::ops::RangeInclusive;
use std::time::Duration;

use foldhash::HashMap;
use tessera_model::{Guard, Key, Operation, Test, Timestamp, Verdict, Version};

use crate::group::{Group, list_of};
use crate::outcome::Run;
use crate::show::text;
use crate::{Anomaly, Kind, Show};

/// The writers of a group whose versions are known, each with its turn.
pub struct VersionOrder<'a, 'b> {
    runs: &'b [Run<'a>],
    group: &'b Group<'a>,
    known: Vec<(Version, usize)>,
}

impl<'a, 'b> VersionOrder<'a, 'b> {
    /// Versions must rise with the turns. Those are held to real time, and so the versions are too.
    pub fn new(runs: &'b [Run<'a>], group: &'b Group<'a>) -> Result<Self, Anomaly> {
        let writer = |turn: usize| &runs[group.writers[turn]];
        let known: Vec<_> =
            (0..group.writers.len()).filter_map(|turn| Some((writer(turn).version?, turn))).collect();
        let Some(pair) = known.windows(2).find(|pair| pair[0].0 >= pair[1].0) else {
            return Ok(Self { runs, group, known });
        };
        let [first, second] = [0, 1].map(|index| writer(pair[index].1).call);
        let story =
            format!("#{second} wrote {} after #{first}, and has no greater version", text(group.list));
        Err(Anomaly::new(Kind::WrongVersion, [first, second], story))
    }

    /// The run must fit the state that the writers with lower versions leave.
    pub fn check_place(&self, run: &Run, fits: impl Fn(usize) -> bool) -> Result<(), Anomaly> {
        let Some(version) = run.version else { return Ok(()) };
        let (lower, higher) = self.known.split_at(self.known.partition_point(|&(other, _)| other < version));
        let first = lower.last().map_or(0, |(_, turn)| turn + 1);
        let last = higher.first().map_or(self.group.writers.len(), |&(_, turn)| turn);
        if higher.is_empty() && !self.group.latecomers.is_empty() || (first..=last).any(fits) {
            return Ok(());
        }
        let story =
            format!("#{} did not see {} as the lower versions left it", run.call, text(self.group.list));
        Err(Anomaly::new(Kind::WrongVersion, run.calls(), story))
    }

    /// Each key that the run read must have the version of its last writer, in one of the states that it can have seen.
    pub fn check_entries(&self, run: &Run, states: RangeInclusive<usize>) -> Result<(), Anomaly> {
        let entries = run.results.iter().flat_map(|result| &result.entries);
        for (key, row) in entries.filter(|(key, _)| list_of(key) == self.group.list && !writes(run, key)) {
            let explains = |state: usize| {
                let mut writers = self.group.writers[..state].iter().map(|&writer| &self.runs[writer]);
                writers
                    .rfind(|it| writes(it, key))
                    .is_some_and(|it| it.version.is_none_or(|it| it == row.version))
            };
            if !states.clone().any(explains) {
                let story = format!("#{} saw {} without the version of its last writer", run.call, text(key));
                return Err(Anomaly::new(Kind::WrongVersion, run.calls(), story));
            }
        }
        Ok(())
    }
}

fn writes(run: &Run, key: &[u8]) -> bool {
    run.transaction.operations.iter().any(|it| it.writes() && it.key().is_some_and(|own| **own == *key))
}

/// Only a version shows a timestamp. Without one, only the deadlines that all timestamps meet or miss can be judged.
pub fn check_deadlines(run: &Run) -> Result<(), Anomaly> {
    let (earliest, latest) = run.version.map_or((Timestamp(0), Timestamp::MAX), |it| (it.at, it.at));
    for (index, guard) in (0..).zip(&run.transaction.guards) {
        let Guard { test: Test::Before(deadline) | Test::StampedBefore(deadline), .. } = *guard else {
            continue;
        };
        let is_possible = match run.verdict {
            Some(Verdict::GuardFailed(failed)) if failed < index => true,
            Some(Verdict::GuardFailed(failed)) if failed == index => latest.0 / 1_000_000 >= deadline,
            Some(Verdict::Committed | Verdict::GuardFailed(_)) => earliest.0 / 1_000_000 < deadline,
            Some(Verdict::OperationFailed(_) | Verdict::Cancelled) | None => true,
        };
        if !is_possible {
            let story = format!("#{} misjudged `{}`", run.call, Show(guard));
            return Err(Anomaly::new(Kind::WrongResult, run.calls(), story));
        }
    }
    Ok(())
}

/// The same promises for the runs on balances, whose quiet adds pass one another.
pub fn check_balances(runs: &[Run]) -> Result<(), Anomaly> {
    let mut writers: Vec<_> = runs.iter().filter(|run| run.version.is_some()).collect();
    writers.sort_by_key(|run| run.version);
    let may_have_written = |run: &&Run| {
        run.transaction.id.is_some() && run.verdict.map_or(!run.refused, |it| it == Verdict::Committed)
    };
    let are_sums_known = runs.iter().filter(may_have_written).count() == writers.len();
    let wrong = |run: &Run, story: String| {
        Err(Anomaly::new(Kind::WrongVersion, run.calls(), format!("#{} {story}", run.call)))
    };

    // Each balance, and the latest start of its writers so far.
    let mut balances: HashMap<&Key, (i64, Duration)> = HashMap::default();
    let mut sums = HashMap::default();
    for run in writers {
        let holds = |Guard { key, test }: &Guard| match (test, balances.get(key).map_or(0, |(sum, _)| *sum)) {
            (Test::AtLeast(least), sum) => sum >= *least,
            (Test::AtMost(most), sum) => sum <= *most,
            _ => true,
        };
        if are_sums_known && !run.transaction.guards.iter().all(holds) {
            return wrong(run, "would have failed a guard in the order of versions".into());
        }
        for operation in &run.transaction.operations {
            let Operation::QuietAdd(key, delta) = operation else { continue };
            let (sum, start) = balances.entry(key).or_default();
            if run.end_time() < *start {
                return wrong(run, format!("ended before a writer of {key:?} with a lower version began"));
            }
            (*sum, *start) = (*sum + delta, run.start.time.max(*start));
            sums.insert((key, run.version), *sum);
        }
    }
    for run in runs.iter().filter(|_| are_sums_known) {
        for (key, row) in run.results.iter().flat_map(|result| &result.entries) {
            if sums.get(&(key, Some(row.version))).copied() != row.value.integer() {
                return wrong(
                    run,
                    format!("saw {key:?} as other than the sum of the adds up to its version"),
                );
            }
        }
    }
    Ok(())
}
