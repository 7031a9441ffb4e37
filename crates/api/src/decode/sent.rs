//! The requests of `proto/tessera.proto` as they were sent, before any check.
//!
//! By protobuf's rules, fields come in any order. A plain field that comes again replaces its value, and a
//! message that comes again is merged into the first. A member of a `oneof` replaces any other member.

use prost::encoding::WireType::Varint;
use tessera_model::{Action, Lifetime};

use super::fields::{Field, Names, Read};
use crate::encode::{Encode, Sink};
use crate::limits::STEPS_MAX;

pub const TRANSACTION: Names = Names("TransactRequest", &["id", "guards", "operations"]);
const ID: Names = Names("RequestId", &["home_key", "uuid"]);
const GUARD: Names = Names("Guard", &["key", "test", "test", "test", "test", "test", "test", "test", "test"]);
const OPERATION: Names = Names("Operation", &["kind"; KINDS.len()]);
/// The members of `Operation.kind`, each with what it is when it has no fields.
const KINDS: [(Names, Action); 7] = [
    (Names("Get", &["key"]), Action::Get),
    (
        Names("Scan", &["start", "end", "limit", "reverse"]),
        Action::Scan { start: &[], end: &[], limit: 0, reverse: false },
    ),
    (Names("Put", &["key", "value"]), Action::Put(&[])),
    (Names("Delete", &["key"]), Action::Delete),
    (Names("Add", &["key", "delta", "quiet"]), Action::Add(0)),
    (Names("Append", &["key", "suffix"]), Action::Append(&[])),
    (Names("TimedPut", &["key", "value", "lifetime", "lifetime"]), Action::TimedPut(&[], Lifetime::For(0))),
];
/// A transfer has five.
const USUAL_STEPS: usize = 8;

#[derive(Clone, Copy, Default)]
pub struct Id<'a> {
    pub home_key: &'a [u8],
    pub uuid: &'a [u8],
}

pub struct Transaction<'a> {
    pub id: Option<Id<'a>>,
    /// In the order of their arrival. Those beyond the limit are only counted.
    pub steps: Vec<Step<'a>>,
    pub step_count: usize,
}

pub struct Step<'a> {
    pub is_operation: bool,
    pub key: &'a [u8],
    pub action: Option<Action<'a>>,
}

impl<'a> Id<'a> {
    pub fn merge(&mut self, id: Field<'_, 'a>) -> Read {
        id.message(&ID, |field| {
            let part = if field.number == 1 { &mut self.home_key } else { &mut self.uuid };
            field.bytes().map(|bytes| *part = bytes)
        })
    }
}

impl<'a> Transaction<'a> {
    pub fn new() -> Self {
        Self { id: None, steps: Vec::with_capacity(USUAL_STEPS), step_count: 0 }
    }

    pub fn merge_field(&mut self, field: Field<'_, 'a>) -> Read {
        let mut step = Step { is_operation: field.number == 3, key: &[], action: None };
        match field.number {
            1 => return self.id.get_or_insert_default().merge(field),
            2 => field.message(&GUARD, |field| step.merge_guard_field(field))?,
            _ => field.message(&OPERATION, |kind| step.merge_kind(kind))?,
        }
        self.step_count += 1;
        if self.step_count <= STEPS_MAX {
            self.steps.push(step);
        }
        Ok(())
    }
}

impl<'a> Step<'a> {
    fn merge_guard_field(&mut self, field: Field<'_, 'a>) -> Read {
        self.action = Some(match field.number {
            1 => return field.bytes().map(|key| self.key = key),
            2 => Action::Exists(field.bool()?),
            3 => Action::Equals(field.bytes()?),
            4 => Action::AtLeast(field.sint64()?),
            5 => Action::AtMost(field.sint64()?),
            6 => Action::Version(field.bytes()?),
            7 => Action::Premise(field.bytes()?),
            8 => Action::Before(field.uint64()?),
            _ => Action::StampedBefore(field.uint64()?),
        });
        Ok(())
    }

