//! Turns one replica's log into the writes that every replica agrees on.
//!
//! Adds to one cell pass each other, so the sum that a replica logs with an add depends on its own order. Nothing passes
//! any other write, so a cell has *runs* of adds. The last sum that was logged in a run has all the run's adds so far.
//! An add's value in the order of versions is that sum, less the deltas with higher versions.

use tessera_model::Value;

use crate::{Error, Region, Result, Write};

/// A line of a replica's log.
#[derive(Clone, Debug)]
pub struct Logged {
    /// It has its transaction's version, which may be below the row's. An add's value is the replica's own sum.
    pub write: Write,
    /// What was added, if this is an add that others may pass.
    pub delta: Option<i64>,
}

/// The slice of a region, from a log in the order in which it was written.
///
/// The log may lack its oldest lines if those are below the region, and may have lines twice. It must run to its
/// present end, beyond the region, and that end must not be in the middle of a replay. The span's lines are held in memory.
pub fn absolute_writes(log: impl IntoIterator<Item = Logged>, region: &Region) -> Result<Vec<Write>> {
    let wrong = || Error::Invalid("a log's sums and deltas must add up to integers of 64 bits");
    let lines = log.into_iter().filter(|line| region.span.contains(line.write.cell.key()));
    let mut lines: Vec<_> = lines.enumerate().collect();
    // Of a line that was logged twice, the later one stays.
    lines.sort_unstable_by(|(i, a), (j, b)| {
        (&a.write.cell, a.write.version, j).cmp(&(&b.write.cell, b.write.version, i))
    });
    lines.dedup_by(|(_, a), (_, b)| a.write.version == b.write.version && a.write.cell == b.write.cell);
    for run in
        lines.chunk_by_mut(|(_, a), (_, b)| a.delta.and(b.delta).is_some() && a.write.cell == b.write.cell)
    {
        let adds = run.iter().filter(|(_, line)| line.delta.is_some());
        let Some((_, last)) = adds.max_by_key(|(place, _)| place) else { continue };
        let mut sum = i128::from(last.write.value.as_ref().and_then(Value::integer).ok_or_else(wrong)?);
        for (_, line) in
            run.iter_mut().rev().take_while(|(_, line)| line.write.version.at >= region.times.start)
        {
            line.write.value = Some(i64::try_from(sum).map_err(|_| wrong())?.into());
            sum -= i128::from(line.delta.unwrap_or_default());
        }
    }
    let writes = lines.into_iter().map(|(_, line)| line.write);
    let mut writes: Vec<_> = writes.filter(|write| region.times.contains(&write.version.at)).collect();
    writes.sort_by_key(|write| write.version);
    Ok(writes)
}
