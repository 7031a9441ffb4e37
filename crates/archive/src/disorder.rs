//! The nodes ship side by side, so the slices on both sides of a move may come a moment apart, and in either order.

use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use tessera_model::Timestamp;

use crate::{Gap, GapKind, Result};

const DISORDER_MAX: Duration = Duration::from_secs(5);
const LOOKS_APART: Duration = Duration::from_millis(500);

/// Looks again for some seconds, while it finds a hole among the newest slices.
pub(crate) fn despite_disorder<T>(
    mut look: impl FnMut() -> Result<T>,
    gaps_in: impl Fn(&T) -> &[Gap],
) -> Result<T> {
    let mut waits_since = None;
    loop {
        let found = look()?;
        if !gaps_in(&found).iter().any(is_fresh_hole)
            || waits_since.get_or_insert_with(Instant::now).elapsed() >= DISORDER_MAX
        {
            return Ok(found);
        }
        thread::sleep(LOOKS_APART);
    }
}

fn is_fresh_hole(gap: &Gap) -> bool {
    let now = Timestamp(0) + UNIX_EPOCH.elapsed().unwrap_or_default();
    gap.kind == GapKind::NoSlices && (now - DISORDER_MAX..Timestamp::MAX).contains(&gap.region.times.end)
}
