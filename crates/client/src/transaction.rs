//! Building a transaction: guards, which must all hold, and operations, which then run in order.

use std::fmt;
use std::time::Instant;

use bytes::Bytes;
use prost::Message;
use tessera_api::limits::REQUEST_BYTES_MAX;
use tessera_api::pb;
use tessera_api::pb::guard::Test;
use tessera_api::pb::operation::Kind;
use uuid::{NoContext, Timestamp, Uuid};

use crate::{Error, Scan};

/// The name of a transaction that writes. However often it is sent, it runs at most once.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RequestId {
    /// The outcome is kept beside this key. Fastest if the transaction writes it.
    pub home_key: Bytes,
    pub uuid: Uuid,
}

impl RequestId {
    pub fn new(home_key: impl AsRef<[u8]>) -> Self {
        Self { home_key: copy(home_key), uuid: Uuid::new_v7(Timestamp::now(NoContext)) }
    }

    /// An id at home on its own [`row`](Self::row) of a ledger. The outcomes of a busy account then lie
    /// along its ledger and are split with it, whereas those of one home key can never be parted.
    pub fn in_ledger(prefix: impl AsRef<[u8]>) -> Self {
        let id = Self::new([]);
        Self { home_key: id.row(prefix).into(), ..id }
    }

    /// The prefix, and then the complement of the UUID in hex, so that the newest rows sort first.
    pub fn row(&self, prefix: impl AsRef<[u8]>) -> Vec<u8> {
        let complement = Uuid::from_u128(!self.uuid.as_u128());
        [prefix.as_ref(), complement.simple().encode_lower(&mut Uuid::encode_buffer()).as_bytes()].concat()
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} at {}", self.uuid, self.home_key.escape_ascii())
    }
}

impl From<&RequestId> for pb::RequestId {
    fn from(id: &RequestId) -> Self {
        Self { home_key: id.home_key.clone(), uuid: copy(id.uuid) }
    }
}

#[derive(Clone, Debug, Default)]
#[must_use = "a transaction does nothing until it is given to `Client::transact`"]
pub struct Transaction {
    pub(crate) id: Option<RequestId>,
    /// An earlier call may have sent it under this id.
    pub(crate) resumed: bool,
    pub(crate) guards: Vec<pb::Guard>,
    pub(crate) operations: Vec<pb::Operation>,
    pub(crate) deadline: Option<Instant>,
}

/// A transaction that is encoded once, however often it is sent.
pub(crate) struct Sealed {
    /// There is one if it will have an outcome.
    pub id: Option<RequestId>,
    /// The key whose replicas should coordinate.
    pub home: Bytes,
    pub body: Bytes,
}

impl Transaction {
    pub fn new() -> Self {
        Self::default()
    }

    /// Takes guards and operations in the form that they have in the contract.
    pub fn from_parts(guards: Vec<pb::Guard>, operations: Vec<pb::Operation>) -> Self {
        Self { guards, operations, ..Self::default() }
    }

    /// Without this it gets a fresh id, at home on the first key that it writes. Choose the id
    /// beforehand to be able to ask for the outcome after a crash. A transaction that only reads has
    /// no outcome, and is rejected if it has an id.
    ///
    /// An earlier call may have sent this id, so a call that gets no verdict is [`Error::Unknown`].
    pub fn id(self, id: RequestId) -> Self {
        Self { id: Some(id), resumed: true, ..self }
    }

    /// Like [`id`](Self::id), with the promise that nobody else sends this id, and that this is the first
    /// call to. A call that the cluster refuses is then [`Error::NotApplied`], and needs no further question.
    pub fn unsent_id(self, id: RequestId) -> Self {
        Self { id: Some(id), resumed: false, ..self }
    }

    /// Replaces the client's [timeout](crate::Options::timeout).
    pub fn deadline(self, deadline: Instant) -> Self {
        Self { deadline: Some(deadline), ..self }
    }

    pub fn if_exists(self, key: impl AsRef<[u8]>) -> Self {
        self.guard(key, Test::Exists(true))
    }

    pub fn if_absent(self, key: impl AsRef<[u8]>) -> Self {
        self.guard(key, Test::Exists(false))
    }

