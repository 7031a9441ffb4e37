//! Opens a closed store's RocksDB, for a test that changes or lists its tables.

use std::path::Path;

use rocksdb::{DB, Options};

/// RocksDB refuses a family that has more levels than it is told of, and moves tables into any further ones.
pub fn families() -> [(&'static str, Options); 3] {
    let mut tiered = Options::default();
    tiered.set_num_levels(tessera_store::LEVELS);
    tiered.set_disable_auto_compactions(true);
    [("short", Options::default()), ("long", tiered.clone()), ("outcomes", tiered)]
}

pub fn open(store: &Path) -> DB {
    DB::open_cf_with_opts(&Options::default(), store.join("rows-v2"), families()).unwrap()
}
