//! RocksDB shows us each row that it compacts, and those that have expired are dropped there.
//!
//! It leaves a tombstone unless it knows that no older row lies beneath, so none is uncovered.

use std::ffi::CStr;
use std::sync::Arc;

use parking_lot::Mutex;
use rocksdb::CompactionDecision;
use rocksdb::compaction_filter::CompactionFilter;
use rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};

use super::expiry::Expiry;
use crate::cell::{self, Family};
use crate::row_checksum;

const NAME: &CStr = c"tessera";

/// Makes a filter for each compaction.
pub struct Filters(pub Family, pub Arc<Mutex<Expiry>>);

impl CompactionFilterFactory for Filters {
    type Filter = Filter;

    fn create(&mut self, _: CompactionFilterContext) -> Filter {
        let (family, expiry) = (self.0, self.1.lock());
        let expiry = if family == Family::Outcomes { expiry.clone() } else { expiry.for_values() };
        Filter { family, expiry, key: Vec::new() }
    }

    fn name(&self) -> &CStr {
        NAME
    }
}

pub struct Filter {
    family: Family,
    /// A copy, which needs no lock.
    expiry: Expiry,
    key: Vec<u8>,
}

impl Filter {
    fn has_passed(&mut self, key: &[u8], stored: &[u8]) -> bool {
        if self.family == Family::Outcomes {
            key.clone_into(&mut self.key);
            return self.expiry.has_passed(&self.key);
        }
        let expiry = cell::expiry_of(stored).time();
        if expiry >= self.expiry.limit {
            return false;
        }
        key.clone_into(&mut self.key);
        // A flipped bit must not pass for an early expiry.
        self.expiry.has_value_passed(&self.key, expiry) && row_checksum::holds(key, stored)
    }
}

impl CompactionFilter for Filter {
    fn filter(&mut self, _level: u32, key: &[u8], stored: &[u8]) -> CompactionDecision {
        if self.has_passed(key, stored) { CompactionDecision::Remove } else { CompactionDecision::Keep }
    }

    fn name(&self) -> &CStr {
        NAME
    }
}
