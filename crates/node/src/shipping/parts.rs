//! Reads a span's rows through the protocol, and stores them as the parts of a base.

use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use tessera_archive::{Archive, FoundPart, PartEnd, Sealed, cells_of};
use tessera_model::{Cell, Span, Version};
use tessera_protocol::backup::{BaseChunk, BaseRead};

use super::slices::NEVER_RESUMED;
use super::{Job, Link, Question, ShippingError};
use crate::Meter;
use crate::inbox::Command;

/// A part is built in memory, and has about as much as this many chunks.
const PART_CHUNKS: u64 = 64;
/// Bases get this part of the rate for copies, which are more urgent.
const COPY_RATE_PARTS: u64 = 4;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

/// Gives up without an error if the node can no longer read the span, or need not. The parts that it has stored stand alone.
pub(super) fn write_base(
    link: &Link,
    archive: &Archive,
    span: &Span,
    is_wanted: impl Fn() -> bool,
    stored: impl Fn(FoundPart),
) -> Result<(), ShippingError> {
    let mut due = Instant::now();
    let mut read = |cursor: &Cell| {
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let began = Instant::now();
        let read = BaseRead { span: span.clone(), cursor: Some(cursor.clone()) };
        let chunk =
            is_wanted().then(|| link.ask(|sender| Command::Backup(Question::Rows(read, sender))))???;
        due = began + time_for(link, &chunk);
        Some(chunk)
    };
    for mut left in cells_of(span) {
        while !left.is_empty() {
            let Some(part) = write_part(link, archive, &left, &mut read, &is_wanted)? else { return Ok(()) };
            left.start = part.cells.end.clone();
            stored(part);
        }
    }
    tracing::info!(range = %link.map().range_of(&span.start).id, "wrote a base to the archive");
    Ok(())
}

/// Covers the first of these cells, or all.
fn write_part(
    link: &Link,
    archive: &Archive,
    cells: &Range<Cell>,
    read: &mut impl FnMut(&Cell) -> Option<BaseChunk>,
    is_wanted: impl Fn() -> bool,
) -> Result<Option<FoundPart>, ShippingError> {
    let Some(mut chunk) = read(&cells.start) else { return Ok(None) };
    let BaseChunk { from, mut to, mut horizon, .. } = chunk;
    let mut part = archive.writing(link.format()).part_writer(link.origin(), cells.start.clone(), from);
    let end = loop {
        chunk.rows.into_iter().try_for_each(|(cell, row)| part.push(cell, &row))?;
        let end = chunk.cursor.unwrap_or_else(|| cells.end.clone()).min(cells.end.clone());
        if end == cells.end || part.bytes() >= link.chunk_bytes * PART_CHUNKS {
            break end;
        }
        // Rows that have come with a copy meanwhile may be resolved less far than the part says.
        let Some(next) = read(&end).filter(|next| next.from >= from) else { return Ok(None) };
        (to, horizon, chunk) = (to.max(next.to), horizon.max(next.horizon), next);
    };
    let mut object = part.finish(PartEnd { cell: end.clone(), to, resumed: NEVER_RESUMED, horizon })?;
    if !insist_on_storing(link, archive, &mut object, is_wanted)? {
        return Ok(None);
    }
    link.meters.add(Meter::ArchivedBaseBytes, object.bytes());
    Ok(Some(FoundPart {
        cells: cells.start.clone()..end,
        times: from..to,
        writer: link.me,
        bytes: object.bytes(),
    }))
}

/// Waits out an outage, since the next try at the base would begin at its first row. Returns false once it is no longer wanted.
fn insist_on_storing(
    link: &Link,
    archive: &Archive,
    part: &mut Sealed,
    is_wanted: impl Fn() -> bool,
) -> Result<bool, ShippingError> {
    loop {
        match archive.put(part) {
            Err(error) if !error.is_of_access() => return Err(error.into()),
            stored => {
                if link.note(Job::Bases, stored.map_err(Into::into)).is_some() {
                    return Ok(true);
                }
            }
        }
        thread::sleep(PAUSE_AFTER_FAILURE);
        if !is_wanted() {
            return Ok(false);
        }
    }
}

fn time_for(link: &Link, chunk: &BaseChunk) -> Duration {
    let rate = link.map.lock().settings().copy_bytes_per_second.div_ceil(COPY_RATE_PARTS).max(1);
    let bytes: usize =
        chunk.rows.iter().map(|(cell, row)| cell.key().len() + row.value.len() + Version::BYTES).sum();
    Duration::from_secs_f64(bytes as f64 / rate as f64)
}
