//! The times at which the outcomes in RocksDB were named.
//!
//! Nearly every load of an outcome is for a request that is newer than all of them, and needs no
//! search. The newest time alone would do, but for one request from a clock that is an hour ahead.
//! So the newest few are listed, and only what is older than those is summed up in a bound.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessera_model::Timestamp;

use crate::cell::{self, Family};

const LISTED_MAX: usize = 256;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Times {
    /// Any time up to this may be there.
    bound: Timestamp,
    listed: BTreeSet<Timestamp>,
}

impl Times {
    pub fn may_hold(&self, time: Timestamp) -> bool {
        time <= self.bound || self.listed.contains(&time)
    }

    pub fn note(&mut self, family: Family, key: &[u8]) {
        if family == Family::Outcomes
            && let Some(time) = cell::outcome_time(key)
        {
            self.add(time);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.bound = self.bound.max(other.bound);
        other.listed.iter().for_each(|time| self.add(*time));
    }

    fn add(&mut self, time: Timestamp) {
        if time > self.bound && self.listed.insert(time) && self.listed.len() > LISTED_MAX {
            self.bound = self.bound.max(self.listed.pop_first().expect("the list is not empty"));
        }
    }
}
