//! Every way in which the map can change.
//!
//! This is where R9 is kept: a range gets a new generation only when it has none closing, or in
//! the very epoch that retires the closing one, and consecutive generations always share a set.

mod findings;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{
    Candidate, Delta, Edit, Gauge, Generation, Health, Map, Member, Move, Nodes, Range, Reason, Settings,
    Standing, Step, Usage,
};
use crate::{Epoch, GenerationId, Key, NodeId, RangeId, Span};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Admits a node, in place of the member that has its name if there is one.
    Join {
        candidate: Candidate,
        vacancy: Vacancy,
    },
    /// Calls off a drain.
    Activate(NodeId),
    /// A joining node has its share. Unlike `Activate`, this cannot undo a drain by arriving late.
    Joined(NodeId),
    Drain(NodeId),
    /// Declares a member's disk untrustworthy. Its process discards it and joins again.
    Disown(NodeId),
    /// Forgets a node that holds nothing.
    Remove(NodeId),
    Move {
        range: RangeId,
        from: Option<NodeId>,
        to: Option<NodeId>,
        reason: Reason,
    },
    /// Turns a move back.
    Cancel(RangeId),
    /// Drops the move that began in this epoch if it is still copying. Unlike `Cancel`, this cannot
    /// hit a later move by arriving late.
    Abandon(RangeId, Epoch),
    Split(Key),
    /// Merges a range with its right neighbour, which must be on the same nodes.
    Merge(RangeId),
    Configure(Settings),
    /// The newcomer of the move that began in this epoch has caught up. Only replicas propose it.
    Filled(RangeId, Epoch),
    /// The generations closing under this current one are settled. Only replicas propose it.
    Settled(GenerationId),
    /// New figures for the range that rests in this generation.
    Gauge(GenerationId, Gauge),
    /// Splits the range that rests in this generation. Unlike `Split`, this lapses if it arrives late.
    Divide(GenerationId, Key),
    Health(NodeId, Health),
    Filling(NodeId, bool),
    /// Disowns a member, unless one of its ranges needs it for a majority.
    Condemn(NodeId),
}

/// The cluster as a candidate found it. An application that was delayed no longer matches, so it
/// can neither unseat a later namesake nor bring back a node that has since been removed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vacancy {
    namesake: Option<NodeId>,
    removals: u64,
}

/// Why a change was not made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("there is no range {0}; `tessera status` lists the ranges")]
    UnknownRange(RangeId),
    #[error("there is no node {0}; `tessera status` lists the nodes")]
    UnknownNode(NodeId),
    #[error("the name {0} belongs to a node at another address; remove that node, or choose another name")]
    NameTaken(String),
    #[error("range {0} is already changing; wait for that to end, or cancel it")]
    Busy(RangeId),
    #[error("{1} is not a replica of range {0}")]
    NotAReplica(RangeId, String),
    #[error("{1} is already a replica of range {0}")]
    AlreadyAReplica(RangeId, String),
    #[error("{0} is being drained or replaced, and takes no ranges")]
    Leaving(String),
    #[error("that would leave ranges with fewer than {0} replicas; add a node first")]
    TooFewReplicas(usize),
    #[error("{0} still holds {1} ranges; drain it first")]
    NotEmpty(String, usize),
    #[error("range {0} has no move that can still be turned back")]
    NothingToCancel(RangeId),
    #[error("a range already starts at that key")]
    AlreadySplit,
    #[error("the system range is never split or merged")]
    SystemRange,
    #[error("range {0} and its right neighbour are on different nodes; move them together first")]
    Apart(RangeId),
    #[error("the number of replicas must be 3 or 5, limits must be positive, and retention cannot change")]
    BadSettings,
    #[error("the map has moved on since this was proposed")]
    Outdated,
    #[error("the system range did not answer, so the change may or may not be made; see `tessera status`")]
    Unknown,
    #[error("range {0} would have no majority without {1}; bring its other replicas back first")]
    Needed(RangeId, String),
}

impl Map {
    pub fn vacancy(&self, name: &str) -> Vacancy {
        Vacancy { namesake: self.member_named(name).map(|member| member.id), removals: self.header.removals }
    }

