//! The keys whose transfers across ranges go through a few nodes, their *gatherers*.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_model::{Key, NodeId, Span};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Health, Map, Member, Range, Refusal};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotKey {
    pub key: Key,
    /// How many it has in each region.
    pub gatherers: u8,
}

impl HotKey {
    /// Every epoch repeats them all.
    const COUNT_MAX: usize = 32;
    const BYTES_MAX: usize = 256;

    pub fn may_be(key: &[u8]) -> bool {
        key.len() <= Self::BYTES_MAX && Span::data().contains(key)
    }

    pub(crate) fn are_possible(all: &[Self]) -> bool {
        all.len() <= Self::COUNT_MAX && all.iter().all(|hot| hot.gatherers > 0 && Self::may_be(&hot.key))
    }
}

impl Map {
    #[inline]
    pub fn hot_keys(&self) -> &[HotKey] {
        self.header.extension.v10.as_ref().map_or(&[], |v10| &v10.hot_keys)
    }

    /// 0 unless the key is hot.
    #[inline]
    pub fn gatherers_of(&self, key: &[u8]) -> u8 {
        self.hot_keys().iter().find(|hot| *hot.key == *key).map_or(0, |hot| hot.gatherers)
    }

    /// Of the node's ranges that have a hot key, the one whose key has most gatherers.
    pub fn hottest_range_of(&self, node: NodeId) -> Option<&Range> {
        let ranges = self.hot_keys().iter().map(|hot| (hot.gatherers, &**self.range_of(&hot.key)));
        let held = ranges.filter(|(_, range)| range.holders().contains(&node));
        held.max_by_key(|&(gatherers, _)| gatherers).map(|(_, range)| range)
    }

    /// The nodes that may gather for this one, in the order in which the hot keys take them. They lie in its region, and
    /// hold no hot key, unless that would leave none.
    pub fn gatherers_near(&self, node: NodeId) -> Vec<NodeId> {
        let region = self.member(node).and_then(|member| member.profile.region());
        let holders =
            Vec::from_iter(self.hot_keys().iter().flat_map(|hot| self.range_of(&hot.key).holders()));
        let is_fit = |member: &&Arc<Member>| {
            member.standing.stays()
                && member.health == Health::Up
                && !member.room.slow
                && member.profile.region() == region
        };
        let mut nodes = Vec::from_iter(self.members().filter(is_fit).map(|member| member.id));
        if !nodes.iter().all(|node| holders.contains(node)) {
            nodes.retain(|node| !holders.contains(node));
        }
        nodes.sort_by_cached_key(|node| xxh3_64(&node.0.to_le_bytes()));
        nodes
    }

    pub(crate) fn set_gatherers(&mut self, key: &Key, gatherers: u8) -> Result<(), Refusal> {
        let mut all = self.hot_keys().to_vec();
        match all.iter_mut().find(|hot| hot.key == *key) {
            Some(hot) => hot.gatherers = gatherers,
            None => all.push(HotKey { key: key.clone(), gatherers }),
        }
        all.retain(|hot| hot.gatherers > 0);
        let is_news = all != self.hot_keys() && HotKey::are_possible(&all);
        let v10 = self.header.extension.v10.as_mut().filter(|_| is_news);
        v10.ok_or(Refusal::Outdated)?.hot_keys = all.into();
        Ok(())
    }
}
