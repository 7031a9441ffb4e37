//! Moves the oldest files of a long change log to the archive, and deletes them there once they are shipped.
//!
//! It has a thread of its own, since one order may take longer than the log needs to fill its budget.

use std::thread;
use std::time::{Duration, Instant};

use tessera_archive::Archive;
use tessera_store::{Changelog, Parked};

use super::Link;

const PAUSE: Duration = Duration::from_millis(50);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// A look that finds nothing holds the log's lock, so the thread then rests this many times as long.
const REST_RATIO: u32 = 10;

pub(super) fn keep_short(link: &Link) {
    let mut unparked = vec![];
    while link.line.lock().inbox.is_some() {
        let pause = link.archive.get().map_or(Ok(PAUSE), |archive| step(link, archive, &mut unparked));
        thread::sleep(pause.unwrap_or_else(|error| {
            tracing::debug!(%error, "the change log's files stay where they are");
            PAUSE_AFTER_FAILURE
        }));
    }
}

/// Returns how long to pause. What a restart leaves of `unparked` is pruned.
fn step(link: &Link, archive: &Archive, unparked: &mut Vec<Parked>) -> tessera_archive::Result<Duration> {
    let began = Instant::now();
    if let Some((name, bytes)) = link.with_log(Changelog::next_to_park).flatten() {
        archive.park((name.end, name.checksum), &bytes)?;
        let has_left_the_disk = link.with_log(|log| log.note_parked(name).is_ok()) == Some(true);
        return Ok(if has_left_the_disk { Duration::ZERO } else { PAUSE_AFTER_FAILURE });
    }
    let pause = (began.elapsed() * REST_RATIO).clamp(PAUSE, PAUSE_AFTER_FAILURE);
    unparked.extend(link.with_log(Changelog::take_unparked).into_iter().flatten());
    if !unparked.is_empty() {
        archive.unpark(unparked.iter().map(|name| (name.end, name.checksum)))?;
        unparked.clear();
    }
    Ok(pause)
}
