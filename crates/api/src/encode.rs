//! Writes messages straight from the values that they stand for, in the bytes that prost would write.
//!
//! A message lists its fields once, to a [`Sink`]. One kind of sink measures it, and the other writes it.

use prost::encoding::{WireType, encode_varint, encoded_len_varint};

pub trait Encode {
    fn encode(&self, to: &mut impl Sink);

    #[inline]
    fn encoded_len(&self) -> usize {
        let mut length = Length(0);
        self.encode(&mut length);
        length.0
    }
}

pub trait Sink: Sized {
    fn varint(&mut self, number: u64);

    fn raw(&mut self, bytes: &[u8]);

    /// Takes the fields of a message that has been measured.
    fn measured(&mut self, message: &impl Encode, length: usize);

    #[inline]
    fn head(&mut self, field: u32, wire_type: WireType, number: u64) {
        self.varint(u64::from(field << 3 | wire_type as u32));
        self.varint(number);
    }

    /// Zero is left out, as the default.
    #[inline]
    fn number(&mut self, field: u32, number: impl Into<u64>) {
        let number = number.into();
        if number != 0 {
            self.head(field, WireType::Varint, number);
        }
    }

    /// Likewise if there are none.
    #[inline]
    fn bytes(&mut self, field: u32, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.message(field, &bytes);
        }
    }

    #[inline]
    fn message(&mut self, field: u32, message: &impl Encode) {
        let length = message.encoded_len();
        self.head(field, WireType::LengthDelimited, length as u64);
        self.measured(message, length);
    }
}

/// Bytes stand for themselves.
impl Encode for &[u8] {
    #[inline]
    fn encode(&self, to: &mut impl Sink) {
        to.raw(self);
    }
}

struct Length(usize);

impl Sink for Length {
    #[inline]
    fn varint(&mut self, number: u64) {
        self.0 += encoded_len_varint(number);
    }

    #[inline]
    fn raw(&mut self, bytes: &[u8]) {
        self.0 += bytes.len();
    }

    #[inline]
    fn measured(&mut self, _: &impl Encode, length: usize) {
        self.0 += length;
    }
}

impl Sink for Vec<u8> {
    #[inline]
    fn varint(&mut self, number: u64) {
        if number < 0x80 { self.push(number as u8) } else { encode_varint(number, self) }
    }

    #[inline]
    fn raw(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }

    #[inline]
    fn measured(&mut self, message: &impl Encode, _: usize) {
        message.encode(self);
    }
}
