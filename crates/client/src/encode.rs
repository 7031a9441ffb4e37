//! Writes the fields of `proto/tessera.proto` straight from borrowed bytes.
//!
//! The generated messages own each key and value, which would cost a transfer a dozen allocations.

use std::ops::Range;

use prost::encoding::{WireType, encode_key, encode_varint, encoded_len_varint, key_len};

/// Each with its number in its message.
#[derive(Clone, Copy)]
pub(crate) enum Field<'a> {
    Varint(u32, u64),
    Bytes(u32, &'a [u8]),
    Message(u32, &'a [Field<'a>]),
}

impl Field<'_> {
    pub fn sint64(number: u32, value: i64) -> Self {
        Self::Varint(number, ((value << 1) ^ (value >> 63)) as u64)
    }

    /// Returns where the bytes of a field of bytes went, and for a message those of its first field.
    pub fn append_to(self, encoded: &mut Vec<u8>) -> Range<usize> {
        match self {
            Self::Varint(number, value) => {
                encode_key(number, WireType::Varint, encoded);
                encode_varint(value, encoded);
                0..0
            }
            Self::Bytes(number, bytes) => {
                encode_key(number, WireType::LengthDelimited, encoded);
                encode_varint(bytes.len() as u64, encoded);
                encoded.extend_from_slice(bytes);
                encoded.len() - bytes.len()..encoded.len()
            }
            Self::Message(number, fields) => {
                encode_key(number, WireType::LengthDelimited, encoded);
                encode_varint(length_of(fields) as u64, encoded);
                fields.iter().map(|field| field.append_to(encoded)).reduce(|first, _| first).unwrap_or(0..0)
            }
        }
    }
}

fn length_of(fields: &[Field]) -> usize {
    let delimited = |length: usize| encoded_len_varint(length as u64) + length;
    let one = |field: &Field| match *field {
        Field::Varint(number, value) => key_len(number) + encoded_len_varint(value),
        Field::Bytes(number, bytes) => key_len(number) + delimited(bytes.len()),
        Field::Message(number, fields) => key_len(number) + delimited(length_of(fields)),
    };
    fields.iter().map(one).sum()
}
