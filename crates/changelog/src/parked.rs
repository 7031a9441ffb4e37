//! Bodies that wait in the archive, as they are, because a span has not been resolved for long.

use std::ops::Range;

use tessera_model::Timestamp;

/// Bodies are short, and a request for each would take longer than they took to be written.
const FETCHED_BYTES: u64 = 4 << 20;

/// Names the bodies of one segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Parked {
    /// Above all their timestamps.
    pub end: Timestamp,
    pub checksum: u64,
}

/// What was last fetched, for a reader that goes backwards.
#[derive(Default)]
pub struct Fetched {
    place: Option<(Parked, Range<u64>)>,
    bytes: Vec<u8>,
}

impl Fetched {
    pub fn read<E>(
        &mut self,
        name: Parked,
        wanted: &Range<u64>,
        fetch: impl FnOnce(Parked, Range<u64>) -> Result<Vec<u8>, E>,
    ) -> Result<&[u8], E> {
        let start = match &self.place {
            Some((ours, had)) if *ours == name && had.start <= wanted.start && wanted.end <= had.end => {
                had.start
            }
            _ => {
                let start = wanted.start.min(wanted.end.saturating_sub(FETCHED_BYTES));
                *self =
                    Self { bytes: fetch(name, start..wanted.end)?, place: Some((name, start..wanted.end)) };
                start
            }
        };
        Ok(self.bytes.get((wanted.start - start) as usize..(wanted.end - start) as usize).unwrap_or_default())
    }
}
