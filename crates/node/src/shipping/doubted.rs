//! Sets aside in the archive what the change log has of times in which a removed node may have deceived this one, and raises
//! the alarm while such slices, of any node, lie in a gap.

use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use tessera_archive::{Archive, Pruned};
use tessera_protocol::backup::Order;

use super::slices::{object_of, read_log};
use super::{Job, Link, ShippingError};

const WAKE_EVERY: Duration = Duration::from_secs(1);
/// While the archive has no doubted slices, the nodes look for them in turns of about so many ticks.
const TURN_TICKS: u32 = 10;
/// A look reads the heads of all later slices. Unless the doubted ones change, the next comes after so many times as long.
const REST_FACTOR: u32 = 10;
/// An object has as much of the log as this many chunks of a copy.
const OBJECT_CHUNKS: u64 = 16;

pub(super) fn keep(link: &Link) {
    let (mut listed, mut next_list_at, mut next_look_at) = (Vec::new(), Instant::now(), Instant::now());
    while link.line.lock().inbox.is_some() {
        thread::sleep(WAKE_EVERY);
        let Some(archive) = link.archive.get() else { continue };
        let has_stored = link.note(Job::Doubted, set_aside(link, archive)) == Some(true);
        let began = Instant::now();
        if !has_stored && began < next_list_at {
            continue;
        }
        let looked = archive.doubted_objects().and_then(|objects| {
            if objects != listed || !objects.is_empty() && began >= next_look_at {
                look(link, archive)?;
                (listed, next_look_at) = (objects, began + began.elapsed() * REST_FACTOR);
            }
            Ok(())
        });
        _ = looked.inspect_err(|error| tracing::debug!(%error, "the doubted slices cannot be looked at"));
        let turns = if listed.is_empty() { link.map.lock().members().count() as u32 } else { 1 };
        next_list_at = Instant::now() + link.destination().tick * TURN_TICKS * turns;
    }
}

/// Returns whether there was anything.
fn set_aside(link: &Link, archive: &Archive) -> Result<bool, ShippingError> {
    let (tick, bytes) = (link.destination().tick, link.chunk_bytes * OBJECT_CHUNKS);
    let (archived, left_to_others, mut has_stored) = Default::default();
    let order =
        Order { archive: link.since, tick, archived, left_to_others, bytes, stage: Default::default() };
    while link.line.lock().inbox.is_some()
        && let Some(shipment) =
            read_log(link, Some(archive), |log, fetch| log.doubted_slices(&order, archive.period(), fetch))?
    {
        if let Some(error) = shipment.failure {
            return Err(ShippingError::Log(error));
        }
        if shipment.slices.is_empty() {
            break;
        }
        archive.put(&mut object_of(link, archive, &shipment)?.doubted())?;
        link.with_log(|log| log.note_set_aside(link.since, &shipment));
        has_stored = true;
    }
    Ok(has_stored)
}

fn look(link: &Link, archive: &Archive) -> tessera_archive::Result<()> {
    let doubted = archive.doubted()?;
    let gap = doubted.gaps().into_iter().next();
    let was_raised = link.has_doubted_gap.swap(gap.is_some(), Relaxed);
    if let Some(gap) = gap.filter(|_| !was_raised) {
        tracing::error!(
            gap = %gap.region,
            "the archive has a gap, and only writes that may be false can fill it; see `tessera backup doubted`"
        );
    }
    doubted.delete_needless(&mut Pruned::default())
}
