//! Evening out bytes and load.
//!
//! Each node has a fair share of both, and a band around it in which nothing is done. How far a node
//! is outside its bands, squared, is its *strain*. A replica moves only if that lowers the sum of all
//! strains, so while the figures stand still no placement can come round again. It moves only from
//! above a share to below one, so it seldom moves twice; and only across a gap well over its own
//! weight, so the figures must change by more than noise to send it back.
//!
//! The figures of a ledger never stand still, so two more things hold. A range moves only for the measure
//! in which it weighs most: a busy one for load, and a cold one for bytes. Then neither measure undoes the
//! other's moves, and no large range is copied for a little load. And a strain is evened out only once it
//! has lasted, unless it is too large to be an error of the gauges.
//!
//! Once nodes have reported their capacities, a strain in load means a thread that is short of time. It then outweighs
//! any in bytes, and all but cold ranges move for it. Other moves stop well short of causing one.

use std::cmp::Reverse;

use tessera_model::{NodeId, RangeId};

use super::account::{Account, Measure};
use super::ledger::{Ledger, Prospect};
use crate::{Range, Reason, Usage, replace};

/// Strained nodes that one plan looks at, in each measure.
const NODES_PER_PLAN: usize = 8;
/// Nodes from the far end of the scale that each is compared with, in its zone and again in all.
const PARTNERS: usize = 4;
/// The gap between two nodes must be this many times what moves.
const MARGIN: f64 = 1.5;
/// A thread that is 1% too busy is as bad as a disk that has 10% too much.
const TIMED_WEIGHT: f64 = 100.0;
/// A busy thread gives up ranges that are up to this many times as large a part of its bytes as of its load.
const COOLNESS_MAX: f64 = 8.0;
/// A less busy thread can wait until its strain is sure to be no noise.
const URGENT_BUSYNESS: f64 = 0.6;
/// Two threads whose shares of time differ by less, as a part of the mean, may well be equally busy.
const TIMING_NOISE: f64 = 0.15;
/// A node that has lately been relieved is filled only to this far below its share of the load.
const RELIEF: f64 = 0.1;

/// Whether a move overshoots a share, how many strangers it brings together, whether it adds a replica set, and
/// what it does to the strain and to the squared distances from the shares. Lower is better.
type Rank = (bool, usize, bool, f64, f64);

/// A node that is outside its band in one measure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Strain {
    node: NodeId,
    measure: Measure,
    is_urgent: bool,
}

impl Strain {
    /// The node has found its thread so busy that requests wait for it.
    pub fn is_urgent(self) -> bool {
        self.is_urgent
    }
}

impl<'a> Ledger<'a> {
    pub fn strains(&self) -> Vec<Strain> {
        let accounts = self.accounts.iter().filter(|account| account.up && account.stays());
        let all = accounts.flat_map(|account| Measure::ALL.map(|measure| (account, measure)));
        all.filter(|&(account, measure)| {
            self.strain_in(measure, account, account.usage, measure.band(account)) > 0.0
                && (account.member.room.filling || !self.is_disturbed(account.id()))
        })
        .map(|(account, measure)| Strain {
            node: account.id(),
            measure,
            is_urgent: measure.is_timed(account) && account.busyness(account.usage.load) > URGENT_BUSYNESS,
        })
        .collect()
    }

    pub fn balance(&mut self, has_lasted: &dyn Fn(Strain) -> bool) {
        for measure in Measure::ALL {
            let is_real = |strain: &Strain| {
                has_lasted(*strain)
                    || !measure.is_timed(&self[strain.node]) && self.is_gross(&self[strain.node])
            };
            let strains =
                self.strains().into_iter().filter(|strain| strain.measure == measure).filter(is_real);
            let mut nodes: Vec<_> = strains.map(|strain| strain.node).collect();
            nodes.sort_by_cached_key(|&node| self.lot(RangeId(0), node));
            nodes.truncate(NODES_PER_PLAN);
            if let Some(prospect) = (measure == Measure::Load).then(|| self.part_hot_ranges(&nodes)).flatten()
            {
                self.start(prospect);
            }
            // A busy thread uses all its slots at once.
            while !nodes.is_empty() {
                nodes.retain(|&node| {
                    let prospect = self.trade(&self[node], measure).filter(|_| !self.is_full());
                    prospect.into_iter().for_each(|prospect| self.start(prospect));
                    prospect.is_some() && measure.is_timed(&self[node]) && measure.surplus(&self[node]) > 0.0
                });
            }
        }
    }

