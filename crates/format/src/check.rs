//! What replicas tell each other of the attempts that they have applied, so that a wrong row shows (W1).

mod list;

use serde::{Deserialize, Serialize};
use tessera_map::Map;
use tessera_model::{Cell, Expiry, Row, Verdict};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::list::{Checklist, NarrowChecklist};
use crate::attempt::{Part, Ruling, Share, ShortEffect};
use crate::results::Results;
use crate::updates::Update;

/// Hashes of what one replica read and wrote for an attempt. Sound replicas have the same, except that zero says nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    /// Of the ruling and the writes, in which a tally counts as its delta.
    pub effect: u64,
    /// Of the rows that it used exactly.
    pub rows: u64,
    /// Of the rows that it tallied, if they had just the writes with earlier timestamps.
    pub sums: u64,
    /// Of the versions of all those rows, if it has `sums`. It is told only in a dispute (W9).
    pub versions: u32,
    /// Likewise: the replica was second-hand, but had none of those rows from another (W10).
    pub is_of_own_rows: bool,
}

/// The lowest bits of a check, which are all that an attempt of cluster version 8 has.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename = "Check")]
pub struct NarrowCheck {
    effect: u16,
    rows: u16,
    sums: u16,
}

impl From<NarrowCheck> for Check {
    fn from(NarrowCheck { effect, rows, sums }: NarrowCheck) -> Self {
        Self { effect: effect.into(), rows: rows.into(), sums: sums.into(), ..Self::default() }
    }
}

/// Of an effect's ruling and its updates so far. A read-only attempt has none, since a withdrawal changes its ruling (Q6).
pub struct EffectHash(Option<Fingerprint>);

impl EffectHash {
    pub fn new(share: &Share, ruling: &Ruling) -> Self {
        let rulings = (0..share.body.rider_count()).map(|rider| match ruling.of(rider) {
            Ok(Verdict::Committed) => 0,
            Ok(Verdict::GuardFailed(index)) => 1 << 16 | u64::from(index),
            Ok(Verdict::OperationFailed(index)) => 2 << 16 | u64::from(index),
            Ok(Verdict::Cancelled) => 3 << 16,
            Err(_) => 4 << 16,
        });
        Self((!share.read_only).then(|| rulings.fold(Fingerprint::default(), Fingerprint::with_number)))
    }

    #[inline(always)]
    pub fn add(&mut self, Update { cell, value, delta, expiry, .. }: Update) {
        let Some(hash) = &mut self.0 else { return };
        let numbered = hash.with_number(cell.into());
        *hash = match (delta, value) {
            (Some(delta), _) => numbered.with_number(delta.cast_unsigned()),
            (None, Some(value)) => numbered.with_bytes(value).with_expiry(expiry),
            (None, None) => numbered,
        };
    }

    pub fn finish(self) -> u64 {
        self.0.map_or(0, Fingerprint::finish)
    }
}

impl Check {
    /// What the journal alone shows.
    pub fn of_effect(share: &Share, effect: &ShortEffect) -> Self {
        let mut hash = EffectHash::new(share, &effect.ruling);
        effect.updates.iter(&share.body).for_each(|update| hash.add(update));
        Self { effect: hash.finish(), ..Self::default() }
    }

    /// As wide as the share's epoch has it, so that all replicas have the same.
    pub fn fit(self, map: &Map, share: &Share) -> Self {
        if map.version_at(share.epoch).has_wide_checks() { self } else { self.lowest_bits().into() }
    }

    fn lowest_bits(self) -> NarrowCheck {
        NarrowCheck { effect: self.effect as u16, rows: self.rows as u16, sums: self.sums as u16 }
    }

    /// `None` if that would lose anything.
    pub fn narrow(self) -> Option<NarrowCheck> {
        Some(self.lowest_bits()).filter(|&narrow| self == narrow.into())
    }

    pub fn hashes(self) -> [u64; 3] {
        [self.effect, self.rows, self.sums]
    }

    /// As a [`Checklist`] has it.
    pub fn listed(self) -> Self {
        Self { versions: 0, is_of_own_rows: false, ..self }
    }

