//! The lines of an export that are not rows, by which a reader knows that it has all of it.
//!
//! The header and the trailer sort before every row, and the trailer's figures are sums over what the rows mean. So the
//! check holds after `sort`, `jq -c` and `cat` of several exports. `journal/decisions/whole-exports.md` has the reasons.

use ring::digest::{Context, SHA256};
use serde::{Deserialize, Serialize};
use tessera_model::{Expiry, RequestId, Timestamp, Version};
use uuid::Uuid;

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Frame {
    Export(Header),
    Outcome(Outcome),
    ExportEnd(Trailer),
    /// It stands for an export that did not get as far as its header, which would otherwise not be missed among others.
    ExportFailed {},
}

#[derive(Serialize, Deserialize)]
pub struct Header {
    pub at: Nanos,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prefix: Option<String>,
}

/// What became of a request id.
#[derive(Serialize, Deserialize)]
pub struct Outcome {
    /// In base64.
    pub home_key: String,
    pub uuid: Uuid,
    /// What a node stores, in base64.
    pub record: String,
}

#[derive(Serialize, Deserialize)]
pub struct Trailer {
    pub rows: u64,
    #[serde(with = "hex")]
    pub hash: [u8; 16],
    pub outcomes: u64,
    /// It is apart from `hash`, so that a reader of rows need not know outcomes.
    #[serde(with = "hex", default, skip_serializing_if = "is_zero")]
    pub outcomes_hash: [u8; 16],
    /// The export has the outcome of every id from this time on. `None` if it has no outcomes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub outcomes_since: Option<Nanos>,
    /// The header's time once more, since without outcomes that alone keeps paid ids from running again. Since cluster version 11.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at: Option<Nanos>,
}

fn is_zero(hash: &[u8; 16]) -> bool {
    *hash == [0; 16]
}

/// A time as a string, since many readers of JSON would round such a number.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Nanos(pub Timestamp);

impl From<Nanos> for String {
    fn from(Nanos(time): Nanos) -> Self {
        time.to_string()
    }
}

impl TryFrom<String> for Nanos {
    type Error = std::num::ParseIntError;

    fn try_from(digits: String) -> Result<Self, Self::Error> {
        digits.parse().map(|nanos| Self(Timestamp(nanos)))
    }
}

/// What some lines add up to, or what some trailers say that they should.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Sums {
    pub rows: u64,
    pub hash: u128,
    pub outcomes: u64,
    pub outcomes_hash: u128,
}

impl Sums {
    /// docs/backup.md defines the hash, and mirror.py computes it too.
    pub fn add_row(&mut self, key: &[u8], value: &[u8], version: Version, expiry: Expiry) {
        self.rows += 1;
        self.hash = self.hash.wrapping_add(hash_of(key, &version.to_bytes(), value));
        if expiry.is_set() {
            self.hash = self.hash.wrapping_add(hash_of(key, &expiry.unix_ms().to_be_bytes(), &[]));
        }
    }

    pub fn add_outcome(&mut self, id: &RequestId, record: &[u8]) {
        self.outcomes += 1;
        self.outcomes_hash = self.outcomes_hash.wrapping_add(hash_of(&id.home, &id.uuid.0, record));
    }

    pub fn add_trailer(&mut self, trailer: &Trailer) {
        self.rows = self.rows.saturating_add(trailer.rows);
        self.hash = self.hash.wrapping_add(u128::from_be_bytes(trailer.hash));
        self.outcomes = self.outcomes.saturating_add(trailer.outcomes);
        self.outcomes_hash = self.outcomes_hash.wrapping_add(u128::from_be_bytes(trailer.outcomes_hash));
    }

    pub fn trailer(self, outcomes_since: Option<Timestamp>, at: Option<Timestamp>) -> Trailer {
        let [hash, outcomes_hash] = [self.hash, self.outcomes_hash].map(u128::to_be_bytes);
        let Self { rows, outcomes, .. } = self;
        Trailer {
            rows,
            hash,
            outcomes,
            outcomes_hash,
            outcomes_since: outcomes_since.map(Nanos),
            at: at.map(Nanos),
        }
    }
}

/// The middle part has a fixed length.
fn hash_of(key: &[u8], middle: &[u8], value: &[u8]) -> u128 {
    let mut line = Context::new(&SHA256);
    for piece in [&(key.len() as u32).to_be_bytes(), key, middle, value] {
        line.update(piece);
    }
    u128::from_be_bytes(*line.finish().as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
}
