//! The writes in the archive's slices, for a recovery to read. Otherwise the ledger stands in for them.

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_changelog::Slice;
use tessera_model::{Cell, Row, Span, Timestamp, Value, Version};
use tessera_protocol::backup::{Region, Regions};
use tessera_protocol::loss::{LogPage, LogQuestion};

use crate::breach::{Breach, Checked};
use crate::id::MachineId;
use crate::world::World;

pub(super) type Contents = BTreeMap<(Version, Cell), Option<Value>>;

impl World {
    /// Call it before the archive is set.
    pub fn keep_archived_writes(&mut self) {
        self.archive.contents = Some(Contents::new());
    }

    pub fn keep_archive_away_until(&mut self, time: Duration) {
        self.archive.away_until = time;
    }

    /// Call it before the slice counts as shipped. Where others have been, it must agree with them.
    pub(super) fn store_slice(&mut self, id: MachineId, Slice { region, writes }: &Slice) -> Checked {
        let shipped = self.shipped();
        let Some(contents) = &mut self.archive.contents else { return Ok(()) };
        // As for the archive's readers, a recovery's slices prevail.
        let replaced = &self.archive.recovered;
        let shipped = shipped.without(replaced);
        let mut ours =
            Contents::from_iter(writes.to_vec().into_iter().map(|(at, cell, value)| ((at, cell), value)));
        ours.retain(|(version, cell), _| !replaced.contains(cell.key(), version.at));
        let is_repeat = |(version, cell): &(Version, Cell)| {
            region.span.contains(cell.key())
                && region.times.contains(&version.at)
                && shipped.contains(cell.key(), version.at)
        };
        if let Some(write) =
            ours.keys().chain(contents.keys()).find(|it| is_repeat(it) && ours.get(it) != contents.get(it))
        {
            let detail = format!("{id} has {:?} for {:?} in {write:?}", ours.get(write), contents.get(write));
            return Err(Breach::new("slices differ", detail));
        }
        contents.extend(ours);
        Ok(())
    }

    pub fn publish_recovered(&mut self, lost: &[Region], writes: &[(Version, Cell, Option<Row>)]) {
        let since = self.monitor.newest.as_ref().and_then(|map| map.archive()).expect("it is set").since;
        lost.iter().for_each(|region| self.archive.shipped.entry(since).or_default().add(region));
        let writes =
            writes.iter().cloned().map(|(version, cell, row)| ((version, cell), row.map(|it| it.value)));
        let (contents, lost) =
            (self.archive.contents.get_or_insert_default(), Regions::from_iter(lost.to_vec()));
        contents.retain(|(version, cell), _| !lost.contains(cell.key(), version.at));
        contents.extend(writes);
        self.archive.recovered.extend(lost.iter());
    }

    pub fn archived_writes(&self) -> impl Iterator<Item = (&(Version, Cell), &Option<Value>)> {
        self.archive.contents.iter().flatten()
    }

    pub fn archived_rows(&self, at: Timestamp) -> BTreeMap<Cell, Row> {
        let mut rows = BTreeMap::new();
        for ((version, cell), value) in self.archived_writes().take_while(|((version, _), _)| version.at < at)
        {
            let version = if let Cell::Value(_) = cell { *version } else { Version::default() };
            match value.clone() {
                Some(value) => rows.insert(
                    cell.clone(),
                    Row { value, version, expiry: self.monitor.expiry(cell, &version) },
                ),
                None => rows.remove(cell),
            };
        }
        rows
    }

    pub fn has_begun_archive(&self) -> bool {
        self.shipped().latest(&Span::data()).is_some()
    }

    /// All keys, each from where its slices end.
    pub fn archive_ends(&self) -> Regions {
        self.unshipped(Timestamp(0)..Timestamp::MAX)
            .into_iter()
            .filter(|it| it.times.end == Timestamp::MAX)
            .collect()
    }

    /// All times from the first on that the archive lacks of each key. `None` if keys beside these have a gap.
    pub fn archive_from_first_gaps(&self, spans: &[Span]) -> Option<Regions> {
        let always =
            spans.iter().map(|span| Region { span: span.clone(), times: Timestamp(0)..Timestamp::MAX });
        let gaps = Regions::from_iter(self.gaps());
        gaps.without(&always.collect()).is_empty().then_some(())?;
        let onwards = gaps.iter().map(|it| Region { times: it.times.start..Timestamp::MAX, ..it });
        Some(onwards.chain(self.archive_ends().iter()).collect())
    }

    pub fn read_unresolved(&self, id: MachineId, question: &LogQuestion) -> Option<LogPage> {
        let (process, since) =
            (self.machines[id].process.as_ref()?, self.monitor.newest.as_ref()?.archive()?.since);
        let fetch = |name, place: std::ops::Range<u64>| {
            let bytes = self.archive.parked.get(&(id, name)).ok_or(())?;
            bytes.get(place.start as usize..place.end as usize).map(<[u8]>::to_vec).ok_or(())
        };
        process.drive.log.unresolved(since, question, fetch).ok()?.ok()
    }
}
