//! Drops old outcomes as compaction comes across them.
//!
//! The horizons are kept only in memory. Forgetting one keeps outcomes longer, which is always safe.

use std::sync::{Arc, Mutex};

use rangemap::RangeMap;
use rocksdb::CompactionDecision;
use rocksdb::compaction_filter::CompactionFilter;
use rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};
use tessera_protocol::{Span, Timestamp};

use crate::cell::{self, Family};
use crate::lock;

type Horizons = RangeMap<Vec<u8>, Timestamp>;

#[derive(Clone, Default)]
pub struct Expiry(Arc<Mutex<Horizons>>);

impl Expiry {
    pub fn set(&self, span: &Span, before: Timestamp) {
        if !span.is_empty() {
            lock(&self.0).insert(Family::Outcomes.bounds(span), before);
        }
    }

    pub fn unset(&self, span: &Span) {
        if !span.is_empty() {
            lock(&self.0).remove(Family::Outcomes.bounds(span));
        }
    }
}

impl CompactionFilterFactory for Expiry {
    type Filter = Filter;

    fn create(&mut self, _: CompactionFilterContext) -> Filter {
        Filter { horizons: lock(&self.0).clone(), key: Vec::new() }
    }

    fn name(&self) -> &std::ffi::CStr {
        c"expiry"
    }
}

/// Serves one compaction, without a lock.
pub struct Filter {
    horizons: Horizons,
    key: Vec<u8>,
}

impl CompactionFilter for Filter {
    fn filter(&mut self, _level: u32, key: &[u8], _value: &[u8]) -> CompactionDecision {
        key.clone_into(&mut self.key);
        match (cell::outcome_uuid(key), self.horizons.get(&self.key)) {
            (Some(uuid), Some(horizon)) if uuid.time() < *horizon => CompactionDecision::Remove,
            _ => CompactionDecision::Keep,
        }
    }

    fn name(&self) -> &std::ffi::CStr {
        c"expiry"
    }
}
