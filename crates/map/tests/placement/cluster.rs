//! A cluster that is only a map: plans are applied, and moves end when the test says so.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use tessera_map::placement::{founding_layout, plan};
use tessera_map::{Candidate, Cause, Change, Map, Profile, Range, Settings, Standing, Step};
use tessera_model::{ClusterId, Key, NodeId};

pub struct Cluster {
    pub map: Map,
    /// Nodes that the planner knows to be down.
    pub down: BTreeSet<NodeId>,
    /// Nodes that are down without the planner knowing. Moves to them are turned back.
    pub silent: BTreeSet<NodeId>,
    /// Moves of data ranges that were begun. That of a pair counts twice.
    pub moves: usize,
    pub rng: Rng,
}

pub fn candidate(name: &str, zone: usize, token: u64) -> Candidate {
    candidate_in(name, &format!("zone{zone}"), token)
}

fn candidate_in(name: &str, zone: &str, token: u64) -> Candidate {
    let profile = Profile {
        name: name.into(),
        zone: zone.into(),
        peer_address: format!("{name}:1").into(),
        client_address: format!("{name}:2").into(),
        http_address: format!("{name}:3").into(),
    };
    Candidate { profile, token }
}

pub fn key(number: usize) -> Key {
    Key::new(format!("{number:08}"))
}

/// The change with which a range's replicas would take it to its next step.
pub fn progress(range: &Range) -> Option<Change> {
    match range.step()? {
        Step::Copying => range.learners().find_map(|learner| range.learned(learner, None)),
        _ => Some(Change::Settled(range.current[0].id)),
    }
}

impl Cluster {
    /// Node `n` is in zone `n % zones`.
    pub fn found(nodes: u32, zones: usize, ranges: usize, replicas: usize) -> Self {
        let zones = Vec::from_iter((1..=nodes).map(|n| format!("zone{}", n as usize % zones)));
        Self::found_in(&zones, ranges, replicas)
    }

    /// It has a node for each entry.
    pub fn found_in(zones: &[impl AsRef<str>], ranges: usize, replicas: usize) -> Self {
        let founder = |(n, zone): (u64, _)| candidate_in(&format!("n{n}"), AsRef::as_ref(zone), n);
        let founders: Vec<_> = (1..).zip(zones).map(founder).collect();
        let layout = founding_layout(&founders, &Vec::from_iter((1..ranges).map(key)), replicas);
        let map = Map::found(ClusterId(1), Settings { replicas, ..Settings::default() }, founders, layout);
        Self { map, down: BTreeSet::new(), silent: BTreeSet::new(), moves: 0, rng: Rng::with_seed(1) }
    }

    /// Makes one epoch of whichever changes are allowed, and says whether all were.
    pub fn offer(&mut self, changes: &[Change]) -> bool {
        let (delta, results) = self.map.draft(changes);
        if let Some(delta) = delta {
            self.map = self.map.advance_if_possible(&delta).unwrap();
        }
        results.iter().all(Result::is_ok)
    }

    #[track_caller]
    pub fn make(&mut self, change: Change) {
        assert!(self.offer(std::slice::from_ref(&change)), "{change:?} was refused");
    }

    pub fn join(&mut self, zone: usize) -> NodeId {
        self.join_in(&format!("zone{zone}"))
    }

    pub fn join_in(&mut self, zone: &str) -> NodeId {
        let id = self.map.last_node().next();
        self.make(Change::Join {
            candidate: candidate_in(&format!("n{id}"), zone, id.0.into()),
            vacancy: self.map.vacancy(&format!("n{id}")),
        });
        id
    }

    /// The node comes back with an empty disk.
    pub fn wipe(&mut self, node: NodeId) -> NodeId {
        let id = self.map.last_node().next();
        let profile = self.map.member(node).unwrap().profile.clone();
        let vacancy = self.map.vacancy(&profile.name);
        self.make(Change::Join { candidate: Candidate { profile, token: id.0.into() }, vacancy });
        id
    }

    pub fn plan(&self) -> Vec<Change> {
        plan(&self.map, &|node| self.down.contains(&node))
    }