    /// Drafts the next epoch from as many of the changes as are allowed, in order.
    /// There is no delta if all are refused.
    pub fn draft<'a>(
        &self,
        changes: impl IntoIterator<Item = &'a Change>,
    ) -> (Option<Delta>, Vec<Result<(), Refusal>>) {
        let mut draft = Draft { map: self.clone(), edits: vec![], published: self.header.last_generation };
        draft.map.header.epoch = self.epoch().next();
        draft.map.header.parent = self.hash();
        let results: Vec<_> = changes.into_iter().map(|change| draft.make(change)).collect();
        let delta = Delta { header: draft.map.header, edits: draft.edits };
        (results.iter().any(Result::is_ok).then_some(delta), results)
    }
}

/// Each method checks everything before it edits anything.
struct Draft {
    map: Map,
    edits: Vec<Edit>,
    /// Nobody has heard of a later generation, so nobody can have settled those before it.
    published: GenerationId,
}

impl Draft {
    fn make(&mut self, change: &Change) -> Result<(), Refusal> {
        match *change {
            Change::Join { ref candidate, vacancy } => self.join(candidate, vacancy),
            Change::Activate(node) => self.set_standing(node, Standing::Active),
            Change::Joined(node) => self.joined(node),
            Change::Drain(node) => self.drain(node),
            Change::Disown(node) => self.set_standing(node, Standing::Lost),
            Change::Remove(node) => self.remove(node),
            Change::Move { range, from, to, reason } => {
                self.begin_move(range, Move { from, to, since: self.map.epoch(), reason, turned_back: false })
            }
            Change::Cancel(range) => self.cancel(range),
            Change::Abandon(range, since) => self.copying(range, since).and_then(|_| self.cancel(range)),
            Change::Split(ref key) => self.split(key),
            Change::Merge(range) => self.merge(range),
            Change::Configure(ref settings) => self.configure(settings),
            Change::Filled(range, since) => self.filled(range, since),
            Change::Settled(current) => self.settled(current),
            Change::Gauge(current, gauge) => self.gauge(current, gauge),
            Change::Divide(current, ref key) => self.divide(current, key),
            Change::Health(node, health) => self.set_health(node, health),
            Change::Filling(node, filling) => self.set_filling(node, filling),
            Change::Condemn(node) => self.condemn(node),
        }
    }

    fn join(&mut self, candidate: &Candidate, vacancy: Vacancy) -> Result<(), Refusal> {
        let Candidate { profile, token } = candidate;
        let namesake = self.map.member_named(&profile.name).cloned();
        if self.map.vacancy(&profile.name) != vacancy || self.map.members().any(|m| m.token == *token) {
            return Err(Refusal::Outdated);
        }
        let mut standing = Standing::Joining;
        if let Some(namesake) = namesake {
            if namesake.profile.peer_address != profile.peer_address {
                return Err(Refusal::NameTaken(profile.name.clone()));
            }
            standing = namesake.standing;
            self.set_standing(namesake.id, Standing::Lost)?;
        }
        let id = self.map.header.last_node.next();
        self.map.header.last_node = id;
        self.edit(Edit::PutMember(Arc::new(Member::new(id, candidate.clone(), standing))));
        Ok(())
    }

    fn set_standing(&mut self, node: NodeId, standing: Standing) -> Result<(), Refusal> {
        let member = self.member(node)?;
        if member.standing == Standing::Lost {
            return Err(Refusal::Leaving(member.profile.name.clone()));
        }
        self.edit(Edit::PutMember(Arc::new(Member { standing, ..(*member).clone() })));
        Ok(())
    }

    fn condemn(&mut self, node: NodeId) -> Result<(), Refusal> {
        let name = self.member(node)?.profile.name.clone();
        let is_up = |other| self.map.member(other).is_some_and(|member| member.health == Health::Up);
        let remains = |other| other != node && self.map.is_present(other) && is_up(other);
        let needs_it =
            |range: &&Arc<Range>| !range.generations().all(|generation| generation.quorum(remains));
        if let Some(range) = self.map.held_by(node).find(needs_it) {
            return Err(Refusal::Needed(range.id, name));
        }
        self.set_standing(node, Standing::Lost)
    }

    fn joined(&mut self, node: NodeId) -> Result<(), Refusal> {
        if !self.stands(Some(node), Standing::Joining) {
            return Err(Refusal::Outdated);
        }
        self.set_standing(node, Standing::Active)
    }

    fn drain(&mut self, node: NodeId) -> Result<(), Refusal> {
        self.member(node)?;
        self.do_without(node)?;
        self.set_standing(node, Standing::Draining)
    }

