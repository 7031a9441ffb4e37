//! Walks the fields of a message where they lie, by prost's own primitives and with its errors.

use prost::DecodeError;
use prost::encoding::{
    DecodeContext, WireType, check_wire_type, decode_key, decode_varint, merge_loop, skip_field,
};

pub type Read<T = ()> = Result<T, DecodeError>;

/// What errors call a message, and its fields from number 1 on. Any other field is skipped.
pub struct Names(pub &'static str, pub &'static [&'static str]);

/// A field whose key has been read.
pub struct Field<'rest, 'a> {
    pub number: u32,
    wire_type: WireType,
    rest: &'rest mut &'a [u8],
}

impl Names {
    /// Hands `take` each known field of a whole message.
    #[inline]
    pub fn read<'a>(&self, mut bytes: &'a [u8], mut take: impl FnMut(Field<'_, 'a>) -> Read) -> Read {
        while !bytes.is_empty() {
            self.read_field(&mut bytes, &mut take)?;
        }
        Ok(())
    }

    #[inline]
    pub fn read_field<'a>(&self, rest: &mut &'a [u8], take: impl FnOnce(Field<'_, 'a>) -> Read) -> Read {
        let (number, wire_type) = decode_key(rest)?;
        let Some(name) = self.1.get(number as usize - 1) else {
            return skip_field(wire_type, number, rest, DecodeContext::default());
        };
        take(Field { number, wire_type, rest }).map_err(|mut error| {
            error.push(self.0, name);
            error
        })
    }
}

impl<'a> Field<'_, 'a> {
    #[inline]
    pub fn uint64(self) -> Read<u64> {
        check_wire_type(WireType::Varint, self.wire_type)?;
        decode_varint(self.rest)
    }

    /// Protobuf drops the high bits.
    #[inline]
    pub fn uint32(self) -> Read<u32> {
        self.uint64().map(|number| number as u32)
    }

    #[inline]
    pub fn sint64(self) -> Read<i64> {
        let mut number = 0;
        prost::encoding::sint64::merge(self.wire_type, &mut number, self.rest, DecodeContext::default())?;
        Ok(number)
    }

    #[inline]
    pub fn bool(self) -> Read<bool> {
        self.uint64().map(|number| number != 0)
    }

    #[inline]
    pub fn bytes(self) -> Read<&'a [u8]> {
        check_wire_type(WireType::LengthDelimited, self.wire_type)?;
        let mut whole = *self.rest;
        let length = usize::try_from(decode_varint(self.rest)?).unwrap_or(usize::MAX);
        self.rest.split_off(..length).ok_or_else(|| {
            // Only prost can make its errors.
            skip_field(self.wire_type, self.number, &mut whole, DecodeContext::default())
                .expect_err("the field is cut short")
        })
    }

    /// Hands `take` each known field of the message that this field holds.
    #[inline]
    pub fn message(self, names: &Names, mut take: impl FnMut(Field<'_, 'a>) -> Read) -> Read {
        check_wire_type(WireType::LengthDelimited, self.wire_type)?;
        merge_loop(&mut take, self.rest, DecodeContext::default(), |take, rest, _| {
            names.read_field(rest, take)
        })
    }
}
