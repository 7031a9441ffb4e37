//! The vocabulary that clients and nodes share: names, times, keys and transactions.

pub mod codec;
mod entries;
mod id;
mod key;
mod lifetime;
mod listing;
mod row;
mod transaction;
mod view;
pub mod warm;

pub use entries::*;
pub use id::*;
pub use key::*;
pub use lifetime::*;
pub use listing::*;
pub use row::*;
pub use transaction::*;
pub use view::*;

/// What an allocation, a tag and a length add to the bytes of anything that is weighed.
pub const OVERHEAD_BYTES: usize = 32;

/// A hash that is the same on every machine and in every version.
pub fn digest(value: &impl serde::Serialize) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(value).expect("our types can be encoded"))
}
