//! The books that a plan is made from: what each node will hold once all moves have ended, and how
//! many moves it has a hand in. Each planned move is entered at once, so the next choice sees it.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;

use foldhash::HashMap;
use tessera_model::{Epoch, NodeId, RangeId};

use super::account::{Account, Measure, Succession, share_by_capacity, share_by_disk};
use super::zones::{Place, Shape, Share, Zones};
use super::{Obstacle, SYSTEM_REPLICAS_MAX, lot, outage, system_replicas};
use crate::range::replace_pair;
use crate::{Change, Health, Limits, Map, Member, Nodes, Range, Reason, Standing, Step, Usage, majority};

/// Bounds the size of an epoch, and the time that one plan takes.
pub(super) const MOVES_PER_PLAN: usize = 32;

/// Any one of a range's live replicas may be the source of its copy, and there are at least two. So
/// a node may be a possible source this many times as often as it may be a learner.
const SOURCES_PER_COPY: usize = 2;

/// After its copy a move only waits for fences and epochs, which for a small range is most of its time. So a node may have
/// this many times as many moves as copies.
const MOVES_PER_COPY: usize = 8;

/// Up to this many nodes, most pairs share a range whatever is done, and evenness alone counts.
const SMALL_CLUSTER: usize = 16;

/// In a larger cluster, loads may differ by one part in this many for the sake of fewer replica sets.
const SLACK_DIVISOR: usize = 24;

/// A move that is being considered.
#[derive(Clone, Copy)]
pub(super) struct Prospect<'a> {
    pub range: &'a Range,
    pub from: Option<NodeId>,
    pub to: Option<NodeId>,
    /// It comes with `to`, or goes with `from`.
    pub second: Option<NodeId>,
    pub reason: Reason,
}

impl<'a> Prospect<'a> {
    pub fn new(range: &'a Range, from: Option<NodeId>, to: Option<NodeId>, reason: Reason) -> Self {
        Self { range, from, to, second: None, reason }
    }

    /// The replicas that the range would have.
    pub fn destination(&self) -> Nodes {
        replace_pair(&self.range.destination(), self.from, self.to, self.second)
    }
}

pub(super) struct Ledger<'a> {
    pub map: &'a Map,
    /// By id.
    pub accounts: Vec<Account<'a>>,
    positions: HashMap<NodeId, usize>,
    pub data_shape: Shape,
    system_replicas: usize,
    /// By the number of replicas.
    shapes: [Shape; SYSTEM_REPLICAS_MAX + 1],
    /// Differences in load up to this are given up for fewer replica sets.
    pub slack: isize,
    /// How many members keep their ranges.
    pub staying: usize,
    /// Nodes are filled by bytes, and not by the number of their ranges.
    pub weighs: bool,
    /// The moves that began later are recent.
    pub recent_after: Epoch,
    pub relieved: OnceCell<BTreeSet<NodeId>>,
    pub disturbed: OnceCell<BTreeSet<NodeId>>,
    pub limits: Limits,
    /// The ranges that are next to be merged.
    pub paired: BTreeSet<RangeId>,
    moves_per_node: usize,
    moves_per_copy: usize,
    moves_per_plan: usize,
    seed: u64,
    /// How many ranges this plan has added to each replica set.
    set_changes: BTreeMap<Nodes, isize>,
    /// The ranges that it moves, each with the replicas that it will have.
    started: BTreeMap<RangeId, Nodes>,
    changes: Vec<Change>,
}

impl<'a> Index<NodeId> for Ledger<'a> {
    type Output = Account<'a>;
    fn index(&self, node: NodeId) -> &Account<'a> {
        &self.accounts[self.positions[&node]]
    }
}

impl<'a> Ledger<'a> {
    pub fn open(map: &'a Map, is_down: &dyn Fn(NodeId) -> bool) -> Self {
        let mut zones = Zones::new(map.version().has_regions());
        let (autopilot, total, limits) = (map.settings().autopilot, map.census().total, map.limits());
        let repairs = autopilot.repair && outage(map).is_none();
        let account = |member: &'a Member| {
            let (lost, down) = (member.standing == Standing::Lost, is_down(member.id));
            let given_up =
                member.health == Health::Down && (repairs || map.held_by(member.id).next().is_none());
            Account {
                member,
                place: zones.add(&member.profile, member.standing.stays() && !given_up),
                up: !down
                    && if lost {
                        map.may_run_beside_successor(member.id)
                    } else {
                        member.health == Health::Up
                    },
                given_up,
                load: map.census().load(member.id),
                share: Share::default(),
                usage: map.usage(member.id),
                fair: Usage::default(),
                capacity: None,
                is_at_ease: false,
                is_shedding: false,
                arriving: 0,
                learning: 0,
                sending: 0,
                succession: if lost && !down { Succession::Awaited } else { Succession::Anyone },
                peers: OnceCell::new(),
            }
        };
        let mut accounts: Vec<_> = map.members().map(|member| &**member).map(account).collect();

