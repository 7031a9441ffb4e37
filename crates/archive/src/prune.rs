//! Deletes what no reader needs. It can be stopped anywhere and run again, also while nodes write or another prunes.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use tessera_model::Timestamp;

use crate::format::head::{Object, Slice, Stored};
use crate::format::name;
use crate::region::{Coverage, divide, span_of};
use crate::{Archive, Error, NoteKind, Region, Result, despite_deletions, parked};

/// What was deleted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pruned {
    pub objects: u64,
    pub bytes: u64,
}

pub(crate) fn by_object(slices: &[Arc<Stored<Slice>>]) -> impl Iterator<Item = &[Arc<Stored<Slice>>]> {
    slices.chunk_by(|a, b| Arc::ptr_eq(&a.object, &b.object))
}

/// Keeps the problems of sound objects that disagree, and fails for any other.
fn put_aside(all: &mut Vec<Error>) -> impl FnMut(Error) -> Result<()> {
    |problem| match problem {
        Error::SlicesDiffer { .. } | Error::BasesDiffer { .. } => {
            all.push(problem);
            Ok(())
        }
        _ => Err(problem),
    }
}

/// Another prune may delete what this one has listed. It then begins again, unless the same thing was absent before.
fn despite_rivals(prune: impl Fn() -> Result<Pruned>) -> Result<Pruned> {
    let mut absences = HashSet::new();
    loop {
        match prune() {
            Err(error @ (Error::Missing { .. } | Error::Gap(_))) if absences.insert(error.to_string()) => {}
            result => return result,
        }
    }
}

impl Archive {
    /// Deletes repeats, and what no time within `keep` needs. It counts back from the newest time that can be restored, or from
    /// `now` if that is earlier, so a wrong clock can only make it delete less.
    pub fn prune_keeping(&self, keep: Duration, now: Timestamp) -> Result<Pruned> {
        let now = match self.newest() {
            Err(Error::Gap(_)) => return Ok(Pruned::default()),
            newest => now.min(newest?),
        };
        let old = despite_rivals(|| self.prune(now - keep))?;
        // A reader may still be at work on what was joined in the last period.
        let repeats = despite_rivals(|| self.prune_repeats(Timestamp(0)..now - self.period()))?;
        let mut pruned = Pruned { objects: old.objects + repeats.objects, bytes: old.bytes + repeats.bytes };
        despite_deletions(|| self.doubted())?.delete_needless(&mut pruned)?;
        let owed = NoteKind::Owed.folder();
        for folder in [name::SLICES, name::IDLE, name::DOUBTED, owed, name::BASES, parked::FOLDER] {
            self.bucket.sweep(folder, UNIX_EPOCH + Duration::from_nanos((now - keep).0), &mut pruned)?;
        }
        Ok(pruned)
    }

