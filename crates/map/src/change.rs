//! Every way in which the map can change.
//!
//! A change may be drafted on a later map than its author saw. So it names what it is about, and leaves none of that to be looked up then.

mod findings;
mod loss;
mod majority;
mod members;
mod ranges;

use std::num::{NonZeroU32, NonZeroU64};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_model::{Epoch, GenerationId, Key, NodeId, RangeId, Timestamp};

use self::majority::IsFit;
use super::{
    Address, Boundary, Candidate, Cause, Condition, Delta, Destination, Edit, Gauge, Health, Labels, Map,
    Member, Pair, Quota, Range, Reason, Replacement, SettingsChange, Stage, Standing, Step, Usage,
};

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
    /// An operator gives a member's disk up for good, though a range may need it. Its process sets it aside and joins again.
    Disown(NodeId),
    /// Forgets a node that holds nothing.
    Remove(NodeId),
    Move {
        range: RangeId,
        from: Option<NodeId>,
        to: Option<NodeId>,
        reason: Reason,
    },
    /// Turns back the move that began in this epoch.
    Cancel(RangeId, Epoch),
    /// The same, but only while it is still copying.
    Abandon(RangeId, Epoch),
    /// The same, because of its learner, which the range then remembers. Only replicas propose it.
    TurnBack(RangeId, Epoch, Cause),
    /// Ends this round of the range's aborted moves, so that every learner may be tried again.
    Retry {
        range: RangeId,
        round: u32,
        ran_out: bool,
    },
    /// This voter of the range that rests in this generation cannot catch up. The planner makes a move of it.
    ReplaceLagging(GenerationId, NodeId),
    Split(Key),
    /// Merges a range with its right neighbour, which must be on the same nodes. A range's start never changes
    /// and its id is never used again, so the second id names the seam.
    Merge(RangeId, RangeId),
    Configure(SettingsChange),
    /// The learner of the move that began in this epoch has caught up. Only replicas propose it.
    Filled(RangeId, Epoch),
    /// The generations closing under this current one are settled. Only replicas propose it.
    Settled(GenerationId),
    /// New figures for the range that rests in this generation.
    Gauge(GenerationId, Gauge),
    /// Splits the range that rests in this generation. Unlike `Split`, this lapses if it arrives late.
    Divide(GenerationId, Key),
    Health(NodeId, Health),
    Filling(NodeId, bool),
    /// The member was started with another zone or HTTP address than the map shows.
    Relabel(NodeId, Labels),
    /// No range crowds a zone any more, after the change of a zone in this epoch.
    Separated(Epoch),
    /// Gives a member's disk up with a right to rejoin, unless one of its ranges needs it for a majority.
    Condemn(NodeId),
    /// Moves the horizon on. It names the one that it replaces, so that no stretch of time counts twice.
    Expire {
        from: Timestamp,
        to: Timestamp,
    },
    /// An operator removes a node by its name, and so voids its certificates. If its disk was given up, there is no member.
    Revoke {
        name: String,
        member: Option<NodeId>,
        /// Under TLS, a random number that the removed node never learns.
        removal_secret: Option<u64>,
    },
    /// The member whose right to rejoin dates from this epoch runs again, and takes its name back. Only it proposes that.
    Return(NodeId, Epoch),
    /// Another incarnation now runs in place of the member whose right to rejoin dates from this epoch. Only it proposes this.
    Renew(NodeId, Epoch, Replacement),
    /// Begins this cluster version. An operator has seen that the members up to `last_node` speak it, so it lapses if another joins.
    Finalize {
        version: u32,
        last_node: NodeId,
    },
    /// Since version 8.
    VerifyAllWrites(bool),
    /// The member was started at other addresses than the map shows. Only it proposes that. Since version 8.
    Readdress {
        node: NodeId,
        peer_address: Address,
        client_address: Address,
    },
    /// Begins or ends the shipping of all writes to an archive. Since version 8.
    Archive(Option<Destination>),
    /// The member has measured its [capacity](crate::Room::capacity). Since version 8.
    Capacity(NodeId, NonZeroU32),
    /// An admin revokes a client's certificates, or takes that back. Since version 8.
    RevokeClient {
        name: String,
        by: String,
        is_revoked: bool,
    },
    /// As `Move` with one end, and a second node that comes or goes with it. Since version 10.
    MovePair {
        range: RangeId,
        from: Option<NodeId>,
        to: Option<NodeId>,
        second: NodeId,
        reason: Reason,
    },
    /// `Filled`, or with a failure `TurnBack`, for one of two learners. Only replicas propose it. Since version 10.
    Learned {
        range: RangeId,
        since: Epoch,
        node: NodeId,
        failure: Option<Cause>,
    },
    /// The member finds itself [slow](crate::Room::slow), or no longer. Only it proposes that. Since version 10.
    Slow(NodeId, bool),
    /// The member has measured [its disk](crate::Room::disk_bytes). Since version 10.
    Disk(NodeId, NonZeroU64),
    /// Only the member proposes it. Since version 10.
    Condition(NodeId, Condition),
    /// The key is to have so many gatherers, or with 0 is no longer hot. Only its replicas propose that. Since version 10.
    Gather(Key, u8),
    /// An admin gives the caller this quota, or with an empty one takes it away. Since version 10.
    Quota(String, Quota),
    /// An operator takes the recovery of lost ranges to its next stage. Since version 10.
    Recover(Box<Stage>),
    /// `Expire`, with the timestamp from which it raises ages. Since version 11.
    ExpireWithNotice {
        from: Timestamp,
        to: Timestamp,
        counts_from: Timestamp,
    },
    /// Ids up to this time may run although they are far ahead of the clocks. Only coordinators propose it. Since version 11.
    AdmitIds(Timestamp),
}

