//! New contents for some cells of a body, as bytes. A value that the body has is referred to, and not repeated.

use std::{fmt, iter};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use tessera_model::codec::{Reader, spell_number};

use crate::Body;

/// Room for those of a transfer.
const USUAL_BYTES: usize = 64;

/// Each is the number of a cell, one of these, and what that says.
const DELETED: u8 = 0;
const GIVEN: u8 = 1;
const COMPUTED: u8 = 2;

/// In the order of the cells.
#[derive(Clone, Default)]
pub(crate) struct Updates(SmallVec<[u8; USUAL_BYTES]>);

impl Updates {
    pub(super) fn delete(&mut self, cell: u16) {
        self.begin(cell, DELETED, []);
    }

    /// The value must lie in the body.
    pub(super) fn refer(&mut self, cell: u16, body: &Body, value: &[u8]) {
        self.begin(cell, GIVEN, [value.as_ptr().addr() - body.bytes().as_ptr().addr(), value.len()]);
    }

    pub(super) fn set(&mut self, cell: u16, value: &[u8]) {
        self.begin(cell, COMPUTED, [value.len()]);
        self.0.extend_from_slice(value);
    }

    #[inline]
    fn begin<const N: usize>(&mut self, cell: u16, kind: u8, numbers: [usize; N]) {
        spell_number(|byte| self.0.push(byte), cell.into());
        self.0.push(kind);
        numbers.into_iter().for_each(|number| spell_number(|byte| self.0.push(byte), number as u64));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn weight(&self) -> usize {
        self.0.len()
    }

    /// `None` deletes.
    #[inline]
    pub fn iter<'a>(&'a self, body: &'a Body) -> impl Iterator<Item = (u16, Option<&'a [u8]>)> {
        let mut rest = Reader(&self.0);
        iter::from_fn(move || {
            let cell = rest.number()?;
            Some((
                cell,
                read_value(&mut rest, body).expect("updates are read with the body that they were made of"),
            ))
        })
    }
}

#[inline(always)]
fn read_value<'a>(from: &mut Reader<'a>, body: &'a Body) -> Option<Option<&'a [u8]>> {
    Some(match from.byte()? {
        DELETED => None,
        GIVEN => Some(body.bytes().get(from.number::<usize>()?..)?.get(..from.number::<usize>()?)?),
        _ => Some(from.string()?),
    })
}

impl Serialize for Updates {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Updates {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(|bytes| Self(bytes.into()))
    }
}

impl fmt::Debug for Updates {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        tessera_model::Value::new(&self.0).fmt(f)
    }
}
