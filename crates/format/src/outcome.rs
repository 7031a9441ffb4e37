//! The value of an outcome row (R8).
//!
//! The store keeps no version beside such a row. So from cluster version 8 on, that of a committed transaction ends in one.
//! From version 10 on the number of keys that it wrote follows, so that a transaction shows if a lost range took some of them along.

use serde::{Deserialize, Serialize};
use tessera_model::{AttemptId, IncarnationId, NodeId, Row, Timestamp, Version};

use crate::attempt::{Bar, Recorded};
use crate::body::{Digest, Intent};

pub const BYTES_MAX: usize = 80;

#[derive(Serialize, Deserialize)]
pub struct OutcomeRow {
    /// `None` if the id was closed before any transaction used it.
    pub digest: Option<Digest>,
    pub outcome: Recorded,
}

/// A [`Version`] in fewer bytes.
#[derive(Serialize, Deserialize)]
struct Suffix {
    at: Timestamp,
    /// How much earlier the attempt's own time is. Nothing, on the fast path.
    lag: u64,
    coordinator: NodeId,
    incarnation: IncarnationId,
}

impl OutcomeRow {
    /// The number of keys is kept only behind a version.
    pub fn encode<'a>(
        &self,
        version: Option<Version>,
        keys_written: Option<u16>,
        buffer: &'a mut [u8; BYTES_MAX],
    ) -> &'a [u8] {
        // The digest's bytes are those of postcard, which would take them one by one.
        let mut length = 1;
        buffer[0] = self.digest.is_some().into();
        if let Some(digest) = self.digest.as_ref().map(Digest::bytes) {
            buffer[1..][..digest.len()].copy_from_slice(digest);
            length += digest.len();
        }
        let rest = match version {
            Some(Version { at, attempt: AttemptId { time, coordinator, incarnation } }) => {
                let suffix = Suffix { at, lag: at.0.wrapping_sub(time.0), coordinator, incarnation };
                match keys_written {
                    Some(count) => postcard::to_slice(&(self.outcome, suffix, count), &mut buffer[length..]),
                    None => postcard::to_slice(&(self.outcome, suffix), &mut buffer[length..]),
                }
            }
            None => postcard::to_slice(&self.outcome, &mut buffer[length..]),
        };
        length += rest.expect("an outcome row is short").len();
        &buffer[..length]
    }
}

/// Whether the value is one that a node may write to an outcome's cell. Loading any other ends the process.
pub fn is_outcome_row(value: &[u8]) -> bool {
    postcard::from_bytes::<OutcomeRow>(value).is_ok()
}

/// `None` if the value is no outcome row.
pub fn verdict_of(value: &[u8]) -> Option<tessera_model::Verdict> {
    postcard::from_bytes(value).ok().map(|row: OutcomeRow| row.outcome.verdict)
}

/// Whether an outcome row stands in the way of an intent.
#[inline]
pub fn bar(intent: Intent, row: Option<&Row>) -> Option<Bar> {
    let row: OutcomeRow = postcard::from_bytes(&row?.value).expect("an outcome row holds an outcome");
    Some(match (intent, row.digest) {
        (Intent::Run(ours) | Intent::Recall(Some(ours)), Some(theirs)) if ours != theirs => Bar::Reused,
        _ => Bar::Recorded(row.outcome),
    })
}

/// The version of the transaction that left this outcome row, if the row has it.
pub fn recorded_version(value: &[u8]) -> Option<Version> {
    let (OutcomeRow { .. }, Suffix { at, lag, coordinator, incarnation }) =
        postcard::from_bytes(value).ok()?;
    Some(Version {
        at,
        attempt: AttemptId { time: Timestamp(at.0.wrapping_sub(lag)), coordinator, incarnation },
    })
}

/// How many keys the transaction that left this outcome row has written, if it committed and the row says so.
pub fn keys_written(value: &[u8]) -> Option<u16> {
    postcard::from_bytes(value).ok().map(|(_, _, count): (OutcomeRow, Suffix, u16)| count)
}

#[cfg(test)]
mod tests {
    use tessera_model::{Epoch, Value, Verdict};

    use super::*;

    fn row(epoch: u64, version: Option<Version>, keys: Option<u16>) -> Row {
        let digest = Some(postcard::from_bytes(&[7; 32]).unwrap());
        let row =
            OutcomeRow { digest, outcome: Recorded { verdict: Verdict::Committed, epoch: Epoch(epoch) } };
        Row::new(Value::new(row.encode(version, keys, &mut [0; BYTES_MAX])), Version::default())
    }

    #[test]
    fn a_version_follows_the_bytes_of_version_7() {
        let attempt =
            AttemptId { time: Timestamp(255), coordinator: NodeId(4), incarnation: IncarnationId(5) };
        let version = Some(Version { at: Timestamp(258), attempt });
        let (old, new) = (row(9, None, None), row(9, version, None));
        assert_eq!(*old.value, [&[1][..], &[7; 32], &[0, 9]].concat());
        assert_eq!(*new.value, [&*old.value, &[8, 0, 0, 0, 0, 0, 0, 1, 2, 3, 4, 5]].concat());
        assert_eq!([&old, &new].map(|row| recorded_version(&row.value)), [None, version]);
        assert_eq!(bar(Intent::Peek, Some(&old)), bar(Intent::Peek, Some(&new)));

        let counted = row(9, version, Some(2));
        assert_eq!(*counted.value, [&*new.value, &[2]].concat());
        assert_eq!([&old, &new, &counted].map(|row| keys_written(&row.value)), [None, None, Some(2)]);
        assert_eq!(recorded_version(&counted.value), version);
    }

    #[test]
    fn the_longest_row_fits() {
        let attempt = AttemptId {
            time: Timestamp(0),
            coordinator: NodeId(u32::MAX),
            incarnation: IncarnationId(u32::MAX),
        };
        let version = Some(Version { at: Timestamp::MAX, attempt });
        assert_eq!(recorded_version(&row(u64::MAX, version, Some(u16::MAX)).value), version);
    }
}