    /// With so many more bytes, it would have twice its share.
    pub fn is_overfull(&self, account: &Account, bytes: u64) -> bool {
        Measure::Bytes.surplus(account) + bytes as f64 >= self.scale(Measure::Bytes, account)
    }

    /// The node holds nothing, or twice its share of bytes, or its disk is filling. Waiting would only leave more to copy.
    fn is_gross(&self, account: &Account) -> bool {
        account.member.room.filling
            || Measure::Bytes.surplus(account).abs() >= self.scale(Measure::Bytes, account)
    }

    /// The best move that takes the node towards its share.
    pub fn trade(&self, account: &Account, measure: Measure) -> Option<Prospect<'a>> {
        let gives = measure.surplus(account) > 0.0;
        let offers = self.partners(account, measure).into_iter().flat_map(|partner| {
            let (donor, receiver) = if gives { (account.id(), partner) } else { (partner, account.id()) };
            self.map.held_by(donor).filter_map(move |range| self.bargain(range, donor, receiver, measure))
        });
        let best = offers.min_by(|(one, _), (other, _)| one.partial_cmp(other).expect("strains are finite"));
        best.map(|(_, prospect)| prospect)
    }

    /// Nodes on the other side of their shares: the furthest, and those that it has ranges with.
    fn partners(&self, account: &Account, measure: Measure) -> Vec<NodeId> {
        let side = measure.surplus(account).signum();
        let mut opposite: Vec<_> = (self.accounts.iter())
            .filter(|other| other.up && other.stays() && measure.surplus(other) * side < 0.0)
            .filter(|other| if side > 0.0 { self.has_room(other) } else { self.can_send(other) })
            .collect();
        opposite.sort_by_cached_key(|other| {
            let is_busy = side > 0.0 && Measure::Load.is_timed(other) && self.takes_no_load(other);
            (is_busy, Reverse(measure.surplus(other).abs() as u64), self.lot(RangeId(0), other.id()))
        });
        let in_zone = opposite.iter().filter(|other| other.place == account.place);
        let in_region = opposite.iter().filter(|other| other.place.shares_region(account.place));
        let peers = self.peers(account.id());
        let is_nearby = |other: &&&Account| !peers.is_disjoint(self.peers(other.id()));
        let inside = [in_zone.collect::<Vec<_>>(), in_region.collect()];
        let nearby = inside.iter().flat_map(|all| all.iter().copied().filter(is_nearby).take(PARTNERS));
        let furthest = inside.iter().flat_map(|all| all.iter().copied().take(PARTNERS));
        let chosen = opposite.iter().take(PARTNERS).chain(furthest).chain(nearby);
        crate::union(chosen.map(|other| other.id())).into_vec()
    }

    /// The move if it is worth making.
    fn bargain(
        &self,
        range: &'a Range,
        donor: NodeId,
        receiver: NodeId,
        measure: Measure,
    ) -> Option<(Rank, Prospect<'a>)> {
        let (from, to, gauge) = (&self[donor], &self[receiver], self.map.gauge(range.id));
        let weight = measure.of(gauge.usage);
        let speed_up = if measure.is_timed(from) { from.busyness(1) / to.busyness(1) } else { 1.0 };
        let gap = measure.surplus(from) * speed_up - measure.surplus(to);
        let noise = if measure.is_timed(to) { TIMING_NOISE * self.scale(measure, to) } else { 0.0 };
        // Such a disk cannot wait for a smaller range, since a split may never end.
        let is_rescue = measure == Measure::Bytes && from.member.room.filling;
        let may_move = !gauge.guessed && (measure.is_timed(from) || !self.paired.contains(&range.id));
        let suits = is_rescue || may_move && self.weighs_most_in(measure, gauge.usage, from);
        let is_hot = Measure::Load.is_timed(from) && !from.is_at_ease && self.is_hot(gauge);
        if is_hot && !to.is_joining() && !is_rescue
            || measure.is_timed(to) && (self.is_hot(gauge) || self.is_overfull(to, gauge.usage.bytes))
        {
            return None;
        }
        if weight == 0.0 || gap <= weight * MARGIN + noise && !is_rescue || !(suits || to.is_joining()) {
            return None;
        }
        let reason = match measure {
            _ if to.is_joining() => Reason::NewNode,
            Measure::Bytes => Reason::Bytes,
            Measure::Load => Reason::Load,
        };
        let prospect = self.optional(range, donor, receiver, reason)?;
        let measures = if is_rescue { &[Measure::Bytes][..] } else { &Measure::ALL };
        let (change, adds_set) = (self.change_in_strain(&prospect, measures), self.adds_set(&prospect));
        if change >= 0.0 || (adds_set && self.sets() >= self.sets_max() && !to.is_joining() && !is_rescue) {
            return None;
        }
        let overshoots = measure.surplus(from).min(-measure.surplus(to)) < weight / 2.0;
        // Any move into the band ends the strain, but one that stops at its edge is soon followed by another.
        let change_in_squares = weight * (weight - gap);
        Some(((overshoots, self.strangers(&prospect), adds_set, change, change_in_squares), prospect))
    }

    /// A move that nothing forces, if every node concerned is well and has a slot, and zones allow it.
    pub fn optional(
        &self,
        range: &'a Range,
        from: NodeId,
        to: NodeId,
        reason: Reason,
    ) -> Option<Prospect<'a>> {
        let prospect = Prospect::new(range, Some(from), Some(to), reason);
        let can_start = self.can_receive(&self[to])
            && self.is_allowed(&prospect)
            && range.replicas().iter().all(|&node| self[node].up && self[node].stays())
            && self.is_ready(range)
            && !self.must_wait(&prospect);
        can_start.then_some(prospect)
    }

    /// The part of that which no short wait would change.
    pub fn is_allowed(&self, &Prospect { range, from, to, reason, .. }: &Prospect<'a>) -> bool {
        let Some((from, to)) = from.zip(to) else { return false };
        let (replicas, is_for_zones) = (range.replicas(), reason == Reason::Zones);
        let crowding = |set| self.crowding(set, self.shape(range));
        (is_for_zones || !range.is_system() && self[to].fits(self.map.gauge(range.id).usage.bytes))
            && !replicas.contains(&to)
            && !range.aborted_moves.bars(to)
            && self[to].takes_ranges()
            && !self.would_undo(range, from, to, reason)
            && crowding(&replace(replicas, Some(from), Some(to))) <= crowding(replicas)
    }

    pub fn has_room(&self, account: &Account) -> bool {
        account.takes_ranges() && self.can_receive(account)
    }

    /// A move that is not for load has no credit for the thread that it relieves, whose strain may not have lasted.
    pub fn change_in_strain(&self, prospect: &Prospect, measures: &[Measure]) -> f64 {
        let moved = self.map.gauge(prospect.range.id).usage;
        let change = |node: NodeId, measure: Measure| {
            let (account, takes) = (&self[node], prospect.to == Some(node));
            let band = match (measure.is_timed(account) && prospect.reason != Reason::Load, takes) {
                (false, _) => measure.band(account),
                (true, true) => self.ceiling(account),
                (true, false) => return 0.0,
            };
            let usage = if takes { account.usage + moved } else { account.usage - moved };
            self.strain_in(measure, account, usage, band)
                - self.strain_in(measure, account, account.usage, band)
        };
        let nodes = prospect.from.into_iter().chain(prospect.to);
        nodes.flat_map(|node| measures.iter().map(move |&measure| change(node, measure))).sum()
    }

    /// The band of a node's load, for a move to it that has another purpose.
    fn ceiling(&self, account: &Account) -> f64 {
        if self.was_relieved(account) { -RELIEF } else { 0.0 }
    }

    fn takes_no_load(&self, account: &Account) -> bool {
        account.is_at_ease && self.was_relieved(account)
            || self.strain_in(Measure::Load, account, account.usage, self.ceiling(account)) > 0.0
    }

    fn strain_in(&self, measure: Measure, account: &Account, usage: Usage, band: f64) -> f64 {
        let deviation = (measure.of(usage) - measure.of(account.fair)) / self.scale(measure, account);
        let excess = match measure {
            Measure::Bytes => deviation.abs(),
            // An idle node harms nobody, and beside one hot key all the others are idle.
            Measure::Load => deviation,
        };
        (excess - band).max(0.0).powi(2) * if measure.is_timed(account) { TIMED_WEIGHT } else { 1.0 }
    }

    /// Whether the range is a larger part of the node's share in this measure than in the other.
    fn weighs_most_in(&self, measure: Measure, usage: Usage, account: &Account) -> bool {
        let part = |measure: Measure| measure.of(usage) / self.scale(measure, account);
        let bias = if measure.is_timed(account) { COOLNESS_MAX } else { 1.0 };
        Measure::ALL.into_iter().all(|other| part(measure) * bias >= part(other))
    }

    pub fn scale(&self, measure: Measure, account: &Account) -> f64 {
        let floor = if measure.is_timed(account) {
            1.0
        } else {
            measure.floor(&self.map.settings().autopilot, &self.limits)
        };
        measure.of(account.fair).max(floor)
    }
}
