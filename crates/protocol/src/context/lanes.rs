//! Dividing a turn's work among several threads.
//!
//! Most of a busy node's work is that of its replicas on attempts, and no replica needs another for that. So each
//! belongs to one *lane*, where such input is queued. If enough is queued, the turn *forks*: each lane takes its input in a
//! branch of the context, in which it can read the node's state and change none of it. The coordinator does the same beside them.
//! Then the branches *join* the context in order. The result is the same whether the lanes run side by side or one after another.
//!
//! Between forks there is one context, one coordinator and one set of replicas. Neither the journal nor a packet shows how many
//! lanes wrote it. `context/branch.rs` forks and joins, and `replica/set/lanes.rs` and `member/fork.rs` have the queues.
//! `journal/decisions/lanes.md` has the reasons.

mod inputs;

use std::fmt::Debug;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use tessera_map::Map;
use tessera_model::{Cell, Row};

pub(crate) use self::inputs::{Input, Packets};
use crate::Output;
use crate::format::disk::ReadId;

#[derive(Clone, Debug)]
pub struct Lanes {
    pub threads: Arc<dyn LaneThreads>,
    /// A turn forks only if the lanes other than the fullest have this many inputs together, where a message counts once for
    /// each rider that its replica's attempts have lately had. Fewer do not pay for waking a thread.
    pub fork_inputs: usize,
}

/// Whatever runs the lanes of a fork.
pub trait LaneThreads: Debug + Send + Sync {
    /// Of lanes, not of threads. It is from 1 to [`Lanes::MAX`], and always the same.
    fn count(&self) -> usize;

    /// Calls `beside` on this thread and `work` once with each number below the count, and returns when all have ended.
    /// Lower numbers have more to do.
    fn run(&self, beside: &mut dyn FnMut(), work: &(dyn Fn(usize) + Sync));
}

/// The rows that the store has in memory. A lane asks it at once, while the slots that want them are warm.
pub trait RowCache: Sync {
    /// Takes out the cells that it can answer without a wait, as [`ReadWork::Load`](crate::format::disk::ReadWork::Load) would.
    fn load_now(&self, cells: &mut Vec<(ReadId, Cell)>) -> Vec<(ReadId, Option<Row>)>;
}

/// What a node is lent for a turn's fork.
#[derive(Default)]
pub struct ForkAids<'a> {
    /// The lanes ask it before they ask the disk.
    pub cache: Option<&'a dyn RowCache>,
    /// It is called once the coordinator has done its work, and may take replies and notes while the lanes go on.
    pub answer: Option<&'a mut Answerer<'a>>,
}

pub type Answerer<'a> = dyn FnMut(&Map, &mut Output) + 'a;

impl Lanes {
    pub const MAX: usize = 8;

    /// They run one after another on the calling thread.
    pub fn in_order(count: usize, fork_inputs: usize) -> Self {
        Self { threads: Arc::new(InOrder(count)), fork_inputs }
    }

    pub fn count(&self) -> usize {
        self.threads.count()
    }
}

impl Default for Lanes {
    fn default() -> Self {
        Self::in_order(1, 0)
    }
}

#[derive(Debug)]
struct InOrder(usize);

impl LaneThreads for InOrder {
    fn count(&self) -> usize {
        self.0
    }

    fn run(&self, beside: &mut dyn FnMut(), work: &(dyn Fn(usize) + Sync)) {
        beside();
        (0..self.0).for_each(work);
    }
}

/// State that all lanes read during a fork, and that changes only between forks.
pub(crate) enum Shared<T> {
    Owned(T),
    Lent(Arc<T>),
    /// In a branch, between forks.
    Absent,
}

impl<T> Shared<T> {
    pub fn lend(&mut self) -> Self {
        let lent = match std::mem::replace(self, Self::Absent) {
            Self::Owned(state) => Arc::new(state),
            Self::Lent(lent) => lent,
            Self::Absent => unreachable!("a branch does not fork"),
        };
        *self = Self::Lent(lent.clone());
        Self::Lent(lent)
    }

    /// Every loan must have been dropped.
    pub fn reclaim(&mut self) {
        *self = match std::mem::replace(self, Self::Absent) {
            Self::Lent(lent) => Self::Owned(Arc::into_inner(lent).expect("all lanes have ended")),
            other => other,
        };
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    #[inline(always)]
    fn deref(&self) -> &T {
        match self {
            Self::Owned(state) => state,
            Self::Lent(state) => state,
            Self::Absent => unreachable!("a branch is used only during a fork"),
        }
    }
}

impl<T> DerefMut for Shared<T> {
    #[inline(always)]
    #[track_caller]
    fn deref_mut(&mut self) -> &mut T {
        let Self::Owned(state) = self else { unreachable!("a lane changes its node by `Context::on_node`") };
        state
    }
}
