//! Ends the tables that compactions write where the node's ranges end.
//!
//! RocksDB adopts a copy into its last level only if no table there reaches across it. Otherwise the copy lies
//! higher up, and is written once or twice more, for which the disk must also keep room.
//! RocksDB's interface for this exists only in C++, so `edges.cc` implements it.
#![expect(unsafe_code, reason = "this is the border with C++")]

use std::ffi::c_void;
use std::slice;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::RwLock;

use crate::cell::Bounds;

/// A table with less than one part in this many of the usual size goes on, or small ranges would make many tiny ones.
const TABLE_PARTS: u64 = 64;

/// Those of one family.
pub struct Edges {
    /// In order.
    keys: RwLock<Vec<Vec<u8>>>,
    /// Two more, for a while.
    asked: RwLock<Option<Bounds>>,
    table_bytes_min: u64,
    cuts_all: AtomicBool,
}

impl Edges {
    pub fn new(table_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            keys: RwLock::default(),
            asked: RwLock::default(),
            table_bytes_min: table_bytes / TABLE_PARTS,
            cuts_all: AtomicBool::default(),
        })
    }

    pub fn set(&self, mut keys: Vec<Vec<u8>>) {
        keys.sort_unstable();
        *self.keys.write() = keys;
    }

    pub fn cut_all(&self, cuts_all: bool) {
        self.cuts_all.store(cuts_all, Relaxed);
    }

    /// Meanwhile even the smallest table ends at each edge, and at the ends of these keys. One thread at a time.
    pub fn cutting_at<T>(&self, keys: &Bounds, work: impl FnOnce() -> T) -> T {
        *self.asked.write() = Some(keys.clone());
        let result = work();
        *self.asked.write() = None;
        result
    }

    /// The binding cannot set a partitioner but by name.
    pub fn apply_to(self: &Arc<Self>, mut options: rocksdb::Options) -> rocksdb::Options {
        let hooks = Hooks { edges: Box::new(Context(self.clone())), table_bytes_min, find, release };
        // SAFETY: the call only keeps the hooks, and releases them once.
        unsafe { tessera_offer_edges(hooks) };
        options.get_options_from_string("sst_partitioner_factory=offered").expect("it was just offered")
    }
}

struct Context(Arc<Edges>);

type Take = unsafe extern "C" fn(*mut c_void, *const u8, usize);

#[repr(C)]
struct Hooks {
    edges: Box<Context>,
    table_bytes_min: extern "C" fn(&Context) -> u64,
    find: unsafe extern "C" fn(&Context, *const u8, usize, Take, *mut c_void),
    release: extern "C" fn(Box<Context>),
}

unsafe extern "C" {
    #[expect(improper_ctypes, reason = "C++ only hands the edges back")]
    fn tessera_offer_edges(hooks: Hooks);
}

/// Gives `take` the first edge above the key, or an empty one.
unsafe extern "C" fn find(
    Context(edges): &Context,
    key: *const u8,
    length: usize,
    take: Take,
    to: *mut c_void,
) {
    // SAFETY: the caller lends so many bytes for the length of the call.
    let (key, keys) = (unsafe { slice::from_raw_parts(key, length) }, edges.keys.read());
    let (edge, asked) = (keys.get(keys.partition_point(|edge| **edge <= *key)), edges.asked.read());
    let asked = asked.iter().flat_map(|keys| [&keys.start, &keys.end]).filter(|end| ***end > *key);
    let edge = asked.chain(edge).min().map_or(&[][..], |edge| edge);
    // SAFETY: the caller gives a function and the argument that it is meant for.
    unsafe { take(to, edge.as_ptr(), edge.len()) }
}

extern "C" fn table_bytes_min(Context(edges): &Context) -> u64 {
    if edges.cuts_all.load(Relaxed) || edges.asked.read().is_some() { 0 } else { edges.table_bytes_min }
}

extern "C" fn release(_: Box<Context>) {}
