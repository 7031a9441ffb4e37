//! One guard or operation of a body.

use std::fmt;

use tessera_model::codec::{Reader, put_number, put_signed, put_string};
use tessera_model::{Key, Operation, Scan, Span, Test, Value};

#[derive(Clone, Copy, Debug)]
pub struct Step<'a> {
    /// Among the guards, or among the operations, of the whole request.
    pub index: u16,
    /// The number of its cell in the body. A scan and a deadline have none.
    pub cell: Option<u16>,
    pub action: Action<'a>,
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

    Get,
    Scan { start: &'a [u8], end: &'a [u8], limit: u32, reverse: bool },
    Put(&'a [u8]),
    Delete,
    Add(i64),
    Append(&'a [u8]),
    QuietAdd(i64),
}

impl<'a> Action<'a> {
    #[inline]
    pub fn is_guard(self) -> bool {
        self.kind() < Self::Get.kind()
    }

    #[inline]
    pub fn has_cell(self) -> bool {
        has_cell(self.kind())
    }

    /// Whether what its keys held before matters.
    #[inline]
    pub fn reads(self) -> bool {
        !matches!(self, Self::Put(_) | Self::Delete)
    }

    #[inline]
    pub fn writes(self) -> bool {
        matches!(self, Self::Put(_) | Self::Delete | Self::Add(_) | Self::Append(_) | Self::QuietAdd(_))
    }

    pub fn scan(self) -> Option<Scan> {
        let Self::Scan { start, end, limit, reverse } = self else { return None };
        Some(Scan { span: Span { start: Key::new(start), end: Key::new(end) }, limit, reverse })
    }

    /// Digests are made of these numbers and are stored, so none may ever change.
    #[inline]
    pub(super) fn kind(self) -> u8 {
        match self {
            Self::Exists(_) => 0,
            Self::Equals(_) => 1,
            Self::AtLeast(_) => 2,
            Self::AtMost(_) => 3,
            Self::Version(_) => 4,
            Self::Premise(_) => 5,
            Self::Before(_) => BEFORE,
            Self::Get => 16,
            Self::Scan { .. } => SCAN,
            Self::Put(_) => 18,
            Self::Delete => 19,
            Self::Add(_) => 20,
            Self::Append(_) => 21,
            Self::QuietAdd(_) => 22,
        }
    }
}

/// Since cluster version 8.
const BEFORE: u8 = 6;
const SCAN: u8 = 17;

#[inline(always)]
fn has_cell(kind: u8) -> bool {
    !matches!(kind, BEFORE | SCAN)
}

impl<'a> Step<'a> {
    pub(super) fn write(self, buffer: &mut Vec<u8>) {
        use Action::*;
        buffer.push(self.action.kind());
        put_number(buffer, self.index.into());
        self.cell.into_iter().for_each(|cell| put_number(buffer, cell.into()));
        match self.action {
            Get | Delete => {}
            Before(unix_ms) => buffer.extend(unix_ms.to_le_bytes()),
            Exists(exists) => buffer.push(exists.into()),
            AtLeast(number) | AtMost(number) | Add(number) | QuietAdd(number) => put_signed(buffer, number),
            Equals(bytes) | Version(bytes) | Premise(bytes) | Put(bytes) | Append(bytes) => {
                put_string(buffer, bytes)
            }
            Scan { start, end, limit, reverse } => {
                put_string(buffer, start);
                put_string(buffer, end);
                put_number(buffer, limit.into());
                buffer.push(reverse.into());
            }
        }
    }

    #[inline(always)]
    pub(super) fn read(from: &mut Reader<'a>) -> Option<Self> {
        let (kind, index) = (from.byte()?, from.number()?);
        let cell = if has_cell(kind) { Some(from.number()?) } else { None };
        let action = match kind {
            0 => Action::Exists(from.byte()? != 0),
            1 => Action::Equals(from.string()?),
            2 => Action::AtLeast(from.signed()?),
            3 => Action::AtMost(from.signed()?),
            4 => Action::Version(from.string()?),
            5 => Action::Premise(from.string()?),
            BEFORE => Action::Before(u64::from_le_bytes(from.array()?)),
            16 => Action::Get,
            SCAN => Action::Scan {
                start: from.string()?,
                end: from.string()?,
                limit: from.number()?,
                reverse: from.byte()? != 0,
            },
            18 => Action::Put(from.string()?),
            19 => Action::Delete,
            20 => Action::Add(from.signed()?),
            21 => Action::Append(from.string()?),
            22 => Action::QuietAdd(from.signed()?),
            _ => return None,
        };
        Some(Self { index, cell, action })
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
        }
    }
}

impl<'a> From<&'a Operation> for Action<'a> {
    fn from(operation: &'a Operation) -> Self {
        match operation {
            Operation::Get(_) => Self::Get,
            Operation::Scan(scan) => scan.into(),
            Operation::Put(_, value) => Self::Put(value),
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
            Before(unix_ms) => write!(f, "{name}({unix_ms})"),
            Exists(exists) => write!(f, "{name}({exists})"),
            AtLeast(number) | AtMost(number) | Add(number) | QuietAdd(number) => {
                write!(f, "{name}({number})")
            }
            Equals(bytes) | Version(bytes) | Premise(bytes) | Put(bytes) | Append(bytes) => {
                write!(f, "{name}({:?})", Value::new(bytes))
            }
            Scan { .. } => self.scan().fmt(f),
        }
    }
}