    fn merge_kind(&mut self, kind: Field<'_, 'a>) -> Read {
        use Action::*;
        let (names, empty) = &KINDS[kind.number as usize - 1];
        let action = match (&mut self.action, empty) {
            (Some(same @ QuietAdd(_)), Add(_)) => same,
            (Some(same), _) if std::mem::discriminant(same) == std::mem::discriminant(empty) => same,
            (other, _) => {
                self.key = &[];
                other.insert(*empty)
            }
        };
        kind.message(names, |field| {
            match (field.number, &mut *action) {
                (1, Scan { start, .. }) => *start = field.bytes()?,
                (1, _) => self.key = field.bytes()?,
                (2, Scan { end: bytes, .. } | Put(bytes) | TimedPut(bytes, _) | Append(bytes)) => {
                    *bytes = field.bytes()?
                }
                (2, Add(delta) | QuietAdd(delta)) => *delta = field.sint64()?,
                (3, Scan { limit, .. }) => *limit = field.uint32()?,
                (3, &mut (Add(delta) | QuietAdd(delta))) => {
                    *action = if field.bool()? { QuietAdd(delta) } else { Add(delta) }
                }
                (3, TimedPut(_, lifetime)) => *lifetime = Lifetime::For(field.uint64()?),
                (4, TimedPut(_, lifetime)) => *lifetime = Lifetime::Until(field.uint64()?),
                (4, Scan { reverse, .. }) => *reverse = field.bool()?,
                _ => unreachable!("no other field has a name"),
            }
            Ok(())
        })
    }
}

impl Encode for Transaction<'_> {
    fn encode(&self, to: &mut impl Sink) {
        self.id.iter().for_each(|id| to.message(1, &Fields([id.home_key, id.uuid], [0; 3])));
        self.steps.iter().for_each(|step| to.message(if step.is_operation { 3 } else { 2 }, step));
    }
}

impl Encode for Step<'_> {
    fn encode(&self, to: &mut impl Sink) {
        use Action::*;
        let (key, zigzag) = (self.key, |number: i64| (number << 1 ^ number >> 63) as u64);
        if !self.is_operation {
            to.bytes(1, key);
        }
        let Some(action) = self.action else { return };
        match action {
            Exists(exists) => to.head(2, Varint, exists.into()),
            Equals(expected) => to.message(3, &expected),
            AtLeast(least) => to.head(4, Varint, zigzag(least)),
            AtMost(most) => to.head(5, Varint, zigzag(most)),
            Version(version) => to.message(6, &version),
            Premise(version) => to.message(7, &version),
            Before(unix_ms) => to.head(8, Varint, unix_ms),
            StampedBefore(unix_ms) => to.head(9, Varint, unix_ms),
            Get => to.message(1, &Fields([key, &[]], [0; 3])),
            Scan { start, end, limit, reverse } => {
                to.message(2, &Fields([start, end], [0, limit.into(), reverse.into()]))
            }
            Put(value) => to.message(3, &Fields([key, value], [0; 3])),
            Delete => to.message(4, &Fields([key, &[]], [0; 3])),
            Add(delta) => to.message(5, &Fields([key, &[]], [zigzag(delta), 0, 0])),
            QuietAdd(delta) => to.message(5, &Fields([key, &[]], [zigzag(delta), 1, 0])),
            Append(suffix) => to.message(6, &Fields([key, suffix], [0; 3])),
            TimedPut(value, Lifetime::For(ms)) => to.message(7, &Fields([key, value], [0, ms, 0])),
            TimedPut(value, Lifetime::Until(unix_ms)) => {
                to.message(7, &Fields([key, value], [0, 0, unix_ms]))
            }
        }
    }
}

/// An innermost message: its bytes from field 1 on, and its numbers from field 2 on. What it lacks is empty or zero.
struct Fields<'a>([&'a [u8]; 2], [u64; 3]);

impl Encode for Fields<'_> {
    fn encode(&self, to: &mut impl Sink) {
        (1..).zip(self.0).for_each(|(field, bytes)| to.bytes(field, bytes));
        (2..).zip(self.1).for_each(|(field, number)| to.number(field, number));
    }
}
