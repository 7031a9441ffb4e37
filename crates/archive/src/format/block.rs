//! Writes as bytes. A block is a run of them in LZ4, after its plain length.
//!
//! ```text
//! write   kind: u8 | key | UUID, for an outcome | value, unless it deletes | version, unless it is the last one's
//!         | expiry, if it has one
//! ```

use tessera_model::codec::{Reader, put_number, put_string};
use tessera_model::{Cell, CellView, Expiry, Uuid, Value, Version};
use xxhash_rust::xxh3::xxh3_128;

use super::Format;

const OUTCOME: u8 = 1;
const DELETES: u8 = 2;
const SAME_VERSION: u8 = 4;
/// Since cluster version 10.
const EXPIRES: u8 = 16;

/// No reader makes room for a longer block.
pub const BYTES_MAX: usize = 64 << 20;

/// What a transaction left in one cell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Write {
    pub version: Version,
    pub cell: Cell,
    /// `None` deletes.
    pub value: Option<Value>,
    pub expiry: Expiry,
}

/// A [`Write`] that is read where it lies.
#[derive(Clone, Copy)]
pub struct WriteView<'a> {
    pub version: Version,
    pub cell: CellView<'a>,
    pub value: Option<&'a [u8]>,
    pub expiry: Expiry,
}

impl Write {
    pub(crate) fn view(&self) -> WriteView<'_> {
        WriteView {
            version: self.version,
            cell: self.cell.view(),
            value: self.value.as_deref(),
            expiry: self.expiry,
        }
    }
}

impl<'a> WriteView<'a> {
    pub fn encode(self, to: &mut Vec<u8>, last: Option<Version>) {
        let (kind, is_same) = (to.len(), last == Some(self.version));
        to.push(if is_same { SAME_VERSION } else { 0 });
        put_string(to, self.cell.key());
        if let CellView::Outcome(_, uuid) = self.cell {
            to[kind] |= OUTCOME;
            to.extend_from_slice(&uuid.0);
        }
        match self.value {
            Some(value) => put_string(to, value),
            None => to[kind] |= DELETES,
        }
        if !is_same {
            to.extend_from_slice(&self.version.to_bytes());
        }
        if self.expiry.is_set() {
            to[kind] |= EXPIRES;
            put_number(to, self.expiry.unix_ms());
        }
    }

    #[inline]
    pub fn decode(from: &mut Reader<'a>, last: Option<Version>) -> Option<Self> {
        let kind = from.byte().filter(|kind| kind & !(OUTCOME | DELETES | SAME_VERSION | EXPIRES) == 0)?;
        let key = from.string()?;
        let cell = if kind & OUTCOME == 0 {
            CellView::Value(key)
        } else {
            CellView::Outcome(key, Uuid(from.array()?))
        };
        let value = if kind & DELETES == 0 { Some(from.string()?) } else { None };
        let version = if kind & SAME_VERSION == 0 { Version::from_bytes(from.array()?) } else { last? };
        let expiry = if kind & EXPIRES == 0 { Expiry::NEVER } else { Expiry::from_unix_ms(from.number()?) };
        Some(Self { version, cell, value, expiry })
    }

    #[inline]
    pub fn to_write(self) -> Write {
        Write {
            version: self.version,
            cell: self.cell.to_cell(),
            value: self.value.map(Value::new),
            expiry: self.expiry,
        }
    }

    /// In the order of cells.
    #[inline]
    pub fn is_before(self, cell: &Cell) -> bool {
        self.cell < cell.view()
    }

    pub(crate) fn format(self) -> Format {
        if self.expiry.is_set() { Format::Second } else { Format::First }
    }

    pub fn is_loadable(self, is_outcome: fn(&[u8]) -> bool) -> bool {
        matches!(self.cell, CellView::Value(_)) || self.value.is_none_or(is_outcome)
    }
}

/// The sum of some writes' hashes.
#[derive(Default)]
pub struct Digest {
    pub sum: u128,
    buffer: Vec<u8>,
}

impl Digest {
    pub fn add(&mut self, write: WriteView) {
        self.buffer.clear();
        write.encode(&mut self.buffer, None);
        self.sum = self.sum.wrapping_add(xxh3_128(&self.buffer));
    }
}

#[derive(Default)]
pub struct Encoder {
    plain: Vec<u8>,
    last: Option<Version>,
}

impl Encoder {
    pub fn bytes(&self) -> usize {
        self.plain.len()
    }

    pub fn push(&mut self, write: WriteView) {
        write.encode(&mut self.plain, self.last.replace(write.version));
    }

    /// Ends the block, and begins another.
    pub fn finish(&mut self) -> Vec<u8> {
        let block = lz4_flex::block::compress_prepend_size(&self.plain);
        self.plain.clear();
        self.last = None;
        block
    }
}

#[derive(Default)]
pub struct Decoder {
    plain: Vec<u8>,
    read: usize,
    last: Option<Version>,
}

impl Decoder {
    pub fn new(block: &[u8]) -> Option<Self> {
        let (length, compressed) = block.split_first_chunk()?;
        let length = Some(u32::from_le_bytes(*length) as usize).filter(|&length| length <= BYTES_MAX)?;
        Some(Self { plain: lz4_flex::block::decompress(compressed, length).ok()?, read: 0, last: None })
    }

    pub fn is_done(&self) -> bool {
        self.read == self.plain.len()
    }

    /// `None` if what follows is no write.
    #[inline]
    pub fn write(&mut self) -> Option<WriteView<'_>> {
        let mut rest = Reader(&self.plain[self.read..]);
        let write = WriteView::decode(&mut rest, self.last)?;
        (self.read, self.last) = (self.plain.len() - rest.0.len(), Some(write.version));
        Some(write)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unknown_kinds_short_writes_and_huge_blocks_are_refused() {
        let (mut bytes, cell) = (Vec::new(), CellView::Outcome(b"home", Uuid([7; 16])));
        WriteView { version: Version::default(), cell, value: Some(b"value"), expiry: Expiry::NEVER }
            .encode(&mut bytes, None);
        let decodes = |bytes: &[u8]| WriteView::decode(&mut Reader(bytes), None).is_some();
        assert!(decodes(&bytes));
        assert!((0..bytes.len()).all(|length| !decodes(&bytes[..length])));
        for kind in [OUTCOME | 8, OUTCOME | SAME_VERSION] {
            bytes[0] = kind;
            assert!(!decodes(&bytes));
        }
        assert!(Decoder::new(&[0xFF; 9]).is_none());
    }
}