    /// Deletes what lies behind each key's newest verified base that ends by `keep_from`. No later cut or feed needs it.
    ///
    /// It verifies those bases itself, and deletes nothing if any of them, or of the slices between, is damaged. Objects that
    /// disagree count as a gap, and stop it until two nodes' later bases agree.
    /// The newest time that can be restored always stays, however old it is.
    pub fn prune(&self, keep_from: Timestamp) -> Result<Pruned> {
        let (parts, mut pruned) = (self.parts(Timestamp::MAX, &mut Err)?, Pruned::default());
        let (mut disputes, mut differences) = (Vec::new(), Vec::new());
        let coverage = self.survey(Timestamp(0), &mut put_aside(&mut disputes), |_, _, _| Ok(()))?;
        let Some(newest) = self.windows_of(&parts, &coverage)?.restorable.pop() else {
            return disputes.into_iter().next().map_or(Ok(pruned), Err);
        };
        let (parts, mut kept): (Vec<_>, _) =
            parts.into_iter().partition(|part| part.to <= keep_from.min(*newest.end()));
        let lineage = self.derive(&parts, &coverage, Timestamp(0), &mut put_aside(&mut differences), drop)?;
        let verified = lineage.verified().map_err(|number| differences.swap_remove(number))?;
        let Some(before) = verified.iter().map(|(_, &index)| parts[index].to).max() else {
            return disputes.into_iter().next().map_or(Ok(pruned), Err);
        };

        let mut superseded = Vec::new();
        for (index, part) in parts.into_iter().enumerate() {
            let is_behind = divide(&verified, &part.cells).iter().all(|&(_, newer)| newer > Some(&index));
            if is_behind { superseded.push(part) } else { kept.push(part) }
        }
        // A part that stays for some of its keys keeps the slices of all, so that its successors can be verified again.
        let mut needed = Coverage::default();
        for part in kept {
            needed
                .add(&Region { span: span_of(&part.cells), times: part.from..Timestamp::MAX }, Timestamp(0));
        }
        // A feed that begins at the oldest time looks just before it, for a resumption.
        needed.add(&Region::all_keys(Timestamp(before.0.saturating_sub(1))..Timestamp::MAX), Timestamp(0));

        let is_over =
            |it: &Error| matches!(it, Error::SlicesDiffer { region, .. } if !needed.touches(region));
        disputes.into_iter().find(|dispute| !is_over(dispute)).map_or(Ok(()), Err)?;

        // This comes first, so that a reader can tell what was pruned from what was lost. But a full archive must first make room.
        let note = || self.put_note(NoteKind::Pruned, before.0, &[]);
        let mut noted = note();
        self.delete(superseded.iter().map(|part| &*part.object), &mut pruned)?;
        // A range that was stuck gets a base long before its slices have caught up, and those are made of what is parked.
        let kept_times = Region::all_keys(Timestamp(before.0.saturating_sub(1))..*newest.end());
        if coverage.breaks(&kept_times).is_empty() {
            self.prune_parked(before, &mut pruned)?;
            let owed = self.notes(NoteKind::Owed)?;
            self.delete_notes(&owed[..owed.partition_point(|note| note.number < before.0)])?;
        }
        let idle = self.idle_objects(Timestamp(0), &mut Err)?;
        let unneeded = by_object(&idle).filter(|all| !all.iter().any(|slice| needed.touches(&slice.region)));
        self.delete(unneeded.map(|slices| &*slices[0].object), &mut pruned)?;
        for period in self.progress().count("pruning period", self.periods(Timestamp(0)..before)?) {
            noted = noted.or_else(|_| note());
            let slices = self.slices(self.list_slices(period.start)?, &mut Err)?;
            let unneeded =
                by_object(&slices).filter(|all| !all.iter().any(|slice| needed.touches(&slice.region)));
            self.delete(unneeded.map(|slices| &*slices[0].object), &mut pruned)?;
        }
        noted.or_else(|_| note())?;
        let calendars = self.notes(NoteKind::Calendar)?;
        // The last speaks for all later times too.
        let old = calendars.partition_point(|note| note.number < before.0).saturating_sub(1);
        self.delete_notes(&calendars[..old])?;
        let (stalls, settled) =
            (self.notes(NoteKind::Stall)?, calendars.last().map_or(0, |note| note.number));
        self.delete_notes(&stalls[..stalls.partition_point(|note| note.number < before.0.max(settled))])?;
        self.prune_recoveries(before)?;
        Ok(pruned)
    }

    /// In the periods that end within these times, deletes the objects that only repeat longer ones. No time is lost.
    ///
    /// What stays is first read, and compared with what goes.
    pub fn prune_repeats(&self, times: std::ops::Range<Timestamp>) -> Result<Pruned> {
        let mut pruned = Pruned::default();
        let mut periods = self.periods(times.clone())?;
        periods.retain(|period| period.end <= times.end);
        for period in self.progress().count("looking for repeats in period", periods) {
            let slices = self.slices(self.list_slices(period.start)?, &mut Err)?;
            // The order depends on the objects alone, so two who prune at once never each count on what the other deletes.
            // A joined object comes before each of its sources, which its writer deletes.
            let mut objects: Vec<_> = by_object(&slices).collect();
            objects.sort_by_cached_key(|slices| {
                let lengths =
                    slices.iter().map(|slice| slice.region.times.end.0 - slice.region.times.start.0);
                Reverse((lengths.clone().max(), lengths.map(u128::from).sum::<u128>()))
            });
            let mut coverage = Coverage::default();
            let (repeats, kept): (Vec<_>, Vec<_>) = objects.into_iter().partition(|slices| {
                let repeats = slices.iter().all(|slice| coverage.gap(&slice.region, slice.resumed).is_none());
                slices.iter().for_each(|slice| coverage.add(&slice.region, slice.resumed));
                repeats
            });
            if repeats.is_empty() {
                continue;
            }
            self.tile(&slices, &Region::all_keys(period))?;
            self.keep_sound(&mut kept.concat(), &mut Err, |_| ())?;
            self.delete(repeats.iter().map(|slices| &*slices[0].object), &mut pruned)?;
        }
        Ok(pruned)
    }

    pub(crate) fn delete<'a>(
        &self,
        objects: impl Iterator<Item = &'a Object>,
        pruned: &mut Pruned,
    ) -> Result<()> {
        let names = objects.map(|object| {
            *pruned = Pruned { objects: pruned.objects + 1, bytes: pruned.bytes + object.bytes };
            object.name.clone()
        });
        self.wait(self.bucket.delete(names.collect()))
    }
}
