//! Filters that take no memory for ledger rows and outcomes, which would otherwise need more than the indexes do.
//!
//! Those keys [show their request's id](Family::id_in), which goes by time, and a run has the rows of one stretch of time.
//! So a table's filter has only the least and the greatest id, after a Bloom filter of all other keys. A load of an old row
//! then reads one run, and a new id is in none. A table without ids has the Bloom filter alone.
//!
//! ```text
//! filter   Bloom filter, the table's [`Reaches`] and [`Endings`], their length (u16), its ids as [`Suffixes`], [`END`]
//! ```
//!
//! RocksDB's interface for this exists only in C++, so `id_filters.cc` implements it.
#![expect(unsafe_code, reason = "this is the border with C++")]

use std::ffi::{CString, c_char, c_void};
use std::slice;
use std::sync::Once;

use super::summaries::{Endings, Reaches, Suffixes};
use super::tuning::FILTER_BITS;
use crate::cell::Family;

/// RocksDB reserves such an end for later kinds of filter. So release 0.9.0 takes this one to hold every key.
const END: [u8; 5] = [0x9C, 1, 0, 0, 0];

/// For a family in [`Family::TIERED`]. The binding cannot set such a policy but by name.
pub fn apply_to(options: &mut rocksdb::Options, family: Family) -> rocksdb::Options {
    static REGISTERED: Once = Once::new();
    REGISTERED.call_once(|| {
        for family in Family::TIERED {
            let hooks = Hooks { family, begin, add, finish, release, bloom_bytes, judge };
            let name = CString::new(name_of(family)).expect("it has no zero");
            // SAFETY: the call copies the name.
            unsafe { tessera_register_id_filter(name.as_ptr(), hooks, FILTER_BITS) }
        }
    });
    let named = format!("block_based_table_factory={{filter_policy={}}}", name_of(family));
    options.get_options_from_string(named).expect("it was just registered")
}

/// As a table's properties have it.
pub fn name_of(family: Family) -> String {
    format!("tessera.ids.{}", family.name())
}

pub fn reaches_in(filter: &[u8]) -> Option<Reaches> {
    Some(Reaches::decode(split(filter)?.1))
}

pub fn endings_in(filter: &[u8]) -> Option<Endings> {
    Endings::decode(split(filter)?.1)
}

/// The Bloom filter, the reaches and the ids. `None` if it is only the first.
#[inline]
fn split(filter: &[u8]) -> Option<(&[u8], &[u8], Suffixes)> {
    let (rest, ids) = filter.strip_suffix(&END)?.split_last_chunk()?;
    let (rest, length) = rest.split_last_chunk()?;
    let (bloom, reaches) = rest.split_at(rest.len().checked_sub(u16::from_le_bytes(*length).into())?);
    Some((bloom, reaches, Suffixes::decode(ids)))
}

/// What follows the Bloom filter, while it is built.
struct Tail {
    family: Family,
    reaches: Reaches,
    endings: Endings,
    ids: Suffixes,
}

#[repr(u8)]
enum Verdict {
    Lacks,
    MayHold,
    AskBloom,
}

type Take = unsafe extern "C" fn(*mut c_void, *const u8, usize);

#[repr(C)]
struct Hooks {
    family: Family,
    begin: extern "C" fn(Family) -> Box<Tail>,
    add: unsafe extern "C" fn(&mut Tail, *const u8, usize) -> bool,
    finish: unsafe extern "C" fn(&Tail, Take, *mut c_void),
    release: extern "C" fn(Box<Tail>),
    bloom_bytes: unsafe extern "C" fn(*const u8, usize) -> usize,
    judge: unsafe extern "C" fn(Family, *const u8, usize, *const u8, usize) -> Verdict,
}

unsafe extern "C" {
    #[expect(improper_ctypes, reason = "C++ only hands the tail back")]
    fn tessera_register_id_filter(name: *const c_char, hooks: Hooks, bits_per_key: f64);
}

/// # Safety
/// The caller of the hook lends so many bytes for the length of the call. Without any, the pointer may be null.
unsafe fn lent<'a>(bytes: *const u8, length: usize) -> &'a [u8] {
    // SAFETY: as above.
    if length == 0 { &[] } else { unsafe { slice::from_raw_parts(bytes, length) } }
}

extern "C" fn begin(family: Family) -> Box<Tail> {
    Box::new(Tail { family, reaches: Reaches::default(), endings: Endings::default(), ids: Suffixes::NONE })
}

/// Returns whether the key has an id.
unsafe extern "C" fn add(tail: &mut Tail, key: *const u8, length: usize) -> bool {
    // SAFETY: C++ lends the key.
    let key = unsafe { lent(key, length) };
    if tail.family == Family::Long {
        tail.reaches.add(key);
        tail.endings.add(key);
    }
    tail.family.id_in(key).inspect(|id| tail.ids.add(*id)).is_some()
}

unsafe extern "C" fn finish(Tail { reaches, endings, ids, .. }: &Tail, take: Take, to: *mut c_void) {
    let reaches = [reaches.encode(), endings.encode()].concat();
    let bytes = [&reaches[..], &(reaches.len() as u16).to_le_bytes(), &ids.encode(), &END].concat();
    // SAFETY: the caller gives a function and the argument that it is meant for.
    unsafe { take(to, bytes.as_ptr(), bytes.len()) }
}

extern "C" fn release(_: Box<Tail>) {}

unsafe extern "C" fn bloom_bytes(filter: *const u8, length: usize) -> usize {
    // SAFETY: C++ lends the filter.
    split(unsafe { lent(filter, length) }).map_or(length, |(bloom, ..)| bloom.len())
}

unsafe extern "C" fn judge(
    family: Family,
    filter: *const u8,
    filter_length: usize,
    key: *const u8,
    length: usize,
) -> Verdict {
    // SAFETY: C++ lends both.
    let (filter, key) = unsafe { (lent(filter, filter_length), lent(key, length)) };
    match family.id_in(key) {
        None => Verdict::AskBloom,
        Some(id) if split(filter).is_some_and(|(.., ids)| !ids.checked().contains(&id)) => Verdict::Lacks,
        Some(_) => Verdict::MayHold,
    }
}
