//! When frames that cannot be read count as lost.
//!
//! A failed read proves little, and nor does one that gives wrong bytes. To give a segment up may leave a gap in the archive.
//! So it must fail in the same way for some time. Meanwhile another holder can ship those writes.

use std::io;
use std::io::ErrorKind::{InvalidData, NotFound, PermissionDenied, UnexpectedEof};
use std::time::Duration;

use tessera_budget::Failure;
use tessera_protocol::Timing;

use crate::Files;

/// For a disk that gives other bytes, or none.
const DAMAGE_PATIENCE: Duration = Duration::from_secs(30);
/// For a disk that reports errors.
const DISK_PATIENCE: Duration = Duration::from_secs(60);
/// For an archive that lacks a parked file, or gives other bytes.
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(300);
/// A start has less patience, since its node does not serve meanwhile.
const START_PAUSE: Duration = Duration::from_millis(100);
const START_PAUSES: u32 = 100;

#[derive(Default)]
pub struct Doubt {
    /// The segment, and how it fails.
    failure: (u64, String),
    /// The log has no clock, but a failed order is repeated only after a tick, and the time of a fence.
    lasted: Duration,
}

impl Doubt {
    /// Counts an order that could not read the segment, and returns whether that is lost.
    pub fn grow(&mut self, segment: u64, is_parked: bool, error: &io::Error, tick: Duration) -> bool {
        let patience = match (Failure::of(error), error.kind()) {
            (Failure::NoRoom | Failure::Limit(_), _) => return false,
            _ if is_parked => ARCHIVE_PATIENCE,
            (Failure::Damage, InvalidData | NotFound | UnexpectedEof) => DAMAGE_PATIENCE,
            (Failure::Damage, _) => DISK_PATIENCE,
        };
        // Parked files go together, as by a rule of expiry, and must not each be waited for.
        let failure = if is_parked { Default::default() } else { (segment, error.to_string()) };
        let lasted = if self.failure == failure { self.lasted } else { Duration::ZERO };
        *self = Self { failure, lasted: lasted + tick.max(Timing::default().fence) };
        lasted >= patience
    }
}

/// The same for the reads of one start. It waits only for the first damage.
#[derive(Default)]
pub struct StartDoubt {
    has_found_damage: bool,
}

impl StartDoubt {
    /// `None` if what it reads is damaged, or ends too soon, as after a power cut. The start fails for any other cause.
    pub fn insist<T>(
        &mut self,
        files: &impl Files,
        mut read: impl FnMut() -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        let (mut first, mut is_steady) = (None, true);
        for _ in 0..=START_PAUSES {
            let error = match read() {
                Err(error) if Failure::of(&error) == Failure::Damage && error.kind() != PermissionDenied => {
                    error
                }
                read => return read.map(Some),
            };
            let Some(first) = &first else {
                first = Some(error.to_string());
                continue;
            };
            is_steady &= *first == error.to_string();
            if is_steady && (self.has_found_damage || error.kind() == UnexpectedEof) {
                return Ok(None);
            }
            files.wait(START_PAUSE);
        }
        self.has_found_damage = true;
        if is_steady {
            Ok(None)
        } else {
            Err(io::Error::other("each read of the change log gives other bytes"))
        }
    }
}
