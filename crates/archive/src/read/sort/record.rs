//! A write in a form that sorts as bytes. It is never stored in the archive.
//!
//! ```text
//! record   length | key, or where the outcome is listed | length | version | 0 for a delete, or 1 and the value, or 2 and the expiry and value
//! ```

use tessera_model::codec::{Reader, put_number, put_string};
use tessera_model::{
    Cell, CellView, Expiry, Key, LISTING_PREFIX, RequestId, Uuid, Value, Version, escape_home, unescape_home,
};

use crate::Write;
use crate::format::block::WriteView;

#[derive(Clone, Copy)]
pub struct Record<'a> {
    pub key: &'a [u8],
    /// It begins with the version, so of two for one key the higher is the newer.
    pub rest: &'a [u8],
    pub whole: &'a [u8],
}

impl<'a> Record<'a> {
    /// The one that these bytes begin with.
    #[inline]
    pub fn at(bytes: &'a [u8]) -> Self {
        let mut reader = Reader(bytes);
        let (key, rest) = reader.string().zip(reader.string()).expect("this process wrote it");
        Self { key, rest, whole: &bytes[..bytes.len() - reader.0.len()] }
    }

    pub fn to_write(self) -> Write {
        let (version, value) = self.rest.split_first_chunk().expect("this process wrote it");
        let cell = match self.key.strip_prefix(LISTING_PREFIX).and_then(<[u8]>::split_last_chunk) {
            Some((home, uuid)) => {
                Cell::Outcome(RequestId { home: Key::new(unescape_home(home)), uuid: Uuid(*uuid) })
            }
            None => Cell::Value(Key::new(self.key)),
        };
        let (expiry, value) = match value.strip_prefix(&[2]).and_then(<[u8]>::split_first_chunk) {
            Some((unix_ms, value)) => (Expiry::from_unix_ms(u64::from_be_bytes(*unix_ms)), Some(value)),
            None => (Expiry::NEVER, value.strip_prefix(&[1])),
        };
        Write { version: Version::from_bytes(*version), cell, value: value.map(Value::new), expiry }
    }
}

#[derive(Default)]
pub struct Records {
    bytes: Vec<u8>,
    /// A piece of each one's key, and where the record begins.
    index: Vec<(u64, usize)>,
    listed: Vec<u8>,
}

/// Up to seven bytes, and then how many there are, or 8 if more follow.
fn piece(key: &[u8]) -> u64 {
    match key.first_chunk() {
        Some(bytes) => u64::from_be_bytes(*bytes) & !0xFF | 8,
        None => key.iter().rfold(0, |piece, &byte| piece >> 8 | u64::from(byte) << 56) | key.len() as u64,
    }
}

impl Records {
    pub fn bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.index[..])
    }

    /// Makes room for about so much at once. Growing by steps would leave as much again with the allocator.
    pub fn reserve(&mut self, bytes: usize) {
        self.bytes.reserve(bytes + bytes / 8);
        self.index.reserve(bytes / (Version::BYTES + size_of::<(u64, usize)>()));
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.index.clear();
    }

    pub fn push(&mut self, WriteView { version, cell, value, expiry }: WriteView) {
        self.index.push((0, self.bytes.len()));
        match cell {
            CellView::Value(key) => put_string(&mut self.bytes, key),
            CellView::Outcome(home, uuid) => {
                LISTING_PREFIX.clone_into(&mut self.listed);
                escape_home(home, &mut self.listed);
                self.listed.extend([0, 0]);
                self.listed.extend(uuid.0);
                put_string(&mut self.bytes, &self.listed);
            }
        }
        let unix_ms = expiry.unix_ms().to_be_bytes();
        let expiry = if expiry.is_set() { &unix_ms[..] } else { &[] };
        put_number(
            &mut self.bytes,
            (Version::BYTES + 1 + expiry.len() + value.map_or(0, <[u8]>::len)) as u64,
        );
        self.bytes.extend(version.to_bytes());
        self.bytes.push(if expiry.is_empty() { value.is_some().into() } else { 2 });
        self.bytes.extend_from_slice(expiry);
        self.bytes.extend_from_slice(value.unwrap_or_default());
    }

    /// Each key's newest record, in order. It sorts by a piece of the key at a time, so it compares only integers.
    pub fn newest(&mut self) -> impl Iterator<Item = Record<'_>> {
        let (bytes, index) = (&self.bytes, &mut self.index);
        let record = |start: usize| Record::at(&bytes[start..]);
        // Stretches of the index whose keys are alike up to a depth, or wholly. The first is on top.
        let mut stretches = vec![(0..index.len(), Some(0))];
        std::iter::from_fn(move || {
            loop {
                let (stretch, depth) = stretches.pop()?;
                let (mut end, entries) = (stretch.end, &mut index[stretch]);
                let Some(depth) = depth.filter(|_| entries.len() > 1) else {
                    return entries.iter().map(|entry| record(entry.1)).max_by_key(|record| record.rest);
                };
                entries.iter_mut().for_each(|entry| entry.0 = piece(&record(entry.1).key[depth..]));
                entries.sort_unstable_by_key(|entry| entry.0);
                for alike in entries.chunk_by(|a, b| a.0 == b.0).rev() {
                    stretches.push((end - alike.len()..end, (alike[0].0 as u8 == 8).then_some(depth + 7)));
                    end -= alike.len();
                }
            }
        })
    }
}
