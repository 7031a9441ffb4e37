//! The archive, as far as a draft needs it.

use std::collections::BTreeSet;
use std::ops::Range;

use tessera_model::{Expiry, Key, RequestId, Row, Timestamp, Value, Version};
use tessera_protocol::backup::Regions;

/// What the draft reads.
pub trait Archived {
    type Error;

    /// Those of these keys that have a row in the cut at this time.
    fn rows(&self, keys: &BTreeSet<Key>, at: Timestamp) -> Result<Vec<(Key, Row)>, Self::Error>;

    /// Those of these ids that have an outcome there.
    fn recorded(&self, ids: &BTreeSet<RequestId>, at: Timestamp) -> Result<Vec<RequestId>, Self::Error>;

    /// Whatever the slices have of the transactions of these times, in the order of their versions.
    fn each_transaction(
        &self,
        times: Range<Timestamp>,
        take: impl FnMut(Transaction),
    ) -> Result<(), Self::Error>;
}

#[derive(Default)]
pub struct Transaction {
    pub version: Version,
    pub outcome: Option<(RequestId, Value)>,
    pub writes: Vec<(Key, Option<Value>, Expiry)>,
}

/// An archive without the slices that follow a gap in the lost keys.
pub(crate) struct Beside<'a, A> {
    pub archive: &'a A,
    pub lost: Regions,
}

impl<A: Archived> Archived for Beside<'_, A> {
    type Error = A::Error;

    fn rows(&self, keys: &BTreeSet<Key>, at: Timestamp) -> Result<Vec<(Key, Row)>, A::Error> {
        self.archive.rows(keys, at)
    }

    fn recorded(&self, ids: &BTreeSet<RequestId>, at: Timestamp) -> Result<Vec<RequestId>, A::Error> {
        self.archive.recorded(ids, at)
    }

    fn each_transaction(
        &self,
        times: Range<Timestamp>,
        mut take: impl FnMut(Transaction),
    ) -> Result<(), A::Error> {
        self.archive.each_transaction(times, |mut transaction| {
            let at = transaction.version.at;
            transaction.writes.retain(|(key, ..)| !self.lost.contains(key, at));
            transaction.outcome.take_if(|(id, _)| self.lost.contains(&id.home, at));
            take(transaction)
        })
    }
}
