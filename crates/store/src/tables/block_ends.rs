//! Keeps a table's index small beside its blocks, however long the keys are.
//!
//! The index stays in memory, and has a key for each block that tells it from the next. Between long keys that differ
//! only at their ends, that key is as long as they are. So a block goes on until it is 64 times as long as that key.
//! The format is the same as with blocks of one size. RocksDB's interface for this exists only in C++, so
//! `block_ends.cc` implements it.
#![expect(unsafe_code, reason = "this is the border with C++")]

unsafe extern "C" {
    safe fn tessera_register_block_ends();
}

/// The binding cannot set such a policy but by name.
pub fn apply_to(options: &mut rocksdb::Options) -> rocksdb::Options {
    tessera_register_block_ends();
    let named = "block_based_table_factory={flush_block_policy_factory=ShortIndex}";
    options.get_options_from_string(named).expect("it was just registered")
}