        let (ranges, replicas) = (map.census().data_ranges(), map.settings().replicas);
        let [shares, bytes, loads] =
            [ranges, total.bytes as usize, total.load as usize].map(|whole| zones.shares(whole, replicas));
        for account in &mut accounts {
            let zone = account.place.zone;
            account.share = shares[zone];
            account.fair = Usage { bytes: bytes[zone].least as u64, load: loads[zone].least as u64 };
        }
        share_by_disk(&mut accounts, &zones, total.bytes, replicas);
        share_by_capacity(&mut accounts, &zones, total.load, replicas);
        let staying = accounts.iter().filter(|account| account.stays()).count();
        let slack = if staying > SMALL_CLUSTER { ranges * replicas / staying / SLACK_DIVISOR } else { 0 };

        let system = map.system_range().destination();
        let mut for_system = Zones::new(map.version().has_regions());
        for account in accounts.iter().filter(|a| a.stays() && (a.up || system.contains(&a.id()))) {
            for_system.add(&account.member.profile, true);
        }
        let mut ledger = Self {
            map,
            positions: accounts.iter().map(Account::id).zip(0..).collect(),
            accounts,
            data_shape: zones.shape(replicas),
            system_replicas: system_replicas(&for_system).max(replicas),
            shapes: std::array::from_fn(|replicas| zones.shape(replicas)),
            slack: slack as isize,
            staying,
            weighs: autopilot.balance
                && (total.bytes * replicas as u64) as f64
                    > Measure::Bytes.floor(&autopilot, &limits) * staying as f64,
            recent_after: map.epoch(),
            relieved: OnceCell::new(),
            disturbed: OnceCell::new(),
            limits,
            paired: BTreeSet::new(),
            moves_per_node: map.settings().moves_per_node,
            moves_per_copy: MOVES_PER_COPY,
            moves_per_plan: MOVES_PER_PLAN,
            seed: map.epoch().0,
            set_changes: BTreeMap::new(),
            started: BTreeMap::new(),
            changes: vec![],
        };
        ledger.find_successors();
        for range in map.moving() {
            let learner = range.movement.as_ref().filter(|movement| !movement.turned_back);
            if let Some(from) = learner.filter(|one| one.reason == Reason::Load).and_then(|one| one.from) {
                ledger.account(from).is_shedding = true;
            }
            // A move that waits for a majority must not keep other ranges from being repaired.
            if let Some(movement) = learner.filter(|_| ledger.has_majority(range.replicas())) {
                movement.newcomers().for_each(|learner| ledger.occupy(range, learner));
            }
        }
        ledger
    }

    /// For looking ahead to the end of all moves.
    pub fn without_caps(self) -> Self {
        Self { moves_per_node: usize::MAX, moves_per_plan: usize::MAX, ..self }
    }

    /// For moves that nothing forces. Each keeps its slot until it has ended.
    pub fn at_leisure(self) -> Self {
        Self { moves_per_copy: 1, ..self }
    }

    pub fn with_seed(self, seed: u64) -> Self {
        Self { seed, ..self }
    }

    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    pub fn close(self) -> Vec<Change> {
        self.changes
    }

    pub fn destinations(self) -> Vec<(RangeId, Nodes)> {
        self.started.into_iter().collect()
    }

    fn find_successors(&mut self) {
        let lost = self.map.members().filter(|member| member.standing == Standing::Lost);
        let mut by_name = BTreeMap::<&str, Nodes>::new();
        lost.for_each(|member| by_name.entry(&member.profile.name).or_default().push(member.id));
        for namesake in self.map.members().filter(|member| member.standing != Standing::Lost) {
            for &lost in by_name.get(&*namesake.profile.name).into_iter().flatten() {
                if self[namesake.id].takes_ranges() {
                    self.account(lost).succession = Succession::Successor(namesake.id);
                    self.account(namesake.id).load += std::mem::take(&mut self.account(lost).load);
                    self.account(namesake.id).usage =
                        self[namesake.id].usage + std::mem::take(&mut self.account(lost).usage);
                } else {
                    self.account(lost).succession = Succession::Anyone;
                }
            }
        }
    }

    pub fn shape(&self, range: &Range) -> Shape {
        if range.is_system() { self.shapes[self.system_replicas] } else { self.data_shape }
    }

    /// What a range should look like for as long as it has these replicas, be they too many or too few.
    pub fn shape_of(&self, set: &Nodes) -> Shape {
        self.shapes[set.len().min(SYSTEM_REPLICAS_MAX)]
    }

    pub fn places(&self, set: &Nodes) -> smallvec::SmallVec<[Place; 6]> {
        set.iter().map(|&node| self[node].place).collect()
    }

    /// How far the set's replicas are beyond the limits of their regions and zones.
    pub fn crowding(&self, set: &Nodes, shape: Shape) -> usize {
        let places = self.places(set);
        (0..places.len()).map(|index| shape.crowding_by(places[index], &places[..index])).sum()
    }

    pub fn has_majority(&self, set: &Nodes) -> bool {
        majority(set, |node| self[node].up)
    }

    pub fn peers(&self, node: NodeId) -> &BTreeSet<NodeId> {
        self[node].peers.get_or_init(|| {
            let mut peers = BTreeSet::from([node]);
            self.map.held_by(node).for_each(|range| peers.extend(range.holders()));
            peers
        })
    }

    /// How far the node is above its share, in mean ranges. One that holds little because it is busy is full all the same.
    pub fn fullness(&self, account: &Account) -> isize {
        let census = self.map.census();
        let in_ranges = |measure: Measure| {
            (measure.surplus(account) / measure.of(census.total) * census.data_ranges() as f64) as isize
        };
        let held = if self.weighs { in_ranges(Measure::Bytes) } else { account.surplus() };
        if account.capacity.is_some() && !account.is_at_ease {
            held.max(in_ranges(Measure::Load))
        } else {
            held
        }
    }

    /// How many data ranges will be on exactly these nodes.
    pub fn ranges_on(&self, set: &Nodes) -> usize {
        let before = self.map.census().sets.get(set).copied().unwrap_or(0);
        before.strict_add_signed(self.set_changes.get(set).copied().unwrap_or(0))
    }

    /// At most how many replica sets there will be.
    pub fn sets(&self) -> usize {
        let sets = &self.map.census().sets;
        sets.len() + self.set_changes.keys().filter(|set| !sets.contains_key(*set)).count()
    }

    /// Orders equally good choices, differently in each epoch.
    pub fn lot(&self, range: RangeId, node: NodeId) -> u64 {
        lot(self.seed, range.0.rotate_left(32) ^ u64::from(node.0))
    }

    pub fn is_full(&self) -> bool {
        self.started.len() >= self.moves_per_plan
    }

    pub fn can_receive(&self, account: &Account) -> bool {
        account.learning < self.moves_per_node
            && account.arriving < self.moves_per_node.saturating_mul(self.moves_per_copy)
    }

    pub fn can_send(&self, account: &Account) -> bool {
        !account.up || account.sending < self.moves_per_node.saturating_mul(SOURCES_PER_COPY)
    }

    /// Whether the range can begin a move of any kind.
    pub fn check_movable(&self, range: &Range) -> Result<(), Obstacle> {
        if range.step().is_some() || self.started.contains_key(&range.id) {
            return Err(Obstacle::Busy);
        }
        self.has_majority(range.replicas()).then_some(()).ok_or(Obstacle::NoMajority)
    }

    /// A replica that has no slot for one more copy.
    pub fn busy_source(&self, range: &Range) -> Option<&Account<'a>> {
        range.replicas().iter().map(|&node| &self[node]).find(|account| !self.can_send(account))
    }

    pub fn start(&mut self, prospect: Prospect) {
        let (Prospect { range, from, to, second, reason }, set) = (prospect, prospect.destination());
        let (load, usage) = (usize::from(!range.is_system()), self.map.gauge(range.id).usage);
        *self.set_changes.entry(range.destination()).or_default() -= load as isize;
        *self.set_changes.entry(set.clone()).or_default() += load as isize;
        for from in from.into_iter().chain(from.and(second)) {
            let owner =
                if let Succession::Successor(successor) = self[from].succession { successor } else { from };
            self.account(from).is_shedding |= reason == Reason::Load;
            self.account(owner).load -= load;
            self.account(owner).usage = self[owner].usage - usage;
        }
        for to in to.into_iter().chain(to.and(second)) {
            self.account(to).load += load;
            self.account(to).usage = self[to].usage + usage;
            self.occupy(range, to);
            for &node in &set {
                if let Some(peers) = self.account(node).peers.get_mut() {
                    peers.extend(&set);
                }
            }
        }
        self.started.insert(range.id, set);
        self.propose(match second {
            Some(second) => Change::MovePair { range: range.id, from, to, second, reason },
            None => Change::Move { range: range.id, from, to, reason },
        });
    }

    pub fn propose(&mut self, change: Change) {
        self.changes.push(change);
    }

    fn occupy(&mut self, range: &Range, learner: NodeId) {
        self.account(learner).arriving += 1;
        if matches!(range.step(), None | Some(Step::Copying)) {
            self.account(learner).learning += 1;
            range.replicas().iter().for_each(|&node| self.account(node).sending += 1);
        }
    }

    fn account(&mut self, node: NodeId) -> &mut Account<'a> {
        &mut self.accounts[self.positions[&node]]
    }
}
