//! What is stored. An archive must open in every later build, so any change here takes a new format number.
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
const FORMAT: u32 = 1;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = [MAGIC, &FORMAT.to_be_bytes()].concat();
    tessera_model::codec::encode(&mut bytes, value);
    bytes
}

pub fn decode<T: DeserializeOwned>(bucket: &Bucket, name: &str, bytes: &[u8]) -> Result<T> {
    let damaged = || bucket.damaged(name, "it cannot be decoded");
    let (format, rest) = bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk).ok_or_else(damaged)?;
    match u32::from_be_bytes(*format) {
        FORMAT => postcard::from_bytes(rest).map_err(|_| damaged()),
        format => Err(Error::NewerFormat { object: bucket.url_of(name), format }),
    }
}
