//! When a range gets a new base, and from which holder.
//!
//! The holder that ships a range writes one if the archive has none that the slices continue, or once the slices since
//! outweigh it. It first looks in the archive, where another holder's may be. Any holder writes one that it is asked for.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use tessera_archive::Archive;
use tessera_model::{RangeId, Timestamp};
use tessera_protocol::backup::Duty;

use super::known::{Moment, between};
use super::{Job, Link, ShippingError, parts};
use crate::Meter;

const ROUND_MAX: Duration = Duration::from_millis(250);
/// Slices that the copy rate would move in this time are worth a base only once a day, for the sake of pruning.
const SLICE_SECONDS_MIN: u64 = 2;
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

pub(super) fn keep(link: &Link) {
    let mut ends = BTreeMap::new();
    while let Some(duties) = link.duties() {
        note_gaps(link, &duties, &mut ends);
        if let Some(archive) = link.archive.get().filter(|_| !link.is_failing(Job::Slices)) {
            let began = Instant::now();
            if link.note(Job::Bases, round(link, archive, &duties)).is_none() {
                thread::sleep(began.elapsed().min(Duration::from_secs(60)) + ROUND_MAX);
            }
        }
        thread::sleep(link.destination().tick.min(ROUND_MAX));
    }
}

/// No base can be derived across a gap, so pruning then takes those of two nodes that agree.
fn note_gaps(link: &Link, duties: &[Duty], ends: &mut BTreeMap<RangeId, Timestamp>) {
    let earlier = std::mem::take(ends);
    for (duty, archived) in duties.iter().filter_map(|duty| Some((duty, duty.archived.as_ref()?))) {
        ends.insert(duty.range, archived.end);
        if earlier.get(&duty.range).is_some_and(|&end| end < archived.start)
            && link
                .map()
                .range(duty.range)
                .is_some_and(|it| it.replicas().iter().take(2).any(|&node| node == link.me))
        {
            link.known.lock().ask_for(&duty.span, archived.start);
        }
    }
}

fn round(link: &Link, archive: &Archive, duties: &[Duty]) -> Result<(), ShippingError> {
    let (Some(Duty { now, .. }), began) = (duties.first(), Instant::now()) else { return Ok(()) };
    let moment =
        || Moment { time: *now + began.elapsed(), shipped_bytes: link.meters.get(Meter::ArchivedSliceBytes) };
    let forgotten = link.known.lock().forgotten();
    let learn = |part, reaches| link.known.lock().learn(forgotten, part, reaches, moment());
    let start_of = |duty: &Duty| duty.archived.clone().unwrap_or_default().start;

    let unasked = due(link, duties, moment()).into_iter().filter(|(_, is_asked)| !is_asked);
    let sought: Vec<_> = unasked.map(|(duty, _)| (duty.span.clone(), start_of(duty))).collect();
    if !sought.is_empty() {
        for part in archive.newest_parts(&sought)? {
            let (_, reaches) =
                sought.iter().find(|(span, _)| span.contains(part.cells.start.key())).expect("it was sought");
            learn(part, *reaches);
        }
    }
    for (duty, is_asked) in due(link, duties, moment()) {
        let is_still_ours =
            || link.duties().into_iter().flatten().any(|it| it.span == duty.span && (is_asked || it.ships));
        parts::write_base(link, archive, &duty.span, is_still_ours, |part| learn(part, Timestamp(0)))?;
    }
    Ok(())
}

/// Those that need a base by what the node knows, and whether it was asked for each.
///
/// An object has slices of all that its node ships, and stays for as long as any of those ranges needs it. So the slices of
/// all are weighed against the bases of all, or an idle range would keep those of the busy ones for ever.
fn due<'a>(link: &Link, duties: &'a [Duty], now: Moment) -> Vec<(&'a Duty, bool)> {
    let bytes_min = link.map.lock().settings().copy_bytes_per_second.saturating_mul(SLICE_SECONDS_MIN);
    let mut known = link.known.lock();
    let shipped = duties.iter().filter(|duty| duty.ships);
    let base_bytes: u64 = shipped.filter_map(|duty| known.base(duty)).map(|base| base.bytes).sum();
    let can_read = |duty: &&Duty| duty.archived.as_ref().is_some_and(|times| times.start <= duty.resolved);
    let need = |duty: &'a Duty| {
        if let Some(from) = known.owed(duty) {
            return (from <= duty.resolved).then_some((duty, true));
        }
        let is_outweighed = known.base(duty).is_none_or(|base| {
            let is_old = between(base.times.start, now.time) >= DAY;
            base.bytes_since(now) >= if is_old { base_bytes } else { base_bytes.max(bytes_min) }
        });
        (duty.ships && is_outweighed).then_some((duty, false))
    };
    duties.iter().filter(can_read).filter_map(need).collect()
}
