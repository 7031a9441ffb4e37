//! The row of the system range that has the map's last change.

use tessera_map::Delta;

use crate::writes::Writes;

pub const DELTA_KEY: &[u8] = b"\xffdelta";

/// The delta that a transaction on the system range wrote. One that does not decode is a lie, and changes no map.
pub fn delta_in(writes: &Writes) -> Option<Delta> {
    let write = writes.iter().find(|write| write.cell.key() == DELTA_KEY)?;
    postcard::from_bytes(write.value?).ok()
}
