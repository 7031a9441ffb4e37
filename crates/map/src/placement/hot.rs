//! Keeping hot ranges apart, and on fast machines.
//!
//! A range is *hot* if it is a good part of what one node should carry. Once cooler ranges have filled the other nodes,
//! none has room for it. So hot ranges are placed as if they were alone, and `balance` then moves the cooler ones out of
//! their way. Each such move leaves both nodes well below what the first had of hot ranges, so none comes round again.

use std::collections::BTreeMap;

use tessera_model::NodeId;

use super::account::{Account, Measure};
use super::ledger::{Ledger, Prospect};
use crate::{Gauge, Move, Reason};

/// Of the load of the mean node.
const HOT_SHARE: f64 = 0.25;
/// A node whose hot ranges take less of its share gives up cooler ones instead.
const CROWDED_SHARE: f64 = 0.5;
/// Hot ranges must keep the old node this many times as busy as they will the new one.
const MARGIN: f64 = 1.3;
/// The same for a node's only hot range, which can only go to a faster machine. Its coordinator looks slower than it is,
/// and so will the next one. The second figure is for a range that has lately come here for its load.
const LONE_MARGINS: (f64, f64) = (2.0, 4.0);

impl<'a> Ledger<'a> {
    pub fn is_hot(&self, gauge: Gauge) -> bool {
        let all = self.map.census().total.load as f64 * self.data_shape.replicas as f64;
        gauge.usage.load as f64 > all / self.staying as f64 * HOT_SHARE
    }

    /// The best move of a hot range from one of these strained nodes.
    pub fn part_hot_ranges(&self, strained: &[NodeId]) -> Option<Prospect<'a>> {
        strained.first()?;
        let all = self.map.ranges().map(|range| (&**range, self.map.gauge(range.id)));
        let (hot, mut loads) =
            (Vec::from_iter(all.filter(|&(_, gauge)| self.is_hot(gauge))), BTreeMap::new());
        for (range, gauge) in &hot {
            range.destination().iter().for_each(|&node| *loads.entry(node).or_insert(0) += gauge.usage.load);
        }
        let hot_load = |account: &Account| loads.get(&account.id()).copied().unwrap_or(0);
        let mut offers = vec![];
        for &(range, gauge) in hot.iter().filter(|(range, gauge)| range.step().is_none() && !gauge.guessed) {
            for from in
                range.replicas().iter().filter(|node| strained.contains(node)).map(|&node| &self[node])
            {
                let (load, crowding) =
                    (gauge.usage.load, hot_load(from) as f64 / self.scale(Measure::Load, from));
                let is_new = |last: &Move| last.reason == Reason::Load && last.to == Some(from.id());
                let margin = match hot_load(from) > load {
                    true => MARGIN,
                    false if self.recent_moves(range).last().is_some_and(is_new) => LONE_MARGINS.1,
                    false => LONE_MARGINS.0,
                };
                for to in self.accounts.iter().filter(|_| crowding > CROWDED_SHARE) {
                    let (heat, busyness) =
                        (to.busyness(hot_load(to) + load), to.busyness(to.usage.load + load));
                    // The new node has all of it until it has given up cooler ranges.
                    let is_bearable = crowding > 1.0 || busyness < from.busyness(from.usage.load);
                    if is_bearable && heat * margin < from.busyness(hot_load(from)) {
                        let worst = heat.max(from.busyness(hot_load(from) - load));
                        offers.push((worst + busyness, range, from.id(), to.id()));
                    }
                }
            }
        }
        offers.sort_by(|one, other| one.0.total_cmp(&other.0));
        offers.into_iter().find_map(|(_, range, from, to)| self.optional(range, from, to, Reason::Load))
    }
}
