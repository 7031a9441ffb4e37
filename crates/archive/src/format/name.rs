//! Objects' names. They sort by the time at which the object ends, so a listing from a time on has only what is new.
//! They also give the length of the head, so one request reads exactly that.

use tessera_model::{NodeId, Timestamp};
pub use xxhash_rust::xxh3::xxh3_128 as hash;

pub const SLICES: &str = "slices";
pub const IDLE: &str = "slices/idle";
pub const DOUBTED: &str = "slices/doubted";
pub const BASES: &str = "bases";

pub struct Parsed {
    pub to: Timestamp,
    pub writer: Option<NodeId>,
    pub head_bytes: u64,
    pub hash: u128,
}

/// Digits that sort as the number does.
pub fn number(number: u64) -> String {
    format!("{number:020}")
}

/// Whether an object, its upload or a period's folder may have this name within its folder. File servers and other programs
/// put entries of their own there, such as `.snapshot` or `lost+found`, which may be unreadable or hold old objects.
pub fn is_ours(name: &str) -> bool {
    let number = name.split('-').next().unwrap_or_default();
    number.len() == 20 && number.parse::<u64>().is_ok() && !name.contains('/')
}

pub fn period(start: Timestamp) -> String {
    format!("{SLICES}/{}", number(start.0))
}

pub fn object(folder: &str, to: Timestamp, writer: NodeId, head: &[u8]) -> String {
    format!("{folder}/{}-{writer}-{}-{:032x}", number(to.0), head.len(), hash(head))
}

/// The name under which an object of slices is set aside.
pub fn doubted(name: &str) -> String {
    format!("{DOUBTED}/{}", name.rsplit('/').next().unwrap_or_default())
}

pub fn parse(name: &str) -> Option<Parsed> {
    let fields: Vec<_> = name.rsplit('/').next()?.split('-').collect();
    let [to, writer, head_bytes, hash] = fields[..] else { return None };
    let hash = u128::from_str_radix(hash, 16).ok()?;
    let writer = writer.parse().ok().map(NodeId);
    Some(Parsed { to: Timestamp(to.parse().ok()?), writer, head_bytes: head_bytes.parse().ok()?, hash })
}
