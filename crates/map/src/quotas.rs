//! The limits that an operator has put on callers. Each node keeps to them by itself.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_model::Epoch;

use crate::{Map, Refusal};

/// What one caller may ask of each node in a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub requests: Option<NonZeroU64>,
    pub rows: Option<NonZeroU64>,
}

/// By the name in a caller's certificate, or without TLS by its IP address. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Quotas(Arc<BTreeMap<String, Quota>>);

impl Quotas {
    /// Of all together, which every epoch repeats.
    const BYTES_MAX: usize = 16 << 10;
}

impl Map {
    #[inline]
    pub fn quota_of(&self, caller: &str) -> Option<Quota> {
        self.header.extension.v10.as_ref()?.quotas.0.get(caller).copied()
    }

    pub fn quotas(&self) -> impl Iterator<Item = (&str, Quota)> {
        let all = self.header.extension.v10.iter().flat_map(|v10| v10.quotas.0.iter());
        all.map(|(caller, &quota)| (caller.as_str(), quota))
    }

    /// The first map of a cluster that takes these over from another, if its version has them.
    #[must_use]
    pub fn with_quotas(mut self, quotas: BTreeMap<String, Quota>) -> Self {
        assert_eq!(self.epoch(), Epoch(1), "a later map changes only by a new epoch");
        if let Some(v10) = &mut self.header.extension.v10 {
            v10.quotas = Quotas(quotas.into());
        }
        self
    }

    /// A quota without a limit removes the caller's.
    pub(crate) fn set_quota(&mut self, caller: &str, quota: Quota) -> Result<(), Refusal> {
        let quotas = &mut self.header.extension.v10.as_mut().ok_or(Refusal::Outdated)?.quotas;
        let mut all = BTreeMap::clone(&quotas.0);
        all.insert(caller.into(), quota);
        all.retain(|_, quota| *quota != Quota::default());
        if all.keys().map(|caller| caller.len() + size_of::<Quota>()).sum::<usize>() > Quotas::BYTES_MAX {
            return Err(Refusal::TooManyQuotas);
        }
        quotas.0 = all.into();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tessera_model::ClusterId;

    use super::*;
    use crate::{Change, ClusterVersion};

    #[test]
    fn quotas_need_version_10_and_are_bounded_but_can_always_be_removed() {
        let mut map = Map::found(ClusterId(1), Default::default(), vec![], vec![]);
        let quota = Quota { requests: NonZeroU64::new(5), rows: None };
        let set = |number: u32, quota| Change::Quota(format!("{number:0>1000}"), quota);
        let older = map.clone().beginning_at(ClusterVersion::V9);
        assert_eq!(older.draft([&set(0, quota)]).1, [Err(Refusal::Outdated)]);
        let (delta, results) = map.draft(&Vec::from_iter((0..17).map(|number| set(number, quota))));
        assert_eq!(results[15..], [Ok(()), Err(Refusal::TooManyQuotas)]);
        map = map.advance(&delta.unwrap()).unwrap();
        map = map.advance(&map.draft([&set(3, Quota::default())]).0.unwrap()).unwrap();
        assert_eq!(map.quotas().count(), 15);
        assert_eq!([2, 3].map(|number| map.quota_of(&format!("{number:0>1000}"))), [Some(quota), None]);
    }
}
