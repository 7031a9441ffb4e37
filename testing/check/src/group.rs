//! Recovers each group's past from the longest reading of its list: who wrote it, in what order,
//! and what it held after each. Writes that were lost, repeated, split or never meant show here.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use tessera_model::{Operation, Verdict};

use crate::model::{self, Content};
use crate::outcome::{Moment, Run};
use crate::show::text;
use crate::{Anomaly, Kind};

/// Ends each word of a list.
pub const COMMA: u8 = b',';

/// The list of the group that the key belongs to.
pub fn list_of(key: &[u8]) -> &[u8] {
    key.iter().rposition(|&byte| byte == b'/').map_or(key, |slash| &key[..slash])
}

/// A *state* of a group is the number of writers that have had their turn. Runs go by their index.
#[derive(Default)]
pub struct Group<'a> {
    pub list: &'a [u8],
    /// Every run that would write here, and what it would append.
    hopefuls: Vec<(usize, Vec<u8>)>,
    longest: &'a [u8],
    /// The start of the last run to read the longest list. Writers missing from it came later.
    pub horizon: Option<Moment>,
    /// The length of each reading of the list, and when it was over.
    readings: Vec<(usize, Duration)>,
    pub writers: Vec<usize>,
    /// Runs that wrote here, or may have, after all of `writers`.
    pub latecomers: Vec<usize>,
    /// The list's length in each state.
    lengths: Vec<usize>,
    /// Each field's content in each state.
    fields: Vec<(&'a [u8], Vec<Content<'a>>)>,
    /// The most bytes that any of its keys has held.
    largest: usize,
}

