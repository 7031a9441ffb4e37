//! Telling the map which of this node's keys need [gatherers](crate::coordinator), and how many.
//!
//! A gatherer costs each transfer two hops and a wait for its star. So a key gets some only in a large cluster, and once it
//! keeps a replica busy. It keeps them for as long as its load lasts. None of this carries safety.

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_map::Change;
use tessera_model::{Instant, Key};

use super::Member;
use crate::context::Context;
use crate::replica::Adds;

/// The map is told what so many looks in a row have found: for more gatherers, and for fewer.
const RISING_LOOKS: i32 = 2;
const FALLING_LOOKS: i32 = 20;
/// More would send the key's replicas more stars than they can take, however few riders each has.
const GATHERERS_MAX: usize = 16;

#[derive(Default)]
pub(super) struct HotKeys {
    looked_at: Instant,
    /// How many looks in a row have found that the key needs more gatherers or, if it is negative, fewer.
    trends: BTreeMap<Key, i32>,
}

/// The number that the key should have instead, if the map's is far from it.
fn wanted(context: &Context, key: &Key, adds: Adds, period: Duration) -> Option<u8> {
    let (Context { map, limits, timing, .. }, known) = (context, context.map.gatherers_of(key));
    let needed = f64::from(adds.all) / period.as_secs_f64() / f64::from(limits.hot_adds);
    let most = (map.member_count() / 4).clamp(1, GATHERERS_MAX) as u8;
    let wanted = if known == 0 {
        let wait = timing.slow_delay().max(timing.round) * limits.hot_wait_percent / 100;
        (needed >= 1.0 && context.mean_wait() >= wait).then_some(needed as u8)?
    } else if needed < 0.5 || map.member_count() < limits.gathering_nodes {
        0
    } else if adds.lagging * 2 > adds.all {
        // The gatherers are at their limit, so the adds that get through say little of the demand.
        known.saturating_mul(2)
    } else {
        (!(0.25..2.0).contains(&(needed / f64::from(known)))).then_some(needed.ceil() as u8)?
    };
    Some(wanted.min(most)).filter(|&wanted| wanted != known)
}

impl Member {
    /// In each turn. It sets no timer, so an idle node looks only when it gossips.
    pub(super) fn watch_hot_keys(&mut self) {
        let (context, elapsed) = (&self.context, self.context.now() - self.hot_keys.looked_at);
        let (map, is_large) = (&context.map, context.map.member_count() >= context.limits.gathering_nodes);
        if elapsed < context.timing.slowness_period() || !is_large && map.hot_keys().is_empty() {
            return;
        }
        self.hot_keys.looked_at = context.now();
        let mut counts = BTreeMap::from_iter(self.replicas.take_heat());
        // A replica that is behind may have missed the adds.
        let is_ours = |key: &&Key| self.replicas.find(map.range_of(key).id).is_some_and(|it| it.is_current());
        for key in map.hot_keys().iter().map(|hot| &hot.key).filter(is_ours) {
            counts.entry(key.clone()).or_default();
        }
        let (before, mut changes) = (std::mem::take(&mut self.hot_keys.trends), Vec::new());
        for (key, adds) in counts {
            let Some(wanted) = wanted(context, &key, adds, elapsed) else {
                continue;
            };
            let trend = before.get(&key).copied().unwrap_or_default();
            let trend = if wanted > map.gatherers_of(&key) { trend.max(0) + 1 } else { trend.min(0) - 1 };
            if (trend >= RISING_LOOKS || trend <= -FALLING_LOOKS) && map.version().has_gatherers() {
                changes.push(Change::Gather(key, wanted));
            } else {
                self.hot_keys.trends.insert(key, trend);
            }
        }
        self.request_changes(changes);
    }
}
