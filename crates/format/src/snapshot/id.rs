//! What a snapshot's id says about it.
//!
//! ```text
//! the caller: 48 bits | its opening: 48 bits, of which the 17th is 0 | the sending: 32 bits, not all 0
//! ```
//!
//! A caller may send one opening to several nodes. Each makes a snapshot of its own, since only one node may choose an id's
//! time. Those are a *family*, which takes one place and is closed as a whole.
//!
//! A node of release 0.10.0 draws a UUID, in which that 17th bit is 1. Such an id names no caller, and is its own family.

use std::num::NonZeroU32;

use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

const UUID_VARIANT: u128 = 1 << 63;

/// It must never be used for another snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SnapshotId(pub u128);

impl SnapshotId {
    pub fn new(caller: &str, opening: &[u8], sending: NonZeroU32) -> Self {
        Self(tag(caller.as_bytes()) << 80 | tag(opening) << 32 & !UUID_VARIANT | u128::from(sending.get()))
    }

    /// The same number for all the snapshots of one caller.
    pub fn caller(self) -> Option<u128> {
        (!self.is_uuid()).then_some(self.0 >> 80)
    }

    pub fn is_of(self, caller: &str) -> bool {
        self.caller() == Some(tag(caller.as_bytes()))
    }

    /// The id that stands for the whole family.
    #[must_use]
    pub fn family(self) -> Self {
        if self.is_uuid() { self } else { Self(self.0 >> 32 << 32) }
    }

    /// Whether it is that snapshot, or stands for its family.
    pub fn covers(self, other: Self) -> bool {
        self == other || self == other.family()
    }

    fn is_uuid(self) -> bool {
        self.0 & UUID_VARIANT != 0
    }
}

/// 48 bits of a hash.
fn tag(bytes: &[u8]) -> u128 {
    digest(&SHA256, bytes).as_ref()[..6].iter().fold(0, |tag, &byte| tag << 8 | u128::from(byte))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_family_is_one_callers_one_opening() {
        let id = |caller, opening: u8, sending| {
            SnapshotId::new(caller, &[opening], NonZeroU32::new(sending).unwrap())
        };
        for opening in 0..100 {
            let (one, twin) = (id("shop", opening, 1), id("shop", opening, u32::MAX));
            assert!(one.is_of("shop") && !one.is_of("payroll"));
            assert!(one.family().covers(twin) && !one.covers(twin));
            assert!(!one.family().covers(id("payroll", opening, 1)));
            assert!(!one.family().covers(id("shop", opening + 1, 1)));
        }
    }

    #[test]
    fn the_uuids_of_the_last_release_name_no_caller_and_have_no_twins() {
        let [one, other] = [1, 2].map(|last| SnapshotId(0x019b_a9c0_1234_7abc_8def_0123_4567_8900 + last));
        assert_eq!((one.caller(), one.family().covers(one), one.family().covers(other)), (None, true, false));
    }
}
