//! Random requests and answers, which a node must read and write exactly as prost's generated messages do.

use std::collections::BTreeSet;

use fastrand::Rng;
use prost::encoding::{WireType, encode_key, encode_varint};
use tessera_api::decode::transact_request;
use tessera_api::limits::{REQUEST_BYTES_MAX, STEPS_MAX, VALUE_BYTES_MAX};
use tessera_decoders::{reads_as_prost_does, writes_as_prost_does};
use tessera_model::{
    Action, Answer, Epoch, Expiry, Failure, Key, OperationResult, Outcome, RangeId, Row, Value, Verdict,
    Version,
};

/// What a field holds. A message has its fields from number 1 on, and how many of them it usually gets.
#[derive(Clone, Copy)]
enum Type {
    Number,
    Text,
    Uuid,
    Message(&'static [Type], usize),
}

use Type::*;

const ID: Type = Message(&[Text, Uuid], 2);
const GUARD: Type = Message(&[Text, Number, Text, Number, Number, Text, Text, Number, Number], 2);
const KEY: Type = Message(&[Text], 1);
const PAIR: Type = Message(&[Text, Text], 2);
const SCAN: Type = Message(&[Text, Text, Number, Number], 4);
const TIMED_PUT: Type = Message(&[Text, Text, Number, Number], 3);
const OPERATION: Type =
    Message(&[KEY, SCAN, PAIR, KEY, Message(&[Text, Number, Number], 3), PAIR, TIMED_PUT], 1);
const TRANSACTION: Type = Message(&[ID, GUARD, OPERATION], 2);
const BATCH: Type = Message(&[Message(&[Number, TRANSACTION, Number, Number], 3)], 1);

/// Fields come in any order and any number of times, among unknown ones and a few of the wrong type.
fn message(random: &mut Rng, message: Type) -> Vec<u8> {
    let Message(fields, usual) = message else { unreachable!() };
    let mut numbers: Vec<_> =
        (0..random.usize(usual..=2 * usual + 1)).map(|_| random.usize(1..=fields.len())).collect();
    numbers.extend((matches!(fields[0], Text) && random.u8(..8) > 0).then_some(1));
    numbers.extend((random.u8(..8) == 0).then(|| fields.len() + random.usize(1..20)));
    random.shuffle(&mut numbers);
    numbers.truncate(if random.u8(..32) == 0 { 0 } else { usize::MAX });
    let mut bytes = vec![];
    for number in numbers {
        match fields.get(number - 1).filter(|_| random.u16(..300) > 0) {
            Some(&known) => field(random, number as u32, known, &mut bytes),
            None => stray(random, number as u32, &mut bytes),
        }
    }
    bytes
}

fn field(random: &mut Rng, number: u32, holds: Type, to: &mut Vec<u8>) {
    let bytes = match holds {
        Number => {
            encode_key(number, WireType::Varint, to);
            let edges = [0, 1, 2, 10_000, 10_001, 1 << 32, (1 << 32) + 1, u64::MAX, random.u64(..)];
            return encode_varint(random.choice(edges).unwrap(), to);
        }
        Text if random.u8(..64) == 0 => vec![b'k'; random.usize(4096..4099)],
        Text if random.u8(..16) == 0 => vec![0xFF; random.usize(..3)],
        Text => (0..random.usize(1..4)).map(|_| random.u8(b'a'..b'd')).collect(),
        Uuid if random.u8(..16) == 0 => vec![random.u8(..); random.usize(15..18)],
        Uuid => vec![random.u8(0x70..0x80); 16],
        Message(..) => message(random, holds),
    };
    prost::encoding::bytes::encode(number, &bytes, to);
}

fn stray(random: &mut Rng, number: u32, to: &mut Vec<u8>) {
    match random.u8(..5) {
        0 => field(random, number, Number, to),
        1 => field(random, number, Text, to),
        2 => prost::encoding::fixed32::encode(number, &random.u32(..), to),
        3 => prost::encoding::fixed64::encode(number, &random.u64(..), to),
        _ => {
            encode_key(number, WireType::StartGroup, to);
            stray(random, 1, to);
            encode_key(number, WireType::EndGroup, to);
        }
    }
}

fn nested(numbers: &[u32], inner: &[u8]) -> Vec<u8> {
    numbers.iter().rfold(inner.to_vec(), |inner, &number| {
        let mut outer = vec![];
        prost::encoding::bytes::encode(number, &inner, &mut outer);
        outer
    })
}

#[test]
fn requests_are_read_as_prost_reads_them() {
    let (random, mut accepted) = (&mut Rng::with_seed(1), BTreeSet::<&str>::new());
    for _ in 0..20_000 {
        for request in [TRANSACTION, BATCH, Message(&[ID, Number], 2)] {
            let mut bytes = message(random, request);
            reads_as_prost_does(&bytes);
            if let Ok(request) = transact_request(&bytes) {
                accepted.extend(request.steps().iter().map(|step| <&str>::from(step.action)));
            }
            let place = random.usize(..=bytes.len());
            reads_as_prost_does(&bytes[..place]);
            bytes.iter_mut().skip(place).take(1).for_each(|byte| *byte ^= 1 << random.u8(..8));
            reads_as_prost_does(&bytes);
        }
    }
    assert_eq!(accepted.len(), <Action as strum::VariantNames>::VARIANTS.len(), "{accepted:?}");
}

/// The limit goes by the shortest encoding, so unknown and replaced fields do not count.
#[test]
fn a_request_at_the_limit_is_measured_as_prost_measures_it() {
    let random = &mut Rng::with_seed(2);
    let put = |bytes| nested(&[3, 3], &[nested(&[1], b"key"), nested(&[2], &vec![0; bytes])].concat());
    let id = nested(&[1], &[nested(&[1], b"home"), nested(&[2], &[0x70; 16])].concat());
    let bulk = [id, put(VALUE_BYTES_MAX), put(REQUEST_BYTES_MAX - VALUE_BYTES_MAX - 500)].concat();
    let mut verdicts = BTreeSet::new();
    for _ in 0..50 {
        let steps = std::iter::repeat_with(|| message(random, TRANSACTION));
        let steps = steps.filter(|bytes| bytes.len() < 4096 && transact_request(bytes).is_ok()).take(20);
        let bytes = [&steps.flatten().collect::<Vec<_>>()[..], &bulk].concat();
        reads_as_prost_does(&bytes);
        reads_as_prost_does(&nested(&[1, 2], &bytes));
        verdicts.insert(transact_request(&bytes).is_ok());
    }
    assert_eq!(verdicts.len(), 2);
}

#[test]
fn many_mixed_steps_keep_their_order() {
    let step = |number: usize| {
        let key = nested(&[1], number.to_string().as_bytes());
        if number.is_multiple_of(3) {
            nested(&[2], &[&key[..], &[0x10, 1]].concat())
        } else {
            nested(&[3, 1], &key)
        }
    };
    for count in [STEPS_MAX, STEPS_MAX + 1] {
        let bytes: Vec<_> = (0..count).flat_map(step).collect();
        reads_as_prost_does(&bytes);
        assert_eq!(transact_request(&bytes).is_ok(), count == STEPS_MAX);
    }
}

#[test]
fn answers_are_written_as_prost_writes_them() {
    let random = &mut Rng::with_seed(3);
    let number = |random: &mut Rng| random.u64(..).unbounded_shr(random.u32(..80));
    let version = |random: &mut Rng| Version::from_bytes(std::array::from_fn(|_| random.u8(..)));
    let text = |random: &mut Rng| vec![random.u8(..); random.usize(..20_000) >> random.u8(..20)];
    let result = |random: &mut Rng| {
        let (count, more) = (random.usize(..3), random.bool());
        let entry = |_| {
            let expiry = Expiry::from_unix_ms(if random.bool() { 0 } else { random.u64(..) });
            (Key::new(text(random)), Row { expiry, ..Row::new(Value::new(text(random)), version(random)) })
        };
        OperationResult { entries: (0..count).map(entry).collect(), more }
    };
    for _ in 0..5000 {
        let index = number(random) as u16;
        let verdicts = [
            Verdict::Committed,
            Verdict::GuardFailed(index),
            Verdict::OperationFailed(index),
            Verdict::Cancelled,
        ];
        let outcome = Outcome {
            verdict: random.choice(verdicts).unwrap(),
            epoch: Epoch(number(random)),
            version: random.bool().then(|| version(random)),
        };
        let results = (0..random.usize(..5)).map(|_| result(random)).collect();
        for reply in [
            Ok(Answer::Ran { outcome, results }),
            Ok(Answer::Recorded(outcome)),
            Ok(Answer::NotSeen),
            Err(Failure::Unreachable(RangeId(index.into()))),
            Err(Failure::Overloaded),
        ] {
            writes_as_prost_does(number(random), &reply);
        }
    }
}
