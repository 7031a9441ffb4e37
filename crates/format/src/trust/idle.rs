//! Starts that have only waited, and so are no evidence against a disk that lacks them (R14).
//!
//! An unproven start is *idle* until one of its replicas has heard enough to go on. Its packets say where its disk was last
//! active, and its peers keep that point beside its incarnation. No promise of it can reach anyone but in a packet that
//! ends this. So a disk that has the point has lost no more than in a rollback that nobody can prove. It may *pass over*
//! the idle start, at the price of being suspect.
//!
//! A start that is no longer idle is still *waiting* while some replica has yet to go on, and all others have heard their
//! witnesses. A disk that lacks it is set aside, but its ranges need not halt.
//!
//! `journal/bugs/a-start-that-never-voted-halts-ranges.md` has the argument. All of it holds from cluster version 9 on.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessera_model::NodeId;

use super::incarnation::LastSeen;

/// How far a disk had come before the starts that are still waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiting {
    /// No replica has since gone on without its witnesses.
    pub since: LastSeen,
    /// If the start is idle, where the disk was last active.
    pub last_active: Option<LastSeen>,
}

impl Waiting {
    /// Of a start that follows the `former`. If it is unproven, its disk `ends_at` that point.
    pub fn at_start(former: Option<Self>, ends_at: Option<LastSeen>) -> Option<Self> {
        let last_active = former.and_then(|it| it.last_active).or(ends_at);
        Some(Self { since: former.map(|it| it.since).or(ends_at)?, last_active })
    }

    /// What is left of it after a `later` word of the same start.
    pub fn narrowed_by(self, later: Self) -> Self {
        Self { last_active: later.last_active.and(self.last_active), ..self }
    }
}

/// What a packet says of waiting starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Idleness {
    pub sender: Option<Waiting>,
    /// Of the start of the recipient that the sender remembers.
    pub recipient: Option<Waiting>,
    /// The sender has passed over the idle starts up to this number. It is sent with the chain.
    pub passed_over: u64,
}

/// The nodes whose latest known start is waiting, this one included.
#[derive(Default)]
pub struct IdleStarts(BTreeMap<NodeId, Waiting>);

impl IdleStarts {
    #[inline]
    pub fn get(&self, node: NodeId) -> Option<Waiting> {
        self.0.get(&node).copied()
    }

    /// Returns whether that is news.
    pub fn set(&mut self, node: NodeId, waiting: Option<Waiting>) -> bool {
        waiting
            != match waiting {
                Some(waiting) => self.0.insert(node, waiting),
                None => self.0.remove(&node),
            }
    }

    /// Forgets the other nodes, and returns the rest.
    pub fn keep_only(&mut self, is_kept: impl Fn(NodeId) -> bool) -> BTreeMap<NodeId, Waiting> {
        self.0.retain(|&node, _| is_kept(node));
        self.0.clone()
    }

    /// Adds what was seen here of those incarnations, by which a machine that is set back with its memory is found.
    pub fn with_last_notes(&self, node: NodeId, known: Option<LastSeen>, waiting: Waiting) -> Waiting {
        let former = self.get(node);
        let earlier = [known, former.and_then(|it| it.last_active), former.map(|it| it.since)];
        let with_note = |point: LastSeen| {
            let same = earlier.iter().flatten().find(|earlier| earlier.incarnation == point.incarnation);
            same.map_or(point, |same| LastSeen { last_heard: same.last_heard, ..point })
        };
        Waiting { since: with_note(waiting.since), last_active: waiting.last_active.map(with_note) }
    }
}
