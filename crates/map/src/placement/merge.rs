//! Merging narrow neighbours, while there are more ranges than the nodes need.
//!
//! Neighbours are paired off, the cheapest to bring together first, and one of each pair goes to the nodes of the other.
//! Each such move makes its pair cheaper, so the next plan finds the same pairs although nothing is remembered.

use tessera_model::{Key, NodeId, Span};

use super::account::{Account, Measure};
use super::ledger::{Ledger, Prospect};
use crate::{Boundary, Change, Range, Reason, Usage};

/// Bounds the time that one plan takes.
const PAIRS_PER_PLAN: usize = 256;
/// A move of an empty range costs about as much as a copy of this size.
const MOVE_BYTES: u64 = 1 << 20;
/// The larger range of a pair moves if that leaves the nodes more even, unless it is over this many times the smaller.
const DETOUR_MAX: u64 = 2;
/// A node that is further above its share, as a part of that, is brought no range. Balancing relieves it first.
const SURPLUS_MAX: f64 = 0.25;

type Neighbours<'a> = [&'a Range; 2];

impl<'a> Ledger<'a> {
    /// Balancing leaves these ranges alone, since their merges would only bring them back.
    pub fn pair_off(&mut self) -> Vec<Neighbours<'a>> {
        let map = self.map;
        let spare = map.census().data_ranges().saturating_sub(self.limits.ranges_min).min(PAIRS_PER_PLAN);
        let starts = map.census().dormant.iter().filter(|_| spare > 0);
        let dormant = Vec::from_iter(starts.map(|start| &**map.range_of(start)));
        let mut candidates =
            Vec::from_iter(dormant.array_windows().copied().filter(|&it| self.may_merge(it)));
        candidates.sort_by_cached_key(|pair| {
            let ([left, right], bytes) = (pair.map(Range::destination), pair.map(|it| self.cost_of_move(it)));
            let moves = right.iter().filter(|node| !left.contains(node)).count() as u64;
            (moves.saturating_mul(bytes[0].min(bytes[1])), bytes[0].saturating_add(bytes[1]))
        });
        let mut pairs = vec![];
        for pair @ [left, right] in candidates {
            if pairs.len() == spare {
                break;
            }
            let is_free = pair.iter().all(|range| !self.paired.contains(&range.id));
            let is_on_its_way = || pair.iter().any(|range| range.movement.is_some());
            if is_free
                && (left.replicas() == right.replicas()
                    || is_on_its_way()
                    || !self.approaches(pair).is_empty())
            {
                self.paired.extend(pair.map(|range| range.id));
                pairs.push(pair);
            }
        }
        pairs
    }

    /// Nothing depends on a merge, so each node takes one copy at a time, and keeps its other slots for what is urgent.
    pub fn merge(&mut self, pairs: Vec<Neighbours<'a>>) {
        let mut merges = 0;
        for pair @ [left, right] in pairs {
            let is_ready = |range: &Range| {
                self.check_movable(range).is_ok()
                    && range.replicas().iter().all(|&node| !self.is_disturbed(node))
            };
            if self.is_full() || !pair.into_iter().all(is_ready) {
                continue;
            }
            if left.replicas() != right.replicas() {
                let is_free = |&(range, from, to): &_| {
                    self.optional(range, from, to, Reason::Merge).filter(|_| self[to].arriving == 0)
                };
                let best = self.approaches(pair).first().and_then(is_free);
                best.into_iter().for_each(|prospect| self.start(prospect));
            } else if merges < self.staying {
                merges += 1;
                self.propose(Change::Merge(left.id, right.id));
            }
        }
    }

    fn may_merge(&self, pair @ [left, right]: Neighbours) -> bool {
        let is_kept = || match right.boundary() {
            Boundary::Free => false,
            Boundary::Operator => true,
            Boundary::Load(since) => since > self.recent_after,
        };
        left.span.end == right.span.start && !is_kept() && self.limits.allows_merge(self.map, pair)
    }

    fn cost_of_move(&self, range: &Range) -> u64 {
        self.map.gauge(range.id).usage.bytes.saturating_add(MOVE_BYTES)
    }

    /// The moves that bring the two nearer, whether or not they can start now. The best comes first.
    fn approaches(&self, [left, right]: Neighbours<'a>) -> Vec<(&'a Range, NodeId, NodeId)> {
        let mut moves = vec![];
        for (range, other) in [(right, left), (left, right)] {
            if self.cost_of_move(range) / DETOUR_MAX > self.cost_of_move(other) {
                continue;
            }
            let (usage, nearer) = (self.map.gauge(range.id).usage, self.nearer_neighbour(range, other));
            let stays = |node| nearer.into_iter().chain([other]).any(|it| it.replicas().contains(node));
            for &from in range.replicas().iter().filter(|node| !stays(node)) {
                let suits = |&&to: &&NodeId| {
                    self.is_allowed(&Prospect::new(range, Some(from), Some(to), Reason::Merge))
                        && self.can_bear(&self[to], usage)
                };
                moves.extend(other.replicas().iter().filter(suits).map(|&to| (range, from, to)));
            }
        }
        moves.sort_by_cached_key(|&(_, from, to)| {
            (self.fullness(&self[to]) - self.fullness(&self[from]), self[to].arriving)
        });
        moves
    }

    /// The range on the far side from `other`, if it could merge with that one and shares more nodes with it. Its last move
    /// there may be barred, and the range would go to and fro if it then set out for `other`.
    fn nearer_neighbour(&self, range: &'a Range, other: &Range) -> Option<&'a Range> {
        let pair: Neighbours = if other.span.end == range.span.start {
            [range, self.map.range_of(&range.span.end)]
        } else {
            let before = Span { start: Key::default(), end: range.span.start.clone() };
            [self.map.ranges_over(&before).next_back()?, range]
        };
        let far = pair.into_iter().find(|it| it.id != range.id)?;
        let shared = |it: &Range| it.replicas().iter().filter(|node| range.replicas().contains(node)).count();
        let is_dormant = self.map.census().dormant.contains(&far.span.start);
        (is_dormant && shared(far) > shared(other) && self.may_merge(pair)).then_some(far)
    }

    fn can_bear(&self, account: &Account, usage: Usage) -> bool {
        Measure::ALL.into_iter().all(|measure| {
            measure.of(usage) == 0.0 || measure.surplus(account) <= SURPLUS_MAX * self.scale(measure, account)
        })
    }
}
