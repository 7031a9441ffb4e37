//! What is stored. An archive must open in every later build, and an earlier build must refuse by name what it
//! cannot read. So an object with a new form takes a new [`Format`], and every other object keeps the one that it had.
//!
//! ```text
//! object    head | section ...
//! head      "TESSARCH" | format: u32 | postcard: the cluster, the writer, and what each section is and where
//! section   block ... | postcard: each block's first write, length and checksum
//! ```
//!
//! The name has the head's hash, the head has each table's checksum, and a table has its blocks'. So the name vouches
//! for every byte, and any block can be checked without reading the others.

pub mod block;
pub mod head;
pub mod name;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::bucket::Bucket;
use crate::{Error, Result};

const MAGIC: &[u8] = b"TESSARCH";

/// The earliest readers that understand an object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    /// Clusters of version 10 write lifetimes in it too, which release 0.9.0 takes for damage.
    #[default]
    First = 1,
    /// Rows with lifetimes, and whatever else has come with cluster version 11.
    Second = 2,
}

impl Format {
    pub const NEWEST: Self = Self::Second;

    /// The newest that all nodes read, given whether their cluster's version has the second.
    pub fn of_cluster(has_second: bool) -> Self {
        if has_second { Self::Second } else { Self::First }
    }
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_as(Format::First, value)
}

pub fn encode_as(format: Format, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = [MAGIC, &(format as u32).to_be_bytes()].concat();
    tessera_model::codec::encode(&mut bytes, value);
    bytes
}

/// For bytes that have passed their checksum.
pub fn decode<T: DeserializeOwned>(bucket: &Bucket, name: &str, bytes: &[u8]) -> Result<T> {
    decode_with_format(bucket, name, bytes).map(|(value, _)| value)
}

pub fn decode_with_format<T: DeserializeOwned>(
    bucket: &Bucket,
    name: &str,
    bytes: &[u8],
) -> Result<(T, Format)> {
    let unknown = || Error::UnknownForm { object: bucket.url_of(name), what: "it cannot be decoded" };
    let (number, rest) = bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk).ok_or_else(unknown)?;
    let format = match u32::from_be_bytes(*number) {
        1 => Format::First,
        2 => Format::Second,
        format => return Err(Error::NewerFormat { object: bucket.url_of(name), format }),
    };
    Ok((postcard::from_bytes(rest).map_err(|_| unknown())?, format))
}
