//! RocksDB shows us each outcome that it compacts, and those that have expired are dropped there.

use std::ffi::CStr;
use std::sync::Arc;

use parking_lot::Mutex;
use rocksdb::CompactionDecision;
use rocksdb::compaction_filter::CompactionFilter;
use rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};

use super::expiry::Expiry;

const NAME: &CStr = c"tessera";

/// Makes a filter for each compaction.
pub struct Filters(pub Arc<Mutex<Expiry>>);

impl CompactionFilterFactory for Filters {
    type Filter = Filter;

    fn create(&mut self, _: CompactionFilterContext) -> Filter {
        Filter { expiry: self.0.lock().clone(), key: Vec::new() }
    }

    fn name(&self) -> &CStr {
        NAME
    }
}

pub struct Filter {
    /// A copy, which needs no lock.
    expiry: Expiry,
    key: Vec<u8>,
}

impl CompactionFilter for Filter {
    fn filter(&mut self, _level: u32, key: &[u8], _stored: &[u8]) -> CompactionDecision {
        key.clone_into(&mut self.key);
        if self.expiry.has_passed(&self.key) { CompactionDecision::Remove } else { CompactionDecision::Keep }
    }

    fn name(&self) -> &CStr {
        NAME
    }
}