    pub fn if_equals(self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Self {
        self.guard(key, Test::Equals(copy(value)))
    }

    /// An absent key counts as 0.
    pub fn if_at_least(self, key: impl AsRef<[u8]>, bound: i64) -> Self {
        self.guard(key, Test::AtLeast(bound))
    }

    /// An absent key counts as 0.
    pub fn if_at_most(self, key: impl AsRef<[u8]>, bound: i64) -> Self {
        self.guard(key, Test::AtMost(bound))
    }

    /// The key still has the version that a read returned. An empty version means that it is absent.
    pub fn if_version(self, key: impl AsRef<[u8]>, version: impl AsRef<[u8]>) -> Self {
        self.guard(key, Test::Version(copy(version)))
    }

    pub fn get(self, key: impl AsRef<[u8]>) -> Self {
        self.operation(Kind::Get(pb::Get { key: copy(key) }))
    }

    pub fn scan(self, scan: Scan) -> Self {
        self.operation(Kind::Scan(scan.0))
    }

    pub fn put(self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Self {
        self.operation(Kind::Put(pb::Put { key: copy(key), value: copy(value) }))
    }

    pub fn delete(self, key: impl AsRef<[u8]>) -> Self {
        self.operation(Kind::Delete(pb::Delete { key: copy(key) }))
    }

    /// Adds to an integer, and returns the sum. An absent key counts as 0.
    pub fn add(self, key: impl AsRef<[u8]>, delta: i64) -> Self {
        self.operation(Kind::Add(pb::Add { key: copy(key), delta }))
    }

    pub fn append(self, key: impl AsRef<[u8]>, suffix: impl AsRef<[u8]>) -> Self {
        self.operation(Kind::Append(pb::Append { key: copy(key), suffix: copy(suffix) }))
    }

    pub(crate) fn guard(mut self, key: impl AsRef<[u8]>, test: Test) -> Self {
        self.guards.push(pb::Guard { key: copy(key), test: Some(test) });
        self
    }

    fn operation(mut self, kind: Kind) -> Self {
        self.operations.push(pb::Operation { kind: Some(kind) });
        self
    }

    pub(crate) fn seal(self) -> Result<Sealed, Error> {
        let mut keys = self.operations.iter().filter_map(|operation| operation.kind.as_ref()).map(key_of);
        let written = keys.clone().find_map(|(key, writes)| writes.then_some(key));
        let is_premise = |guard: &pb::Guard| matches!(guard.test, Some(Test::Premise(_)));
        if self.id.is_some() && written.is_none() && !self.guards.iter().any(is_premise) {
            return Err(Error::invalid("a transaction that only reads has no outcome, so give it no id"));
        }
        let id = self.id.or_else(|| written.map(RequestId::new));
        let home = (id.as_ref().map(|id| &id.home_key))
            .or_else(|| keys.next().map(|(key, _)| key))
            .or_else(|| self.guards.first().map(|guard| &guard.key))
            .cloned()
            .unwrap_or_default();
        let request = pb::TransactRequest {
            id: id.as_ref().map(Into::into),
            guards: self.guards,
            operations: self.operations,
        };
        let body = Bytes::from(request.encode_to_vec());
        if body.len() > REQUEST_BYTES_MAX {
            let (bytes, limit) = (body.len(), REQUEST_BYTES_MAX);
            return Err(Error::invalid(format!(
                "the request has {bytes} bytes, over the limit of {limit}; split it"
            )));
        }
        Ok(Sealed { id, home, body })
    }
}

/// Where an operation starts, and whether it writes.
fn key_of(kind: &Kind) -> (&Bytes, bool) {
    match kind {
        Kind::Scan(scan) if scan.reverse && !scan.end.is_empty() => (&scan.end, false),
        Kind::Scan(pb::Scan { start: key, .. }) | Kind::Get(pb::Get { key }) => (key, false),
        Kind::Put(pb::Put { key, .. })
        | Kind::Delete(pb::Delete { key })
        | Kind::Add(pb::Add { key, .. })
        | Kind::Append(pb::Append { key, .. }) => (key, true),
    }
}

pub(crate) fn copy(bytes: impl AsRef<[u8]>) -> Bytes {
    Bytes::copy_from_slice(bytes.as_ref())
}