    /// Of two reports of one replica's check, the one that says more. All replicas choose the same.
    pub fn fuller(one: Option<Self>, other: Option<Self>) -> Option<Self> {
        std::cmp::max_by_key(one, other, |check| {
            check.map(|check| (check.hashes(), check.versions, check.is_of_own_rows))
        })
    }
}

/// It stands for a witness's results while those wait for a busy link, and seconds equal ones (W8).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    part: Part,
    results: u64,
}

impl Digest {
    pub fn of(part: &Part, results: &Results) -> Self {
        let hash = results.iter().fold(Fingerprint::default(), |hash, (index, result)| {
            let hash = hash.with_number((*index).into()).with_number(result.more.into());
            result.entries.views().fold(hash, |hash, row| {
                hash.with_bytes(row.key)
                    .with_bytes(row.value)
                    .with_bytes(&row.version.to_bytes())
                    .with_expiry(row.expiry)
            })
        });
        Self { part: part.clone(), results: hash.finish() }
    }
}

/// How two replicas differ on an attempt. The graver kind sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Difference {
    /// They have applied different things.
    Effect,
    /// They have read different rows, to the same effect as far as is known.
    Rows,
}

impl Difference {
    /// `None` stands for a replica that has reached a floor over the attempt without applying it.
    pub fn between(one: Option<Check>, other: Option<Check>) -> Option<Self> {
        let differ = |one: u64, other: u64| one != other && one != 0 && other != 0;
        match (one, other) {
            (None, None) => None,
            (Some(one), Some(other)) if !differ(one.effect, other.effect) => {
                (differ(one.rows, other.rows) || differ(one.sums, other.sums)).then_some(Self::Rows)
            }
            _ => Some(Self::Effect),
        }
    }
}

/// A running hash. It is part of the format, since nodes of different builds and processors compare it.
#[derive(Clone, Copy, Default)]
pub struct Fingerprint {
    hash: u64,
    /// Of the attempts in the rows' versions, which cluster version 8 leaves out. So it does not change the lowest 16 bits.
    attempts: u64,
}

impl Fingerprint {
    fn with_number(self, number: u64) -> Self {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        let product = u128::from(self.hash ^ number ^ ODD) * u128::from(ODD);
        Self { hash: product as u64 ^ (product >> 64) as u64, ..self }
    }

    #[inline]
    fn with_bytes(self, bytes: &[u8]) -> Self {
        Self { hash: xxh3_64_with_seed(bytes, self.hash), ..self }
    }

    #[inline(always)]
    fn with_expiry(self, expiry: Expiry) -> Self {
        if expiry.is_set() { self.with_number(expiry.unix_ms()) } else { self }
    }

    #[inline]
    pub fn with_row(self, cell: &Cell, row: Option<&Row>) -> Self {
        match (cell, row) {
            (_, None) => self.with_number(0),
            (Cell::Value(_), Some(row)) => Self {
                attempts: xxh3_64_with_seed(&row.version.attempt.to_bytes(), self.attempts),
                ..self.with_number(row.version.at.0).with_bytes(&row.value).with_expiry(row.expiry)
            },
            // The store keeps no version for it.
            (Cell::Outcome(_), Some(row)) => self.with_bytes(&row.value),
        }
    }

    pub fn with_version(self, cell: &Cell, row: Option<&Row>) -> Self {
        match (cell, row) {
            (Cell::Value(_), Some(row)) => self.with_number(row.version.at.0),
            _ => self.with_number(row.is_some().into()),
        }
    }

    /// Its lowest 16 bits are never zero.
    pub fn finish(self) -> u64 {
        (self.hash ^ self.attempts << 16) | u64::from(self.hash as u16 == 0)
    }
}

#[cfg(test)]
mod tests {
    use tessera_model::{Key, Timestamp, Value, Version};

    use super::*;

    /// Otherwise an upgrade would make sound replicas differ.
    #[test]
    fn the_hash_of_a_row_never_changes() {
        let row = Row::new(Value::new("100"), Version { at: Timestamp(7), ..Version::default() });
        let hash = |row| Fingerprint::default().with_row(&Cell::Value(Key::new("a")), row).finish();
        assert_eq!([hash(None) as u16, hash(Some(&row)) as u16], [55889, 22648]);
        assert_eq!([hash(None), hash(Some(&row))], [13730537811256138321, 2444757067182135416]);
    }
}
