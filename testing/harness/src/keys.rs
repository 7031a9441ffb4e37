//! The keys and ids that the harness uses.

use tessera_check::Keys;
use tessera_map::Range;
use tessera_model::{Key, RequestId, Uuid};

const RANGES_PER_REGION: usize = 4;

/// More load gets more keys, so that conflicts stay about as likely.
pub fn region(prefix: &str, rate: u32) -> Keys {
    let slots = (rate as usize / 50).max(24);
    Keys { prefix: prefix.into(), slots, writes_per_group: Some(64), value_bytes_max: 300 }
}

pub fn splits(keys: &Keys) -> impl Iterator<Item = Key> {
    (0..RANGES_PER_REGION).map(|range| keys.slot_start(range * keys.slots / RANGES_PER_REGION))
}

pub fn fresh_id(home: Key) -> RequestId {
    RequestId { home, uuid: Uuid(uuid::Uuid::now_v7().into_bytes()) }
}

/// The range's first key that a client may use.
pub fn home_in(range: &Range) -> Key {
    range.span.start.clone().max(Key::new([0]))
}
