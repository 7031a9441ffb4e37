//! Tessera's protocol, as a state machine without sockets, threads, disks or clocks.

mod config;
pub mod disk;
mod id;
mod key;
pub mod map;
mod node;
pub mod placement;
pub mod report;
mod transaction;

pub use config::{Config, Limits, Timing};
pub use id::*;
pub use key::{Cell, Key, Opaque, RequestId, Row, Span, Uuid, Value};
pub use node::{Block, Entry, Envelope, Exit, Node, Output, Replay};
pub use transaction::*;

/// A hash that is the same on every machine and in every version.
fn digest(value: &impl serde::Serialize) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(value).expect("protocol types can be encoded"))
}
