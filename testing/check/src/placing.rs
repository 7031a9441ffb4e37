//! Places each run among the writers of each group that it looked at.
//!
//! A list read whole leaves one place. A guard, a balance or an absent key may leave several, and
//! then the run is only known to follow the first of them and to precede the end of the last.

use std::ops::RangeInclusive;
use std::time::Duration;

use foldhash::HashMap;
use tessera_model::Verdict;

use crate::fit::{Misfit, fit};
use crate::graph::{Graph, Reason};
use crate::group::{Group, Groups};
use crate::model::Versions;
use crate::outcome::Run;
use crate::show::text;
use crate::versions::VersionOrder;
use crate::{Anomaly, Kind, Show};

/// Returns what must precede what, and how many looks could not be judged.
pub fn place<'a>(runs: &[Run<'a>], groups: &Groups<'a>) -> Result<(Graph, usize), Anomaly> {
    let versions = Versions::gather(runs);
    let mut graph = Graph::default();
    let mut unjudged = 0;
    for (number, (group, lookers)) in groups.all.iter().zip(&groups.lookers).enumerate() {
        let past = Past::new(runs, group, groups, &versions);
        let order = VersionOrder::new(runs, group)?;
        let committed = |late: &usize| runs[*late].verdict == Some(Verdict::Committed);
        let latecomers: Vec<_> = group.latecomers.iter().copied().filter(committed).collect();
        let following = |state: usize| group.writers.get(state..=state).unwrap_or(&latecomers);
        for (state, &writer) in (1..).zip(&group.writers) {
            following(state).iter().for_each(|&next| graph.add(writer, next, Reason::Overwritten(number)));
        }
        for &looker in lookers {
            let Some(states) = past.states_seen_by(looker)? else {
                unjudged += 1;
                continue;
            };
            order.check_entries(&runs[looker], states.clone())?;
            if past.turns.contains_key(&looker) {
                continue;
            }
            order.check_place(&runs[looker], |state| past.fit(&runs[looker], state).is_ok())?;
            if let Some(writer) = states.start().checked_sub(1) {
                graph.add(group.writers[writer], looker, Reason::Seen(number));
            }
            following(*states.end()).iter().for_each(|&next| graph.add(looker, next, Reason::Missed(number)));
        }
    }
    Ok((graph, unjudged))
}

/// A group's writers against the clock.
struct Past<'a, 'b> {
    runs: &'b [Run<'a>],
    group: &'b Group<'a>,
    groups: &'b Groups<'a>,
    versions: &'b Versions<'a>,
    /// The state that each writer found.
    turns: HashMap<usize, usize>,
    /// For each writer, the latest start of it or an earlier one, and who that is.
    not_before: Vec<(Duration, usize)>,
    /// For each writer, the earliest end of it or a later one, and who that is.
    done_by: Vec<(Duration, usize)>,
}

impl<'a, 'b> Past<'a, 'b> {
    fn new(
        runs: &'b [Run<'a>],
        group: &'b Group<'a>,
        groups: &'b Groups<'a>,
        versions: &'b Versions<'a>,
    ) -> Self {
        let mut not_before: Vec<_> = group.writers.iter().map(|&run| (runs[run].start.time, run)).collect();
        let mut done_by: Vec<_> = group.writers.iter().map(|&run| (runs[run].end_time(), run)).collect();
        for turn in 1..group.writers.len() {
            not_before[turn] = not_before[turn].max(not_before[turn - 1]);
            let back = group.writers.len() - turn;
            done_by[back - 1] = done_by[back - 1].min(done_by[back]);
        }
        let turns = group.writers.iter().copied().zip(0..).collect();
        Self { runs, group, groups, versions, turns, not_before, done_by }
    }

    fn fit(&self, run: &Run<'a>, state: usize) -> Result<(), Misfit> {
        fit(run, self.group, state, self.groups, self.versions)
    }

    /// The first and last state that the run can have seen. `None` if it may have seen a latecomer.
    fn states_seen_by(&self, index: usize) -> Result<Option<RangeInclusive<usize>>, Anomaly> {
        let (run, group) = (&self.runs[index], self.group);
        let fits = |&state: &usize| self.fit(run, state).is_ok();
        if let Some(&turn) = self.turns.get(&index) {
            return if fits(&turn) {
                Ok(Some(turn..=turn))
            } else {
                Err(self.wrong_result(run, turn..=turn))
            };
        }
        let rival = |&late: &usize| late != index && self.runs[late].start.time <= run.end_time();
        if group.horizon.is_none_or(|horizon| run.end_time() >= horizon.time)
            && group.latecomers.iter().any(rival)
            && group.readings_by(run).next().is_none()
        {
            return Ok(None);
        }
        let oldest = self.done_by.partition_point(|&(end, _)| end < run.start.time);
        let newest = self.not_before.partition_point(|&(start, _)| start <= run.end_time());
        if let Some((first, last)) = (oldest..=newest).find(fits).zip((oldest..=newest).rfind(fits)) {
            return Ok(Some(first..=last));
        }
        let (looker, list) = (run.call, text(group.list));
        let (kind, writer, story) = if let Some(state) = (0..oldest).rfind(fits) {
            let writer = &self.runs[self.done_by[state].1];
            let story = format!("#{looker} saw {list} without #{}, which ended before it began", writer.call);
            (Kind::StaleRead, writer, story)
        } else if let Some(state) = (newest + 1..=group.writers.len()).find(fits) {
            let writer = &self.runs[self.not_before[state - 1].1];
            let story = format!("#{looker} saw {list} with #{}, which began after it ended", writer.call);
            (Kind::FutureRead, writer, story)
        } else {
            return Err(self.wrong_result(run, oldest.min(newest)..=newest));
        };
        Err(Anomaly::new(kind, run.calls().chain(writer.calls()), story))
    }

    fn wrong_result(&self, run: &Run<'a>, states: RangeInclusive<usize>) -> Anomaly {
        const STATES_SHOWN: usize = 6;
        let group = self.group;
        let mut story = format!("#{} fits no state of {} that it can have seen:", run.call, text(group.list));
        let mut calls: Vec<_> = run.calls().collect();
        for state in states.take(STATES_SHOWN) {
            match state.checked_sub(1).map(|turn| self.runs[group.writers[turn]].call) {
                Some(writer) => {
                    calls.push(writer);
                    story += &format!("\n  after #{writer}");
                }
                None => story += "\n  at first",
            }
            for (key, content) in group.keys().filter_map(|key| Some((key, group.content(key, state)?))) {
                story += &format!(" {}={}", text(key), text(content));
            }
            story += &match self.fit(run, state) {
                Err(Misfit::Guard(index)) => {
                    format!(": `if {}` differs", Show(&run.transaction.guards[index]))
                }
                Err(Misfit::Operation(index)) => {
                    format!(": `{}` differs", Show(&run.transaction.operations[index]))
                }
                Ok(()) => String::new(),
            };
        }
        Anomaly::new(Kind::WrongResult, calls, story)
    }
}
