//! One guard or operation of a body.

use tessera_model::codec::{Reader, put_number, put_signed, put_string};
use tessera_model::{Action, Lifetime};

#[derive(Clone, Copy, Debug)]
pub struct Step<'a> {
    /// Among the guards, or among the operations, of the whole request.
    pub index: u16,
    /// The number of its cell in the body. A scan and a deadline have none.
    pub cell: Option<u16>,
    pub action: Action<'a>,
}

/// Digests are made of these numbers and are stored, so none may ever change.
#[inline]
pub(super) fn kind(action: Action) -> u8 {
    match action {
        Action::Exists(_) => 0,
        Action::Equals(_) => 1,
        Action::AtLeast(_) => 2,
        Action::AtMost(_) => 3,
        Action::Version(_) => 4,
        Action::Premise(_) => 5,
        Action::Before(_) | Action::StampedBefore(_) => BEFORE,
        Action::Get => 16,
        Action::Scan { .. } => SCAN,
        Action::Put(_) => 18,
        Action::Delete => 19,
        Action::Add(_) => 20,
        Action::Append(_) => 21,
        Action::QuietAdd(_) => 22,
        Action::TimedPut(..) => 23,
    }
}

/// Since cluster version 8.
const BEFORE: u8 = 6;
const SCAN: u8 = 17;

#[inline(always)]
fn has_cell(kind: u8) -> bool {
    !matches!(kind, BEFORE | SCAN)
}

struct Steps<'a>(Reader<'a>);

impl<'a> Iterator for Steps<'a> {
    type Item = Step<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Step<'a>> {
        Step::read(&mut self.0)
    }
}

impl<'a> Step<'a> {
    #[inline(always)]
    pub(super) fn write(self, buffer: &mut Vec<u8>) {
        use Action::*;
        buffer.push(kind(self.action));
        put_number(buffer, self.index.into());
        self.cell.into_iter().for_each(|cell| put_number(buffer, cell.into()));
        match self.action {
            Get | Delete => {}
            Before(unix_ms) | StampedBefore(unix_ms) => buffer.extend(unix_ms.to_le_bytes()),
            Exists(exists) => buffer.push(exists.into()),
            AtLeast(number) | AtMost(number) | Add(number) | QuietAdd(number) => put_signed(buffer, number),
            Equals(bytes) | Version(bytes) | Premise(bytes) | Put(bytes) | Append(bytes) => {
                put_string(buffer, bytes)
            }
            TimedPut(bytes, lifetime) => {
                put_string(buffer, bytes);
                put_number(buffer, lifetime.to_number());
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
    pub(super) fn read_all(from: Reader<'a>) -> impl Iterator<Item = Self> {
        Steps(from)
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
            23 => Action::TimedPut(from.string()?, Lifetime::from_number(from.number()?)),
            _ => return None,
        };
        Some(Self { index, cell, action })
    }
}