impl<'a> Group<'a> {
    pub fn keys(&self) -> impl Iterator<Item = &'a [u8]> {
        [self.list].into_iter().chain(self.fields.iter().map(|&(key, _)| key))
    }

    pub fn content(&self, key: &[u8], state: usize) -> Option<&[u8]> {
        if key == self.list {
            return (state > 0).then(|| &self.longest[..self.lengths[state]]);
        }
        self.fields.iter().find(|(own, _)| *own == key)?.1[state].as_deref()
    }

    /// What the run read of the list.
    pub fn readings_by(&self, run: &Run<'a>) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let list = self.list;
        let looks = run.transaction.operations.iter().zip(run.results);
        looks
            .filter_map(move |(one, result)| model::last_seen(one, result, list))
            .map(Option::unwrap_or_default)
    }

    fn note_reading(&mut self, run: &Run, reading: &'a [u8]) -> Result<(), Anomaly> {
        let shared = reading.len().min(self.longest.len());
        if reading[..shared] != self.longest[..shared] {
            let alike = reading.iter().zip(self.longest).take_while(|(one, other)| one == other).count();
            let word = reading[..alike].iter().rposition(|&byte| byte == COMMA).map_or(0, |comma| comma + 1);
            let [one, other] = [self.longest, reading].map(|list| text(first_word(&list[word..])));
            let (earlier, list) = (self.horizon.map_or(run.call, |horizon| horizon.call), text(self.list));
            let story = format!("at byte {word} of {list}, #{earlier} read {one} and #{} {other}", run.call);
            return Err(Anomaly::new(Kind::Fork, [earlier, run.call], story));
        }
        let start = Some(Moment { time: run.start.time, call: run.call });
        if (reading.len(), start) > (self.longest.len(), self.horizon) {
            (self.longest, self.horizon) = (reading, start);
        }
        self.readings.push((reading.len(), run.end_time()));
        Ok(())
    }

    fn find_writers(&mut self, runs: &[Run]) -> Result<(), Anomaly> {
        let mut by_word = HashMap::default();
        for (run, suffix) in &self.hopefuls {
            if !suffix.ends_with(&[COMMA])
                || by_word.insert(first_word(suffix), (*run, suffix, false)).is_some()
            {
                let story =
                    format!("each writer must append its own word and a comma to {}", text(self.list));
                return Err(Anomaly::new(Kind::UnfitWorkload, [runs[*run].call], story));
            }
        }
        self.lengths.push(0);
        let mut rest = self.longest;
        while let Some(horizon) = self.horizon.filter(|_| !rest.is_empty()) {
            let word = first_word(rest);
            let anomaly = |kind, run: Option<&Run>, what: &str| {
                let story = format!("#{} read {} in {}, {what}", horizon.call, text(word), text(self.list));
                Anomaly::new(kind, run.into_iter().flat_map(Run::calls).chain([horizon.call]), story)
            };
            let Some((index, suffix, met)) = by_word.get_mut(word) else {
                return Err(anomaly(Kind::Garbage, None, "where no transaction begins its writes with it"));
            };
            let run = &runs[*index];
            let read_between_own_appends = run.call == horizon.call && rest.len() < suffix.len();
            if read_between_own_appends && suffix.starts_with(rest) {
                break;
            }
            let flaw = match run.verdict {
                _ if std::mem::replace(met, true) => Some((Kind::DuplicatedWrite, "twice")),
                _ if run.refused => Some((Kind::RefusedWrite, "but every call that carried it was refused")),
                Some(Verdict::Committed) | None if rest.starts_with(suffix) => None,
                Some(Verdict::Committed) | None => Some((Kind::PartialWrite, "without the words after it")),
                Some(_) => Some((Kind::AbortedWrite, "but its transaction did not commit")),
            };
            if let Some((kind, what)) = flaw {
                return Err(anomaly(kind, Some(run), what));
            }
            rest = &rest[suffix.len()..];
            self.writers.push(*index);
            self.lengths.push(self.longest.len() - rest.len());
        }
        let absent = self.hopefuls.iter().filter(|(_, suffix)| !by_word[first_word(suffix)].2);
        let possible = |run: &Run| !run.refused && matches!(run.verdict, None | Some(Verdict::Committed));
        self.latecomers = absent.map(|&(run, _)| run).filter(|&run| possible(&runs[run])).collect();
        Ok(())
    }

    /// Lowers each writer's entry to the time when it was first seen here.
    fn note_last_seen_records(&mut self, seen: &mut [Duration]) {
        let mut readings = std::mem::take(&mut self.readings);
        readings.sort_unstable();
        let mut earliest = Duration::MAX;
        for (&writer, &length) in self.writers.iter().zip(&self.lengths[1..]).rev() {
            while let Some((_, end)) = readings.pop_if(|(read, _)| *read >= length) {
                earliest = earliest.min(end);
            }
            seen[writer] = seen[writer].min(earliest);
        }
    }

    fn check_latecomers(&self, runs: &[Run], seen: &[Duration]) -> Result<(), Anomaly> {
        let Some(horizon) = self.horizon else { return Ok(()) };
        let overdue = |&&late: &&usize| runs[late].end_time().min(seen[late]) < horizon.time;
        let Some(&late) = self.latecomers.iter().find(overdue) else { return Ok(()) };
        let (kind, how) = match seen[late] {
            Duration::MAX => (Kind::LostWrite, "was acknowledged"),
            _ => (Kind::PartialWrite, "is visible in another list, and took effect"),
        };
        let (write, read, list) = (runs[late].call, horizon.call, text(self.list));
        let story = format!("#{write} {how} before #{read} began, but no read of {list} ever shows it");
        Err(Anomaly::new(kind, runs[late].calls().chain([read]), story))
    }

    fn replay(&mut self, runs: &[Run<'a>]) {
        for (key, states) in &mut self.fields {
            let mut content = None;
            states.push(None);
            for &writer in &self.writers {
                let operations = runs[writer].transaction.operations.iter();
                for operation in operations.filter(|one| one.key().is_some_and(|own| **own == **key)) {
                    content = model::apply(operation, content.clone()).unwrap_or(content);
                }
                states.push(content.clone());
            }
        }
        let contents = self.fields.iter().flat_map(|(_, states)| states).flatten();
        self.largest = contents.map(|content| content.len()).fold(self.longest.len(), usize::max);
    }
}

fn first_word(list: &[u8]) -> &[u8] {
    list.split_inclusive(|&byte| byte == COMMA).next().unwrap_or_default()
}

#[derive(Default)]
pub struct Groups<'a> {
    pub all: Vec<Group<'a>>,
    by_list: HashMap<&'a [u8], usize>,
    /// The runs that looked at each group.
    pub lookers: Vec<Vec<usize>>,
}

