//! A set of ledger rows in constant space, which can be added to others and compared.
//!
//! Each row is folded into one of a few hundred cells by exclusive or. Two different sets have equal
//! sketches only if 128-bit hashes collide. And a cell that differs by just one row spells it out.

use serde::{Deserialize, Serialize};
use tessera_client::Uuid;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::accounts::Number;

const CELLS: usize = 512;

/// A ledger row, with its value hashed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    account: Number,
    transfer: u128,
    value: u64,
}

impl Row {
    pub fn new(account: Number, transfer: Uuid, value: &[u8]) -> Self {
        Self { account, transfer: transfer.as_u128(), value: xxh3_64(value) }
    }

    fn hash(&self) -> u128 {
        let rest = u128::from(self.account.0) << 64 | u128::from(self.value);
        xxh3_128([self.transfer.to_le_bytes(), rest.to_le_bytes()].as_flattened())
    }
}

impl std::fmt::Display for Row {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.account.row_key(Uuid::from_u128(self.transfer)).escape_ascii().fmt(f)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Cell {
    count: i64,
    rows: Row,
    hashes: u128,
}

impl Cell {
    fn fold(&mut self, other: &Cell, sign: i64) {
        self.count += sign * other.count;
        self.rows.account.0 ^= other.rows.account.0;
        self.rows.transfer ^= other.rows.transfer;
        self.rows.value ^= other.rows.value;
        self.hashes ^= other.hashes;
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sketch(Vec<Cell>);

impl Default for Sketch {
    fn default() -> Self {
        Self(vec![Cell::default(); CELLS])
    }
}

pub enum Difference {
    Missing(Row),
    Unexpected(Row),
    /// Several rows in one cell.
    Tangled,
}

impl Sketch {
    pub fn insert(&mut self, row: Row) {
        let hash = row.hash();
        self.0[hash as usize % CELLS].fold(&Cell { count: 1, rows: row, hashes: hash }, 1);
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(cell, other)| cell.fold(other, 1));
    }

    pub fn rows(&self) -> i64 {
        self.0.iter().map(|cell| cell.count).sum()
    }

    pub fn differences(&self, expected: &Self) -> impl Iterator<Item = Difference> {
        self.0.iter().zip(&expected.0).filter(|(found, expected)| found != expected).map(
            |(found, expected)| {
                let mut rest = *found;
                rest.fold(expected, -1);
                match (rest.count, rest.rows.hash() == rest.hashes) {
                    (1, true) => Difference::Unexpected(rest.rows),
                    (-1, true) => Difference::Missing(rest.rows),
                    _ => Difference::Tangled,
                }
            },
        )
    }
}
