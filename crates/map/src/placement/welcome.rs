//! A joining node's share.
//!
//! Shares are those of the cluster as it will be, with every joining node in and every leaver out.
//! A joining node takes ranges from the nodes furthest above theirs until it has its own, so hardly
//! any replica moves twice. Last, it takes the replicas that crowd another zone and would not crowd
//! its own. Once the autopilot knows of enough bytes, shares are of bytes, and `balance` picks the ranges.

use std::cell::LazyCell;
use std::cmp::Reverse;

use tessera_model::{NodeId, RangeId};

use super::account::{Account, Measure};
use super::ledger::{Ledger, MOVES_PER_PLAN, Prospect};
use crate::{Change, Range, Reason, replace};

/// A joining node waits once it has found the ranges of this many donors busy.
const DONORS_TRIED: usize = 4;

enum Next<'a> {
    Take(Prospect<'a>),
    Wait,
    Nothing,
}

impl<'a> Ledger<'a> {
    /// Gives the joining nodes a move each in turn, the emptiest first.
    pub fn welcome(&mut self) {
        let joining = self.accounts.iter().filter(|a| a.is_joining() && a.up && self.can_receive(a));
        let mut joining: Vec<_> = joining.map(Account::id).collect();
        joining.sort_by_cached_key(|&node| (self.fullness(&self[node]), self.lot(RangeId(0), node)));
        joining.truncate(MOVES_PER_PLAN);
        let mut crowded = None;
        while !joining.is_empty() {
            joining.retain(|&node| {
                if self.is_full() || !self.can_receive(&self[node]) {
                    return false;
                }
                let next = match self.donation(&self[node]) {
                    _ if self[node].member.room.filling => Next::Nothing,
                    Next::Nothing => {
                        self.decrowding(&self[node], crowded.get_or_insert_with(|| self.crowded()))
                    }
                    next => next,
                };
                match next {
                    Next::Take(prospect) => self.start(prospect),
                    Next::Nothing if !self.expects_more(&self[node]) => self.propose(Change::Joined(node)),
                    Next::Nothing | Next::Wait => {}
                }
                matches!(next, Next::Take(_))
            });
        }
    }

    fn expects_more(&self, receiver: &Account) -> bool {
        let leavers_hold_ranges = || self.accounts.iter().any(|account| !account.stays() && account.load > 0);
        receiver.arriving > 0
            || (self.fullness(receiver) < 0 && !receiver.member.room.filling && leavers_hold_ranges())
    }