    /// Applies a plan, checking what holds for every plan. Says whether there was anything in it.
    pub fn follow_plan(&mut self) -> bool {
        let changes = self.plan();
        assert!(self.offer(&changes), "a fresh plan was refused: {changes:?}");
        for change in &changes {
            let (Change::Move { range, .. } | Change::MovePair { range, .. }) = *change else { continue };
            let range = self.map.range(range).unwrap();
            let replicas = if matches!(change, Change::MovePair { .. }) { 2 } else { 1 };
            self.moves += if range.is_system() { 0 } else { replicas };
            if range.learners().next().is_none() {
                continue;
            }
            let cap = self.map.settings().moves_per_node;
            let copies =
                || self.map.moving().filter(|range| range.learners().next().is_some() && self.is_live(range));
            for to in range.learners() {
                assert!(!self.down.contains(&to), "{change:?} has a target that is down");
                assert!(copies().filter(|range| range.is_learner(to)).count() <= cap);
            }
            for source in range.replicas().iter().filter(|&&node| self.is_up(node)) {
                assert!(copies().filter(|range| range.replicas().contains(source)).count() <= 2 * cap);
            }
        }
        !changes.is_empty()
    }

    /// Takes about half of the moves a step further.
    pub fn advance_moves(&mut self) {
        let step = |range: &Range| match range.learners().find(|learner| self.silent.contains(learner)) {
            Some(learner) => range.learned(learner, Some(Cause::Silent)),
            None => progress(range),
        };
        let mut changes: Vec<_> = self.map.moving().filter_map(|range| step(range)).collect();
        changes.retain(|_| self.rng.bool());
        assert!(self.offer(&changes));
    }

    /// Runs until nothing moves and nothing is planned, and gives the number of moves that took.
    pub fn settle(&mut self) -> usize {
        for _ in 0..20_000 {
            if !self.follow_plan() && self.map.moving().next().is_none() {
                return std::mem::take(&mut self.moves);
            }
            self.advance_moves();
        }
        panic!("the plans do not end; the next is {:?}", self.plan());
    }

    fn is_up(&self, node: NodeId) -> bool {
        self.map.is_present(node) && !self.down.contains(&node)
    }

    fn is_live(&self, range: &Range) -> bool {
        range.replicas().iter().filter(|&&node| self.is_up(node)).count() * 2 > range.replicas().len()
    }

    pub fn staying(&self) -> Vec<NodeId> {
        self.map.members().filter(|member| member.standing.stays()).map(|member| member.id).collect()
    }

    pub fn load(&self, node: NodeId) -> usize {
        self.map.held_by(node).filter(|range| !range.is_system()).count()
    }

    /// The difference between the fullest node and the emptiest.
    pub fn spread(&self) -> usize {
        let loads: Vec<_> = self.staying().into_iter().map(|node| self.load(node)).collect();
        loads.iter().max().unwrap() - loads.iter().min().unwrap()
    }

    /// The most nodes with which any one node shares a data range.
    pub fn most_peers(&self) -> usize {
        let peers = |node| {
            let ranges = self.map.held_by(node).filter(|range| !range.is_system());
            ranges
                .flat_map(|range| range.holders())
                .filter(|&peer| peer != node)
                .collect::<BTreeSet<_>>()
                .len()
        };
        self.staying().into_iter().map(peers).max().unwrap()
    }

    fn by_zone(&self, nodes: &[NodeId]) -> Vec<usize> {
        let mut counts = BTreeMap::<&str, usize>::new();
        for &node in nodes {
            *counts.entry(&self.map.member(node).unwrap().profile.zone).or_default() += 1;
        }
        counts.into_values().collect()
    }

    /// No range could be placed so that its fullest zone had fewer of its replicas.
    #[track_caller]
    pub fn check_zones(&self) {
        let sizes = self.by_zone(&self.staying());
        for range in self.map.ranges() {
            let fewer = self.by_zone(range.replicas()).into_iter().max().unwrap() - 1;
            let room: usize = sizes.iter().map(|&size| size.min(fewer)).sum();
            assert!(room < range.replicas().len(), "{range:?} is crowded, with zones of {sizes:?}");
        }
    }

    /// Every member is active or drained, and every range has its replicas.
    #[track_caller]
    pub fn check_whole(&self) {
        for member in self.map.members() {
            let drained = member.standing == Standing::Draining && self.map.held_by(member.id).count() == 0;
            assert!(drained || member.standing == Standing::Active, "{member:?}");
        }
        // Five, unless that would give one of three or more zones a majority.
        let sizes = self.by_zone(&self.staying());
        let per_zone = if sizes.len() >= 3 { 2 } else { 5 };
        let system = if sizes.iter().map(|&size| size.min(per_zone)).sum::<usize>() >= 5 { 5 } else { 3 };
        for range in self.map.ranges() {
            let wanted = self.map.settings().replicas.max(if range.is_system() { system } else { 0 });
            assert_eq!(range.replicas().len(), wanted, "{range:?}");
        }
    }
}