    fn do_without(&self, node: NodeId) -> Result<(), Refusal> {
        let stays = |member: &&Arc<Member>| member.id != node && member.standing.stays();
        let replicas = self.map.settings().replicas;
        if self.map.members().filter(stays).count() < replicas {
            return Err(Refusal::TooFewReplicas(replicas));
        }
        Ok(())
    }

    fn remove(&mut self, node: NodeId) -> Result<(), Refusal> {
        let name = self.member(node)?.profile.name.clone();
        match self.map.held_by(node).count() {
            0 => {
                // Though it holds nothing, it may be where a lost or draining node's ranges must go.
                if self.member(node)?.standing.stays() {
                    self.do_without(node)?;
                }
                self.map.header.removals += 1;
                if self.map.is_present(node) {
                    self.edit(Edit::RemoveName(name));
                }
                self.edit(Edit::RemoveMember(node));
            }
            held => return Err(Refusal::NotEmpty(name, held)),
        }
        Ok(())
    }

    fn configure(&mut self, settings: &Settings) -> Result<(), Refusal> {
        let Usage { bytes, load } = settings.autopilot.range_max;
        let positive = settings.copy_bytes_per_second.min(bytes).min(load) > 0 && settings.moves_per_node > 0;
        if !positive
            || ![3, 5].contains(&settings.replicas)
            || settings.retention != self.map.settings().retention
        {
            return Err(Refusal::BadSettings);
        }
        let staying = self.map.members().filter(|member| member.standing.stays()).count();
        if settings.replicas > self.map.settings().replicas.max(staying) {
            return Err(Refusal::TooFewReplicas(settings.replicas));
        }
        self.map.header.settings = settings.clone();
        Ok(())
    }

    fn begin_move(&mut self, id: RangeId, movement: Move) -> Result<(), Refusal> {
        let mut range = self.resting(id)?;
        if let Some(from) = movement.from.filter(|from| !range.replicas().contains(from)) {
            return Err(Refusal::NotAReplica(id, self.member(from)?.profile.name.clone()));
        }
        let (from, to) = (movement.from, movement.to);
        let reason_holds = match movement.reason {
            Reason::Drain => self.stands(from, Standing::Draining),
            Reason::NewNode => self.stands(to, Standing::Joining),
            Reason::NodeDown => {
                from.and_then(|from| self.map.member(from)).is_some_and(|from| from.health == Health::Down)
            }
            Reason::Bytes | Reason::Load | Reason::ReplicaSets => self.map.settings().autopilot.balance,
            _ => true,
        };
        if !reason_holds {
            return Err(Refusal::Outdated);
        }
        range.movement = Some(movement);
        match to.map(|to| self.member(to)).transpose()? {
            Some(to) if range.replicas().contains(&to.id) => {
                return Err(Refusal::AlreadyAReplica(id, to.profile.name.clone()));
            }
            // A draining node that lost its disk is emptied, not refilled.
            Some(to) if matches!(to.standing, Standing::Draining | Standing::Lost) => {
                return Err(Refusal::Leaving(to.profile.name.clone()));
            }
            Some(_) => {}
            None if from.is_none() || range.replicas().len() <= self.map.settings().replicas => {
                return Err(Refusal::TooFewReplicas(self.map.settings().replicas));
            }
            None => self.go_joint(&mut range),
        }
        self.put(range);
        Ok(())
    }

    fn cancel(&mut self, id: RangeId) -> Result<(), Refusal> {
        let mut range = self.range(id)?;
        match (range.step(), &mut range.movement) {
            (Some(Step::Copying), movement) => *movement = None,
            (Some(Step::Joint), Some(movement)) if !movement.turned_back => movement.turned_back = true,
            _ => return Err(Refusal::NothingToCancel(id)),
        }
        self.put(range);
        Ok(())
    }

    fn filled(&mut self, id: RangeId, since: Epoch) -> Result<(), Refusal> {
        let mut range = self.copying(id, since)?;
        self.go_joint(&mut range);
        self.put(range);
        Ok(())
    }

    fn go_joint(&mut self, range: &mut Range) {
        let sets = [range.replicas().clone(), range.destination()];
        self.succeed(range, vec![range.span.clone()], &sets);
    }

