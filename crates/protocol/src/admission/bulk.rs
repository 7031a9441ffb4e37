//! A smaller room for large requests at their coordinator.

use crate::Limits;

/// A request that takes more is *large*.
const SMALL_BYTES_MAX: usize = 4 << 10;
/// Its bytes are also in a letter to each holder, and in another whenever that is late.
const LARGE_ROOM_BYTES: usize = 20 << 20;

impl Limits {
    /// What the requests that a node coordinates may take, if one of this size is to join them.
    pub(super) fn request_room(&self, bytes: usize) -> usize {
        if bytes > SMALL_BYTES_MAX { self.request_bytes.min(LARGE_ROOM_BYTES) } else { self.request_bytes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_requests_have_a_smaller_room_than_payments() {
        assert_eq!([500, 1 << 20].map(|bytes| Limits::default().request_room(bytes) >> 20), [128, 20]);
    }
}