impl<'a> Groups<'a> {
    /// Also gives their verdict to runs that are visible although nobody was told so.
    pub fn order(runs: &mut [Run<'a>]) -> Result<Self, Anomaly> {
        let mut groups = Self::default();
        let births = groups.enrol(runs);
        let mut seen = vec![Duration::MAX; runs.len()];
        groups.gather_readings(runs, births)?;
        for group in &mut groups.all {
            group.find_writers(runs)?;
            group.note_last_seen_records(&mut seen);
            group.replay(runs);
        }
        groups.all.iter().try_for_each(|group| group.check_latecomers(runs, &seen))?;
        for (index, run) in runs.iter_mut().enumerate() {
            if run.verdict.is_none() && seen[index] < Duration::MAX {
                run.verdict = Some(Verdict::Committed);
                groups.named_by(run).into_iter().for_each(|group| groups.lookers[group].push(index));
            }
        }
        Ok(groups)
    }

    /// The most bytes that any key of this one's group has held.
    pub fn largest_value_beside(&self, key: &[u8]) -> usize {
        self.by_list.get(list_of(key)).map_or(0, |&group| self.all[group].largest)
    }

    fn index(&mut self, key: &'a [u8]) -> usize {
        *self.by_list.entry(list_of(key)).or_insert_with(|| {
            self.all.push(Group { list: list_of(key), ..Group::default() });
            self.lookers.push(vec![]);
            self.all.len() - 1
        })
    }

    fn named_by(&mut self, run: &Run<'a>) -> Vec<usize> {
        let guarded = run.transaction.guards.iter().filter_map(|guard| guard.key());
        let keys = guarded.chain(run.transaction.operations.iter().filter_map(Operation::key));
        let mut groups: Vec<_> = keys.map(|key| self.index(key)).collect();
        groups.sort_unstable();
        groups.dedup();
        groups
    }

    /// Lists the writers and fields. Returns for each key the earliest time that it can have existed.
    fn enrol(&mut self, runs: &[Run<'a>]) -> HashMap<&'a [u8], Duration> {
        let mut births = HashMap::default();
        for (index, run) in runs.iter().enumerate() {
            for operation in run.transaction.operations.iter().filter(|operation| operation.writes()) {
                let Some(key) = operation.key() else { continue };
                let birth = births.entry(&**key).or_insert(Duration::MAX);
                *birth = run.start.time.min(*birth);
                let group = self.index(key);
                let group = &mut self.all[group];
                if group.hopefuls.last().is_none_or(|&(last, _)| last != index) {
                    group.hopefuls.push((index, vec![]));
                }
                if group.keys().all(|known| *known != **key) {
                    group.fields.push((key, vec![]));
                }
                if let (Operation::Append(_, word), Some((_, suffix))) =
                    (operation, group.hopefuls.last_mut())
                    && **key == *group.list
                {
                    suffix.extend_from_slice(word);
                }
            }
        }
        births
    }

    /// Goes through time, so that a scan is held only against the keys that can have existed by its
    /// end. Real time already puts it before the writers of the others.
    fn gather_readings(
        &mut self,
        runs: &[Run<'a>],
        births: HashMap<&'a [u8], Duration>,
    ) -> Result<(), Anomaly> {
        let mut unborn: Vec<_> = births.iter().map(|(&key, &birth)| (birth, key)).collect();
        unborn.sort_unstable_by(|one, other| other.cmp(one));
        let mut born: BTreeMap<&[u8], usize> = BTreeMap::new();
        let mut lookers: Vec<_> = (0..runs.len()).filter(|&index| runs[index].looked()).collect();
        lookers.sort_by_cached_key(|&index| runs[index].end_time());
        for index in lookers {
            let run = &runs[index];
            while let Some((_, key)) = unborn.pop_if(|(birth, _)| *birth <= run.end_time()) {
                born.insert(key, self.index(key));
            }
            let mut groups = self.named_by(run);
            for (operation, result) in run.transaction.operations.iter().zip(run.results) {
                if let Some((key, _)) = result.entries.iter().find(|(key, _)| !births.contains_key(&**key)) {
                    let story = format!("#{} read {}, which nobody wrote", run.call, text(key));
                    return Err(Anomaly::new(Kind::Garbage, [run.call], story));
                }
                let Operation::Scan(scan) = operation else { continue };
                let [listed, beyond] = model::coverage(scan, result);
                let within = |bounds: Option<_>| bounds.into_iter().flat_map(|b| born.range::<[u8], _>(b));
                if result.more && within(beyond).next().is_none() {
                    let story =
                        format!("#{} says that its scan has more keys, but none was written", run.call);
                    return Err(Anomaly::new(Kind::WrongResult, [run.call], story));
                }
                groups.extend(within(listed).map(|(_, &group)| group));
                groups.extend(result.entries.iter().map(|(key, _)| self.by_list[list_of(key)]));
            }
            groups.sort_unstable();
            groups.dedup();
            for group in groups {
                self.lookers[group].push(index);
                let group = &mut self.all[group];
                group.readings_by(run).try_for_each(|reading| group.note_reading(run, reading))?;
            }
        }
        Ok(())
    }
}
