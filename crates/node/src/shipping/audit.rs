//! Asks the archive, from time to time, whether it can restore what this node believes that it can.
//!
//! Objects can go after they were stored, as by a bucket's rule of expiry. The audit finds that out as a restore would,
//! and has new bases written. It reports a failure until the archive can restore the present again.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use tessera_archive::{Archive, Error};
use tessera_model::{Span, Timestamp};

use super::{Job, Link, ShippingError, owed};

/// An audit reads the heads of all nodes' objects, so the nodes take turns of about so many ticks.
const TURN_TICKS: u32 = 10;
/// It rests for at least as long as it took, and for so many times its cost.
const REST_FACTOR: u32 = 50;
/// A request that has hung, or a wait for a core, says nothing of its cost. So no more than this counts for each byte that it read.
const COST_OF_A_BYTE_MAX: Duration = Duration::from_micros(4);
const WAKE_EVERY: Duration = Duration::from_secs(1);

pub(super) fn keep(link: &Link) {
    let (mut ended, mut least_rest, mut asked) = (Instant::now(), Duration::ZERO, Vec::new());
    while link.line.lock().inbox.is_some() {
        thread::sleep(WAKE_EVERY);
        let Some(archive) = link.archive.get() else { continue };
        let turns = if link.is_failing(Job::Audit) { 1 } else { link.map.lock().members().count() as u32 };
        let rest = (link.destination().tick * TURN_TICKS * turns).max(least_rest);
        // While the archive is away, that failure says all.
        let is_due =
            if link.is_failing(Job::Slices) { has_mended_label(archive) } else { ended.elapsed() >= rest };
        if is_due {
            let (began, read_before) = (Instant::now(), archive.read_bytes());
            let result = audit(link, archive, &mut asked);
            owed::learn_debts(link);
            let took = began.elapsed();
            let cost = took.min(COST_OF_A_BYTE_MAX.mul_f64((archive.read_bytes() - read_before) as f64));
            // One that could not reach the archive has spent its time on retries, and its alarm stands until the next.
            let was_cut_off = matches!(result, Err(Error::Unreachable { .. }));
            least_rest = if was_cut_off { took } else { took.max(cost * REST_FACTOR) };
            link.note(Job::Audit, result.map_err(ShippingError::Unrestorable));
            ended = Instant::now();
        }
    }
}

fn has_mended_label(archive: &Archive) -> bool {
    let has_mended = archive.mend_label().unwrap_or(false);
    if has_mended {
        tracing::error!("the bucket had lost its label ARCHIVE; see that no rule makes its objects expire");
    }
    has_mended
}

/// `asked` are the spans whose bases it has asked for, since all that it had asked for before were written.
fn audit(link: &Link, archive: &Archive, asked: &mut Vec<Span>) -> Result<(), Error> {
    let (mut claims, mut is_mending) = (BTreeMap::<Timestamp, Vec<Span>>::new(), false);
    for duty in link.duties().into_iter().flatten().filter(|duty| duty.ships) {
        let mut known = link.known.lock();
        is_mending |= known.owed(&duty).is_some();
        let both = known.base(&duty).zip(duty.archived);
        if let Some((_, archived)) = both.filter(|(base, archived)| base.times.end <= archived.end) {
            claims.entry(archived.end).or_default().push(duty.span);
        }
    }
    if !is_mending {
        asked.clear();
    }
    let result = claims.iter().try_for_each(|(&at, spans)| archive.confirm(spans, at));
    if let Err(Error::Gap(gap)) = &result {
        if asked.is_empty() {
            tracing::error!(%gap, "the archive has lost objects, so this node writes new bases");
        }
        // An object has slices of all that its node ships, so the first gap is seldom the only one.
        for (at, mut spans) in claims {
            spans.retain(|span| !asked.contains(span));
            spans.iter().for_each(|span| link.known.lock().ask_for(span, at));
            asked.append(&mut spans);
        }
    }
    result
}
