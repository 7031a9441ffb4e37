//! The rows that a chunk leaves out, since its copy's tail has them.

use tessera_model::Timestamp;

use crate::outcome::recorded_version;

/// Those that were written after some time, up to so many bytes of them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Omission {
    pub after: Timestamp,
    pub bytes: usize,
}

impl Omission {
    /// Whether a row of this size, which was written at this time, is left out.
    pub fn takes(&mut self, at: Timestamp, bytes: usize) -> bool {
        let is_taken = self.bytes > 0 && self.after < at;
        if is_taken {
            self.bytes = self.bytes.saturating_sub(bytes);
        }
        is_taken
    }

    /// The same for an outcome, which says when it was written only if it has committed.
    pub fn takes_outcome(&mut self, value: &[u8], bytes: usize) -> bool {
        recorded_version(value).is_some_and(|version| self.takes(version.at, bytes))
    }
}
