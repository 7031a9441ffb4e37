//! When bodies that cannot be read count as lost.
//!
//! A failed read proves little, and to give a segment up may leave a gap in the archive. So the same segment must fail for some time.
//! Meanwhile another holder can ship those writes.

use std::io;
use std::time::Duration;

use tessera_budget::Failure;

/// For a disk that reports errors.
const DISK_PATIENCE: Duration = Duration::from_secs(60);
/// For an archive that lacks a parked file, or gives other bytes.
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Doubt {
    segment: u64,
    /// The log has no clock, but a failed order is not repeated within a tick.
    lasted: Duration,
}

impl Doubt {
    /// Counts an order that could not read the segment, and returns whether that is lost.
    pub fn grow(&mut self, segment: u64, is_parked: bool, error: &io::Error, tick: Duration) -> bool {
        use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
        let patience = match (Failure::of(error), error.kind()) {
            (Failure::NoRoom | Failure::Limit(_), _) => return false,
            _ if is_parked => ARCHIVE_PATIENCE,
            // The disk has answered, and twice.
            (Failure::Damage, InvalidData | NotFound | UnexpectedEof) => Duration::ZERO,
            (Failure::Damage, _) => DISK_PATIENCE,
        };
        let lasted = if self.segment == segment { self.lasted } else { Duration::ZERO };
        *self = Self { segment, lasted: lasted + tick };
        lasted >= patience
    }
}