    fn settled(&mut self, current: GenerationId) -> Result<(), Refusal> {
        let mut range = Range::clone(self.map.generation(current).ok_or(Refusal::Outdated)?.0);
        if range.closing.is_empty() || range.current[0].id != current || current > self.published {
            return Err(Refusal::Outdated);
        }
        if range.step() == Some(Step::Joint) {
            let turned_back = range.movement.as_ref().is_some_and(|movement| movement.turned_back);
            let survivors = range.current[0].sets[usize::from(!turned_back)].clone();
            let span = range.span.clone();
            self.succeed(&mut range, vec![span], &[survivors]);
            self.put(range);
            return Ok(());
        }
        let (Usage { bytes, load }, parts) = (self.map.gauge(range.id).usage, range.current.len() as u64);
        let last_move = range.movement.or(range.last_move);
        for (index, generation) in range.current.into_iter().enumerate() {
            if index > 0 {
                self.map.header.last_range = self.map.header.last_range.next();
                range.id = self.map.header.last_range;
            }
            self.put(Range::resting(range.id, generation, last_move.clone()));
            if parts > 1 {
                self.guess_usage(range.id, Usage { bytes: bytes / parts, load: load / parts });
            }
        }
        Ok(())
    }

    fn split(&mut self, key: &Key) -> Result<(), Refusal> {
        if !Span::data().contains(key) {
            return Err(Refusal::SystemRange);
        }
        let mut range = self.resting(self.map.range_of(key).id)?;
        let Span { start, end } = range.span.clone();
        if start == *key {
            return Err(Refusal::AlreadySplit);
        }
        let halves = vec![Span { start, end: key.clone() }, Span { start: key.clone(), end }];
        let replicas = range.replicas().clone();
        self.succeed(&mut range, halves, &[replicas]);
        self.put(range);
        Ok(())
    }

    fn merge(&mut self, id: RangeId) -> Result<(), Refusal> {
        let mut range = self.resting(id)?;
        if !Span::data().contains(&range.span.end) {
            return Err(Refusal::SystemRange);
        }
        let right = self.resting(self.map.range_of(&range.span.end).id)?;
        let replicas = range.replicas().clone();
        if *right.replicas() != replicas {
            return Err(Refusal::Apart(id));
        }
        self.guess_usage(id, self.map.gauge(id).usage + self.map.gauge(right.id).usage);
        self.guess_usage(right.id, Usage::default());
        self.edit(Edit::RemoveRange(right.id));
        range.span.end = right.span.end;
        range.current.extend(right.current);
        let span = range.span.clone();
        self.succeed(&mut range, vec![span], &[replicas]);
        self.put(range);
        Ok(())
    }

    /// Starts to close the current generations, and opens one for each span.
    fn succeed(&mut self, range: &mut Range, spans: Vec<Span>, sets: &[Nodes]) {
        range.closing = std::mem::take(&mut range.current);
        for span in spans {
            let id = self.map.header.last_generation.next();
            self.map.header.last_generation = id;
            let parents = range.closing.iter().map(|parent| parent.id).collect();
            range.current.push(Generation { id, span, sets: sets.to_vec(), parents });
        }
    }

    fn member(&self, id: NodeId) -> Result<Arc<Member>, Refusal> {
        self.map.member(id).cloned().ok_or(Refusal::UnknownNode(id))
    }

    fn range(&self, id: RangeId) -> Result<Range, Refusal> {
        self.map.range(id).map(|range| Range::clone(range)).ok_or(Refusal::UnknownRange(id))
    }

    fn resting(&self, id: RangeId) -> Result<Range, Refusal> {
        Some(self.range(id)?).filter(|range| range.step().is_none()).ok_or(Refusal::Busy(id))
    }

    fn copying(&self, id: RangeId, since: Epoch) -> Result<Range, Refusal> {
        let range = self.range(id)?;
        let same = range.movement.as_ref().is_some_and(|movement| movement.since == since);
        (same && range.step() == Some(Step::Copying)).then_some(range).ok_or(Refusal::Outdated)
    }

    fn stands(&self, node: Option<NodeId>, standing: Standing) -> bool {
        node.and_then(|node| self.map.member(node)).is_some_and(|member| member.standing == standing)
    }

    fn put(&mut self, range: Range) {
        self.edit(Edit::PutRange(Arc::new(range)));
    }

    fn edit(&mut self, edit: Edit) {
        self.map.edit(&edit);
        self.edits.push(edit);
    }
}