    /// A replica from a node that has more than its share.
    fn donation(&self, receiver: &Account) -> Next<'a> {
        if self.weighs {
            let lacks = Measure::Bytes.surplus(receiver) < 0.0;
            // A donor or a range that is busy now may have something to give later.
            let is_for_new_node =
                |range: &Range| range.movement.as_ref().is_some_and(|one| one.reason == Reason::NewNode);
            let busy = self.has_changes() || self.map.moving().any(|range| is_for_new_node(range));
            return match lacks.then(|| self.trade(receiver, Measure::Bytes)).flatten() {
                Some(prospect) => Next::Take(prospect),
                None if busy && self.fullness(receiver) < 0 => Next::Wait,
                None => Next::Nothing,
            };
        }
        let donors = self.donors(receiver);
        let (ready, busy): (Vec<_>, Vec<_>) = donors.into_iter().partition(|donor| self.can_send(donor));
        let mut tried = 0;
        for donor in ready {
            // Better to wait for a fuller donor than to leave it full.
            if busy.first().is_some_and(|fuller| fuller.surplus() > donor.surplus() + self.slack + 1) {
                return Next::Wait;
            }
            let offers =
                self.map.held_by(donor.id()).filter_map(|range| self.offer(range, donor.id(), receiver));
            let mut offers = offers.peekable();
            tried += usize::from(offers.peek().is_some());
            let best = offers.filter(|prospect| self.is_ready(prospect.range)).min_by_key(|prospect| {
                let crowding = self.crowding(prospect.range.replicas(), self.data_shape);
                (Reverse(crowding), self.strangers(prospect), self.lot(prospect.range.id, receiver.id()))
            });
            match best {
                Some(best) => return Next::Take(self.familiar(receiver, donor, &best).unwrap_or(best)),
                None if tried == DONORS_TRIED => break,
                None => {}
            }
        }
        if tried > 0 || !busy.is_empty() { Next::Wait } else { Next::Nothing }
    }

    /// The nodes that should give to this one, the fullest first.
    fn donors(&self, receiver: &Account) -> Vec<&Account<'a>> {
        if receiver.load >= receiver.share.most {
            return vec![];
        }
        let staying = self.accounts.iter().filter(|account| account.stays());
        let is_full = |is_inside: &dyn Fn(&Account) -> bool, limit: usize| {
            let load: usize = staying.clone().filter(|account| is_inside(account)).map(|a| a.load).sum();
            load >= self.map.census().data_ranges() * limit
        };
        let in_zone = |account: &Account| account.place == receiver.place;
        let in_region = |account: &Account| account.place.shares_region(receiver.place);
        let zone_is_full = is_full(&in_zone, self.data_shape.per_zone);
        let region_is_full = is_full(&in_region, self.data_shape.per_region);
        let pool = staying.filter(|a| (!zone_is_full || in_zone(a)) && (!region_is_full || in_region(a)));

        // A share is rounded up only to take an excess that the other joining nodes have no room for.
        let excess = |account: &Account| account.load.saturating_sub(account.share.most);
        let room = |account: &Account| account.share.least.saturating_sub(account.load);
        let mut donors: Vec<_> = if room(receiver) > 0 {
            pool.filter(|account| account.surplus() > 0).collect()
        } else if pool.clone().map(excess).sum::<usize>()
            > pool.clone().filter(|a| a.is_joining()).map(room).sum()
        {
            pool.filter(|account| excess(account) > 0).collect()
        } else {
            vec![]
        };
        donors.sort_by_cached_key(|donor| (Reverse(donor.surplus()), self.lot(RangeId(0), donor.id())));
        donors
    }

    /// In place of `best`, a move that brings no two nodes together for the first time, from a donor
    /// that is nearly as full.
    fn familiar(&self, receiver: &Account, fullest: &Account, best: &Prospect) -> Option<Prospect<'a>> {
        if self.strangers(best) == 0 || self.crowding(best.range.replicas(), self.data_shape) > 0 {
            return None;
        }
        let peers = self.peers(receiver.id());
        let gives =
            |donor: &Account| !donor.is_joining() && donor.surplus() >= fullest.surplus() - self.slack;
        let nearby = peers.iter().flat_map(|&peer| self.map.held_by(peer));
        let replicas = nearby.flat_map(|range| range.replicas().iter().map(move |&donor| (range, donor)));
        replicas
            .filter(|&(range, donor)| {
                gives(&self[donor]) && range.replicas().iter().all(|n| *n == donor || peers.contains(n))
            })
            .filter_map(|(range, donor)| self.offer(range, donor, receiver))
            .find(|prospect| self.is_ready(prospect.range))
    }

    /// The move of a data range from the donor to the receiver, unless zones or repairs forbid it.
    fn offer(&self, range: &'a Range, donor: NodeId, receiver: &Account) -> Option<Prospect<'a>> {
        let replicas = range.destination();
        let (from, to) = (Some(donor), Some(receiver.id()));
        let crowding = |set| self.crowding(set, self.data_shape);
        let allowed = !range.is_system()
            && replicas.contains(&donor)
            && !replicas.contains(&receiver.id())
            && !range.aborted_moves.bars(receiver.id())
            && replicas.iter().all(|&node| self[node].stays())
            && crowding(&replace(&replicas, from, to)) <= crowding(&replicas).saturating_sub(1);
        allowed.then_some(Prospect::new(range, from, to, Reason::NewNode))
    }

    pub fn crowded(&self) -> Vec<&'a Range> {
        let ranges = self.map.ranges().map(|range| &**range);
        ranges.filter(|range| self.crowding(range.replicas(), self.shape(range)) > 0).collect()
    }

    /// A replica from a zone that has too many of its range's. A new zone lowers the limit on all
    /// others, so a range may be crowded even with the receiver in it. Then another node helps out.
    fn decrowding(&self, receiver: &Account, crowded: &[&'a Range]) -> Next<'a> {
        let is_emptier =
            |a: &Account| a.is_joining() && a.up && a.place == receiver.place && a.load < receiver.load;
        let defers = LazyCell::new(|| receiver.surplus() >= 0 && self.accounts.iter().any(is_emptier));
        let mut next = Next::Nothing;
        for &range in crowded {
            let replicas = range.replicas();
            let has_it = replicas.contains(&receiver.id());
            let from = Some(self.spare(range));
            let others = self.places(&replace(replicas, from, None));
            let fits = self.shape(range).crowding_by(receiver.place, &others) == 0;
            if !has_it && (!fits || range.aborted_moves.bars(receiver.id())) {
                continue;
            }
            next = Next::Wait;
            if !self.is_ready(range) || replicas.iter().any(|&node| !self[node].stays()) {
                continue;
            }
            let to = if has_it {
                self.target(range, from, Reason::Zones).ok()
            } else {
                (!*defers).then(|| receiver.id())
            };
            let crowding = |set| self.crowding(set, self.shape(range));
            if to.is_some() && crowding(&replace(replicas, from, to)) < crowding(replicas) {
                return Next::Take(Prospect::new(range, from, to, Reason::Zones));
            }
        }
        next
    }

    pub fn is_ready(&self, range: &Range) -> bool {
        self.check_movable(range).is_ok()
            && self.busy_source(range).is_none()
            && range.replicas().len() == self.shape(range).replicas
    }

    /// How many of the replicas would share a range with the learner for the first time, where that matters.
    pub fn strangers(&self, prospect: &Prospect) -> usize {
        let Some(learner) = prospect.to.filter(|_| self.slack > 0) else { return 0 };
        let others = prospect.range.replicas().iter().filter(|&&node| Some(node) != prospect.from);
        others.filter(|node| !self.peers(learner).contains(node)).count()
    }
}
