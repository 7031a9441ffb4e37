//! RocksDB shows us each row that it compacts. That is where old outcomes are dropped, and the pace kept.

use std::ffi::CStr;
use std::sync::Arc;
use std::time::Instant;
use std::{mem, thread};

use parking_lot::Mutex;
use rocksdb::CompactionDecision;
use rocksdb::compaction_filter::CompactionFilter;
use rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};

use super::expiry::Expiry;
use super::pace::Pace;

const NAME: &CStr = c"tessera";
/// A compaction rests after this much.
const STEP_BYTES: usize = 256 << 10;

/// Makes a filter for each compaction of one family.
pub struct Filters {
    pub pace: Arc<Pace>,
    /// For the family of outcomes.
    pub expiry: Option<Arc<Mutex<Expiry>>>,
}

impl CompactionFilterFactory for Filters {
    type Filter = Filter;

    fn create(&mut self, context: CompactionFilterContext) -> Filter {
        Filter {
            pace: self.pace.clone(),
            reclaiming: context.is_manual_compaction,
            bytes_since_rest: 0,
            expiry: self.expiry.as_ref().map(|expiry| expiry.lock().clone()),
            key: Vec::new(),
        }
    }

    fn name(&self) -> &CStr {
        NAME
    }
}

pub struct Filter {
    pace: Arc<Pace>,
    reclaiming: bool,
    bytes_since_rest: usize,
    /// A copy, which needs no lock.
    expiry: Option<Expiry>,
    key: Vec<u8>,
}

impl CompactionFilter for Filter {
    fn filter(&mut self, _level: u32, key: &[u8], stored: &[u8]) -> CompactionDecision {
        self.bytes_since_rest += key.len() + stored.len();
        if self.bytes_since_rest >= STEP_BYTES {
            let bytes = mem::take(&mut self.bytes_since_rest);
            thread::sleep(self.pace.rest_after(bytes, self.reclaiming, Instant::now()));
        }
        let Some(expiry) = &self.expiry else { return CompactionDecision::Keep };
        key.clone_into(&mut self.key);
        if expiry.has_passed(&self.key) { CompactionDecision::Remove } else { CompactionDecision::Keep }
    }

    fn name(&self) -> &CStr {
        NAME
    }
}
