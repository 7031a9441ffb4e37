//! A request whose keys and values still lie where they were read, such as in a client's message.

use std::fmt;

use crate::{Key, Lifetime, Operation, Request, RequestId, Scan, Span, Test, Uuid, Value};

/// A [`Request`] that owns none of its bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RequestView<'a> {
    /// The guards come first.
    Transact(Option<IdView<'a>>, Vec<KeyedStep<'a>>),
    Close(IdView<'a>),
    Peek(IdView<'a>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdView<'a> {
    pub home: &'a [u8],
    pub uuid: Uuid,
}

/// A step that names its key. That of a scan or a deadline is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyedStep<'a> {
    /// Among the guards, or among the operations, of the whole request.
    pub index: u16,
    pub key: &'a [u8],
    pub action: Action<'a>,
}

impl<'a> RequestView<'a> {
    #[inline]
    pub fn id(&self) -> Option<IdView<'a>> {
        match *self {
            Self::Transact(id, _) => id,
            Self::Close(id) | Self::Peek(id) => Some(id),
        }
    }

    #[inline]
    pub fn steps(&self) -> &[KeyedStep<'a>] {
        if let Self::Transact(_, steps) = self { steps } else { &[] }
    }

    /// Whether it is a transaction that writes a key, or at least its outcome.
    pub fn writes(&self) -> bool {
        matches!(self, Self::Transact(Some(_), _)) || self.steps().iter().any(|step| step.action.writes())
    }
}

impl Request {
    pub fn view(&self) -> RequestView<'_> {
        let transaction = match self {
            Self::Transact(transaction) => transaction,
            Self::Close(id) => return RequestView::Close(id.view()),
            Self::Peek(id) => return RequestView::Peek(id.view()),
        };
        let guards = (0..).zip(&transaction.guards);
        let guards =
            guards.map(|(index, guard)| KeyedStep { index, key: &guard.key, action: (&guard.test).into() });
        let operations = (0..).zip(&transaction.operations).map(|(index, operation)| KeyedStep {
            index,
            key: operation.key().map_or(&[], |key| key),
            action: operation.into(),
        });
        RequestView::Transact(
            transaction.id.as_ref().map(RequestId::view),
            guards.chain(operations).collect(),
        )
    }
}

impl RequestId {
    fn view(&self) -> IdView<'_> {
        IdView { home: &self.home, uuid: self.uuid }
    }
}

/// A [`Test`] or an [`Operation`], without its key.
#[derive(Clone, Copy, PartialEq, Eq, strum::IntoStaticStr, strum::VariantNames)]
pub enum Action<'a> {
    Exists(bool),
    Equals(&'a [u8]),
    AtLeast(i64),
    AtMost(i64),
    Version(&'a [u8]),
    Premise(&'a [u8]),
    Before(u64),
    StampedBefore(u64),

    Get,
    Scan { start: &'a [u8], end: &'a [u8], limit: u32, reverse: bool },
    Put(&'a [u8]),
    Delete,
    Add(i64),
    Append(&'a [u8]),
    QuietAdd(i64),
    TimedPut(&'a [u8], Lifetime),
}

impl<'a> Action<'a> {
    #[inline]
    pub fn is_guard(self) -> bool {
        use Action::*;
        match self {
            Exists(_) | Equals(_) | AtLeast(_) | AtMost(_) | Version(_) | Premise(_) => true,
            Before(_) | StampedBefore(_) => true,
            Get | Scan { .. } | Put(_) | Delete | Add(_) | Append(_) | QuietAdd(_) | TimedPut(..) => false,
        }
    }

    #[inline]
    pub fn has_cell(self) -> bool {
        !matches!(self, Self::Before(_) | Self::StampedBefore(_) | Self::Scan { .. })
    }

    /// Whether what its keys held before matters.
    #[inline]
    pub fn reads(self) -> bool {
        !matches!(self, Self::Put(_) | Self::TimedPut(..) | Self::Delete)
    }

    #[inline]
    pub fn writes(self) -> bool {
        use Action::*;
        matches!(self, Put(_) | TimedPut(..) | Delete | Add(_) | Append(_) | QuietAdd(_))
    }

    pub fn scan(self) -> Option<Scan> {
        let Self::Scan { start, end, limit, reverse } = self else { return None };
        Some(Scan { span: Span { start: Key::new(start), end: Key::new(end) }, limit, reverse })
    }
}

impl<'a> From<&'a Test> for Action<'a> {
    fn from(test: &'a Test) -> Self {
        match test {
            Test::Exists(exists) => Self::Exists(*exists),
            Test::Equals(value) => Self::Equals(value),
            Test::AtLeast(least) => Self::AtLeast(*least),
            Test::AtMost(most) => Self::AtMost(*most),
            Test::Version(version) => Self::Version(version),
            Test::Premise(version) => Self::Premise(version),
            Test::Before(unix_ms) => Self::Before(*unix_ms),
            Test::StampedBefore(unix_ms) => Self::StampedBefore(*unix_ms),
        }
    }
}

impl<'a> From<&'a Operation> for Action<'a> {
    fn from(operation: &'a Operation) -> Self {
        match operation {
            Operation::Get(_) => Self::Get,
            Operation::Scan(scan) => scan.into(),
            Operation::Put(_, value) => Self::Put(value),
            Operation::TimedPut(_, value, lifetime) => Self::TimedPut(value, *lifetime),
            Operation::Delete(_) => Self::Delete,
            Operation::Add(_, delta) => Self::Add(*delta),
            Operation::Append(_, suffix) => Self::Append(suffix),
            Operation::QuietAdd(_, delta) => Self::QuietAdd(*delta),
        }
    }
}

impl<'a> From<&'a Scan> for Action<'a> {
    fn from(Scan { span, limit, reverse }: &'a Scan) -> Self {
        Self::Scan { start: &span.start, end: &span.end, limit: *limit, reverse: *reverse }
    }
}

impl fmt::Debug for Action<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        use Action::*;
        let name: &str = self.into();
        match *self {
            Get | Delete => f.write_str(name),
            Before(unix_ms) | StampedBefore(unix_ms) => write!(f, "{name}({unix_ms})"),
            Exists(exists) => write!(f, "{name}({exists})"),
            AtLeast(number) | AtMost(number) | Add(number) | QuietAdd(number) => {
                write!(f, "{name}({number})")
            }
            Equals(bytes) | Version(bytes) | Premise(bytes) | Put(bytes) | Append(bytes) => {
                write!(f, "{name}({:?})", Value::new(bytes))
            }
            TimedPut(bytes, lifetime) => write!(f, "{name}({:?}, {lifetime:?})", Value::new(bytes)),
            Scan { .. } => self.scan().fmt(f),
        }
    }
}
