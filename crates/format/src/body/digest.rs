//! What tells a resend from another transaction under the same id.
//!
//! A caller may choose both transactions, and is paid for the second if their digests are equal. So this is all of
//! SHA-256: two bodies that agree in 128 bits of it can be found with 2^64 tries.

use std::fmt;

use ring::digest::{Context, SHA256};
use serde::{Deserialize, Serialize};

use super::{Action, KeyedStep, step};

/// It is stored, so it must not change, and it goes by what the steps are and not by how they are encoded.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub(super) [u8; 32]);

impl Digest {
    /// Transactions with premises are tries of one another, however they differ.
    const ANY_TRY: Self = Self([0; 32]);

    pub fn bytes(&self) -> &[u8; 32] {
        &self.0
    }

    pub(super) fn of<'a>(steps: impl Iterator<Item = KeyedStep<'a>>) -> Self {
        use Action::*;
        let mut hash = Context::new(&SHA256);
        for KeyedStep { key, action, .. } in steps {
            let (first, second, number): (&[u8], &[u8], _) = match action {
                Premise(_) => return Self::ANY_TRY,
                Get | Delete => (key, &[], 0),
                Before(unix_ms) | StampedBefore(unix_ms) => (&[], &[], unix_ms.cast_signed()),
                Exists(exists) => (key, &[], exists.into()),
                AtLeast(number) | AtMost(number) | Add(number) | QuietAdd(number) => (key, &[], number),
                Equals(bytes) | Version(bytes) | Put(bytes) | Append(bytes) => (key, bytes, 0),
                TimedPut(bytes, lifetime) => (key, bytes, lifetime.to_number().cast_signed()),
                Scan { start, end, limit, reverse } => {
                    (start, end, i64::from(limit) << 1 | i64::from(reverse))
                }
            };
            // A resend may differ in whether it wants the sum.
            let kind = step::kind(if let QuietAdd(delta) = action { Add(delta) } else { action });
            // With the lengths, no two lists of steps give the same bytes.
            let mut head = [kind; 17];
            head[1..9].copy_from_slice(&number.to_le_bytes());
            head[9..13].copy_from_slice(&(first.len() as u32).to_le_bytes());
            head[13..].copy_from_slice(&(second.len() as u32).to_le_bytes());
            [&head, first, second].into_iter().for_each(|bytes| hash.update(bytes));
        }
        Self(hash.finish().as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}