/// The cluster as a candidate found it. An application that was delayed no longer matches, so it
/// can neither unseat a later namesake nor bring back a node that has since been removed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vacancy {
    namesake: Option<NodeId>,
    pub removals: u64,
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
    #[error("the number of replicas must be 3 or 5, and limits must be positive")]
    BadSettings,
    #[error("the map has moved on since this was proposed")]
    Outdated,
    #[error("the system range did not answer, so the change may or may not be made; see `tessera status`")]
    Unknown,
    #[error("range {0} would have no majority without {1}; bring its other replicas back first")]
    Needed(RangeId, String),
    #[error("the name {0} was revoked, or removed under TLS and is never used again; choose another name")]
    NameSpent(String),
    #[error(
        "range {1} is not the right neighbour of range {0}; `tessera status` lists the ranges as they are now"
    )]
    NotNeighbours(RangeId, RangeId),
    #[error("that move of range {0} has ended, and another is under way; see `tessera status`")]
    OtherMove(RangeId),
    #[error("{0} is or would be revoked, and no admin might be left; use another admin's certificate")]
    LockOut(String),
    #[error(
        "the list of revoked names is full; take off those whose certificates have expired, with `tessera cert revoke --undo`"
    )]
    TooManyRevoked,
    #[error("the list of quotas is full; take some off with `tessera quota remove`")]
    TooManyQuotas,
    #[error("only a cluster with a backup can recover a lost range")]
    NoArchive,
    #[error("every range keeps its majority without those nodes, and is repaired by itself")]
    NothingLost,
    #[error(
        "the system range has lost its majority, which cannot be recovered; restore a new cluster from the archive"
    )]
    LostSystemRange,
    #[error("range {0} is lost; finish `tessera range recover` first")]
    Recovering(RangeId),
}

impl Map {
    pub fn vacancy(&self, name: &str) -> Vacancy {
        Vacancy { namesake: self.member_named(name).map(|member| member.id), removals: self.header.removals }
    }

