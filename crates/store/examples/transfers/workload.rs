//! Accounts, and the rows that `tessera bench transfer` makes of them.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use fastrand::Rng;
use tessera_model::{
    AttemptId, Cell, CellView, IncarnationId, Key, NodeId, RequestId, Span, Timestamp, Uuid, Value, Version,
};
use tessera_protocol::disk::Writes;

pub const RANGES: usize = 600;
/// The holder of a range that is moving.
pub const NOBODY: u8 = u8::MAX;
const NUMBERS: u64 = 100_000_000;
const WEALTH: i64 = 1_000_000_000_000;

pub struct Accounts {
    count: u64,
    holders: Vec<AtomicU8>,
}

impl Accounts {
    pub fn new(count: u64) -> Self {
        let mut random = Rng::with_seed(4);
        Self {
            count: count - count % RANGES as u64,
            holders: (0..RANGES).map(|_| random.u8(..2).into()).collect(),
        }
    }

    pub fn holder(&self, range: usize) -> u8 {
        self.holders[range].load(Relaxed)
    }

    pub fn set_holder(&self, range: usize, node: u8) {
        self.holders[range].store(node, Relaxed);
    }

    pub fn per_range(&self) -> u64 {
        self.count / RANGES as u64
    }

    pub fn span(&self, range: usize) -> Span {
        let [start, end] = [range, range + 1].map(|range| self.key(range as u64 * self.per_range()));
        Span { start, end: if range + 1 < RANGES { end } else { Key::new("acct0") } }
    }

    /// Zipf with exponent 0.99, by inverting its integral. Hot accounts are scattered.
    pub fn draw(&self, random: &mut Rng, node: u8) -> Key {
        loop {
            let rank = (1.0 + random.f64() * ((self.count as f64).powf(0.01) - 1.0)).powi(100);
            let account = rank as u64 * 2_654_435_761 % self.count;
            if self.holder((account / self.per_range()) as usize) == node {
                return self.key(account);
            }
        }
    }

    pub fn opening(&self, accounts: std::ops::Range<u64>, random: &mut Rng) -> Writes {
        let cells = accounts.map(|account| (Cell::Value(self.key(account)), Some(WEALTH.into())));
        Writes::of(version(random, Timestamp(1 << 60)), cells)
    }

    /// The first three cells are those that it loads.
    pub fn transfer(&self, random: &mut Rng, node: u8, now: Timestamp) -> Writes {
        let uuid =
            u128::from(now.0 / 1_000_000) << 80 | 7 << 76 | 2 << 62 | random.u128(..1 << 76) & !(3 << 62);
        let (parties, gain) = ([(); 2].map(|()| self.draw(random, node)), random.i64(1..=100));
        let id = RequestId { home: parties[0].clone(), uuid: Uuid(uuid.to_be_bytes()) };
        let outcome = [&[1][..], &random.u64(..).to_le_bytes(), &[1, 0, 1, 1]].concat();
        let mut cells = vec![(Cell::Outcome(id), Some(Value::new(outcome)))];
        for party in &parties {
            cells.push((Cell::Value(party.clone()), Some((WEALTH + random.i64(-300..300)).into())));
        }
        for (party, gain) in parties.iter().zip([-gain, gain]) {
            let mut value = format!("{gain} 5ca1ab1e ").into_bytes();
            value.extend((0..100).map(|_| random.u8(..)));
            let key = Key::new([party, format!("/{:032x}", !uuid).as_bytes()].concat());
            cells.push((Cell::Value(key), Some(Value::new(value))));
        }
        Writes::of(version(random, now), cells)
    }

    /// Whose balance this is.
    pub fn number_of(&self, cell: CellView) -> Option<usize> {
        let CellView::Value(key) = cell else { return None };
        let number: u64 = str::from_utf8(key.strip_prefix(b"acct/")?).ok()?.parse().ok()?;
        Some((number * self.count).div_ceil(NUMBERS) as usize)
    }

    fn key(&self, account: u64) -> Key {
        Key::new(format!("acct/{:08}", account * NUMBERS / self.count))
    }
}

/// A fifth of the attempts commit later than their own time.
fn version(random: &mut Rng, now: Timestamp) -> Version {
    let (time, node) = (now.0 + random.u64(..1_000_000), random.u32(1..=6));
    let at = time + if random.u8(..5) == 0 { random.u64(..500_000) } else { 0 };
    let incarnation = IncarnationId(node.wrapping_mul(0x9E37_79B9));
    Version {
        at: Timestamp(at),
        attempt: AttemptId { time: Timestamp(time), coordinator: NodeId(node), incarnation },
    }
}
