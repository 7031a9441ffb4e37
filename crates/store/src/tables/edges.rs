//! Ends the tables that compactions write where the node's ranges end.
//!
//! RocksDB adopts a copy into its last level only if no table there reaches across it. Otherwise the copy lies
//! higher up, and is written once or twice more, for which the disk must also keep room.
//! RocksDB's interface for this exists only in C++, so `edges.cc` implements it.
#![expect(unsafe_code, reason = "this is the border with C++")]

use std::slice;
use std::sync::Arc;

use parking_lot::RwLock;

/// A table with less than one part in this many of the usual size goes on, or small ranges would make many tiny ones.
const TABLE_PARTS: u64 = 64;

/// Those of one family.
pub struct Edges {
    /// In order.
    keys: RwLock<Vec<Vec<u8>>>,
    table_bytes_min: u64,
}

impl Edges {
    pub fn new(table_bytes: u64) -> Arc<Self> {
        Arc::new(Self { keys: RwLock::default(), table_bytes_min: table_bytes / TABLE_PARTS })
    }

    pub fn set(&self, mut keys: Vec<Vec<u8>>) {
        keys.sort_unstable();
        *self.keys.write() = keys;
    }

    /// The binding cannot set a partitioner but by name.
    pub fn apply_to(self: &Arc<Self>, mut options: rocksdb::Options) -> rocksdb::Options {
        // SAFETY: the call only keeps the hooks, and releases them once.
        unsafe { tessera_offer_edges(Hooks { edges: Box::new(Context(self.clone())), divide, release }) };
        options.get_options_from_string("sst_partitioner_factory=offered").expect("it was just offered")
    }

    fn divide(&self, last: &[u8], next: &[u8]) -> bool {
        let keys = self.keys.read();
        keys.get(keys.partition_point(|edge| **edge <= *last)).is_some_and(|edge| **edge <= *next)
    }
}

struct Context(Arc<Edges>);

#[repr(C)]
struct Hooks {
    edges: Box<Context>,
    divide: unsafe extern "C" fn(&Context, *const u8, usize, *const u8, usize, u64) -> bool,
    release: extern "C" fn(Box<Context>),
}

unsafe extern "C" {
    #[expect(improper_ctypes, reason = "C++ only hands the edges back")]
    fn tessera_offer_edges(hooks: Hooks);
}

unsafe extern "C" fn divide(
    Context(edges): &Context,
    last: *const u8,
    last_length: usize,
    next: *const u8,
    next_length: usize,
    table_bytes: u64,
) -> bool {
    // SAFETY: the caller lends so many bytes for the length of the call.
    let (last, next) =
        unsafe { (slice::from_raw_parts(last, last_length), slice::from_raw_parts(next, next_length)) };
    table_bytes >= edges.table_bytes_min && edges.divide(last, next)
}

extern "C" fn release(_: Box<Context>) {}