    /// Drafts the next epoch from as many of the changes as are allowed, in order.
    /// There is no delta if all are refused. It takes every replica that has its disk to be fit.
    pub fn draft<'a>(
        &self,
        changes: impl IntoIterator<Item = &'a Change>,
    ) -> (Option<Delta>, Vec<Result<(), Refusal>>) {
        self.draft_knowing(changes, &|_, _| true)
    }

    pub fn draft_knowing<'a>(
        &self,
        changes: impl IntoIterator<Item = &'a Change>,
        is_fit: IsFit,
    ) -> (Option<Delta>, Vec<Result<(), Refusal>>) {
        let mut draft = Draft::after(self);
        let results: Vec<_> = changes.into_iter().map(|change| draft.make(change, is_fit)).collect();
        draft.map.header.parent = self.as_parent_of(&draft.edits);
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
    fn after(map: &Map) -> Self {
        let mut draft = Self { map: map.clone(), edits: vec![], published: map.header.last_generation };
        draft.map.header.epoch = map.epoch().next();
        draft
    }

    fn make(&mut self, change: &Change, is_fit: IsFit) -> Result<(), Refusal> {
        let trial = self.trial(change)?;
        self.map.check_draft(change, &trial, is_fit)?;
        self.map = trial.map;
        self.edits.extend(trial.edits);
        Ok(())
    }

    /// What the change would make of this draft, with only its own edits.
    fn trial(&self, change: &Change) -> Result<Self, Refusal> {
        let mut trial = Self { map: self.map.clone(), edits: vec![], published: self.published };
        trial.apply(change)?;
        trial.spare_lost_ranges(&self.map, change).map(|()| trial)
    }

    fn apply(&mut self, change: &Change) -> Result<(), Refusal> {
        match *change {
            Change::Join { ref candidate, vacancy } => self.join(candidate, vacancy),
            Change::Activate(node) => self.set_standing(node, Standing::Active),
            Change::Joined(node) => self.joined(node),
            Change::Drain(node) => self.drain(node),
            Change::Disown(node) => self.disown(node),
            Change::Condemn(node) => self.condemn(node),
            Change::Return(node, since) => self.take_back(node, since),
            Change::Renew(node, since, replacement) => self.renew(node, since, replacement),
            Change::Remove(node) => self.remove(node),
            Change::Revoke { ref name, member, removal_secret } => self.revoke(name, member, removal_secret),
            Change::Move { range, from, to, reason } => self.begin_move(range, [from, to], None, reason),
            Change::MovePair { range, from, to, second, reason } => {
                self.begin_move(range, [from, to], Some(Pair { second, filled: None }), reason)
            }
            Change::Cancel(range, since) => self.cancel(range, since),
            Change::Abandon(range, since) => {
                self.copying(range, since).and_then(|_| self.cancel(range, since))
            }
            Change::TurnBack(range, since, cause) => self.learned(range, since, None, Some(cause)),
            Change::Retry { range, round, ran_out } => self.retry(range, round, ran_out),
            Change::ReplaceLagging(..) => Err(Refusal::Outdated),
            Change::Split(ref key) => self.split(key, Boundary::Operator),
            Change::Merge(left, right) => self.merge(left, right),
            Change::Configure(ref change) => self.configure(change),
            Change::VerifyAllWrites(is_on) => {
                self.map.header.extension.v8.as_mut().ok_or(Refusal::Outdated)?.verify_all_writes = is_on;
                Ok(())
            }
            Change::Archive(ref destination) => self.map.set_archive(destination.clone()),
            Change::RevokeClient { ref name, ref by, is_revoked } => {
                self.map.set_revoked(name, by, is_revoked)
            }
            Change::Filled(range, since) => self.learned(range, since, None, None),
            Change::Learned { range, since, node, failure } => {
                self.learned(range, since, Some(node), failure)
            }
            Change::Settled(current) => self.settled(current),
            Change::Gauge(current, gauge) => self.gauge(current, gauge),
            Change::Divide(current, ref key) => self.divide(current, key),
            Change::Health(node, health) => self.set_health(node, health),
            Change::Filling(node, filling) => self.set_room(node, |room| room.filling = filling),
            Change::Slow(node, is_slow) => self.set_slow(node, is_slow),
            Change::Disk(..) | Change::Condition(..) if !self.map.version().has_wide_ranges() => {
                Err(Refusal::Outdated)
            }
            Change::Disk(node, bytes) => self.set_room(node, |room| room.disk_bytes = Some(bytes)),
            Change::Condition(node, condition) => self.set_room(node, |room| room.condition = condition),
            Change::Gather(ref key, gatherers) => self.map.set_gatherers(key, gatherers),
            Change::AdmitIds(until) => self.admit_ids(until),
            Change::Quota(ref caller, quota) => self.map.set_quota(caller, quota),
            Change::Capacity(node, capacity) => self.set_room(node, |room| room.capacity = Some(capacity)),
            Change::Readdress { node, ref peer_address, ref client_address } => {
                self.readdress(node, peer_address, client_address)
            }
            Change::Relabel(node, ref labels) => self.relabel(node, labels),
            Change::Separated(since) => self.separated(since),
            Change::Expire { from, to } => self.expire(from, to, None),
            Change::ExpireWithNotice { from, to, counts_from } => self.expire(from, to, Some(counts_from)),
            Change::Recover(ref stage) => self.recover(stage),
            Change::Finalize { version, last_node } => self.finalize(version, last_node),
        }
    }

    fn expire(
        &mut self,
        from: Timestamp,
        to: Timestamp,
        counts_from: Option<Timestamp>,
    ) -> Result<(), Refusal> {
        if from != self.map.horizon()
            || to <= from
            || counts_from.is_some() && !self.map.version().has_calendar()
        {
            return Err(Refusal::Outdated);
        }
        counts_from.into_iter().for_each(|time| self.map.give_notice_of_step(time));
        self.map.header.horizon = to;
        self.forget_old_recoveries();
        Ok(())
    }

    fn configure(&mut self, change: &SettingsChange) -> Result<(), Refusal> {
        let settings = change.applied_to(self.map.settings());
        let Usage { bytes, load } = settings.autopilot.range_max;
        let positive = settings.copy_bytes_per_second.min(bytes).min(load) > 0 && settings.moves_per_node > 0;
        if !positive || ![3, 5].contains(&settings.replicas) {
            return Err(Refusal::BadSettings);
        }
        let staying = self.map.members().filter(|member| member.standing.stays()).count();
        if settings.replicas > self.map.settings().replicas.max(staying) {
            return Err(Refusal::TooFewReplicas(settings.replicas));
        }
        self.map.header.settings = settings;
        if let Some(v10) = &mut self.map.header.extension.v10 {
            v10.auto_limits = v10.auto_limits.after(change);
        }
        Ok(())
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
