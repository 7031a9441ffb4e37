//! A candidate's part in a restore: it loads its ranges from an archive into sealed copies, before its cluster is founded (C7).
//!
//! A member does the same for a range that is to take the place of a lost one (D4).
//!
//! Whoever restores repeats the same order until all is loaded, so nothing but the copies has to outlast a process.

mod loader;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::Scope;

use parking_lot::Mutex;
use tessera_map::{ClusterVersion, Map, Restored};
use tessera_model::{Age, CopyId, Span};
use tessera_protocol::Node;
use tessera_protocol::backup::FirstCopy;
use tessera_store::Store;

use self::loader::Loader;
use crate::error::Fault;
use crate::workers::Workers;
use crate::{Error, Options, RevokedNames, ShippingError};

/// It has no `Debug`, since a URL that is not valid may hold keys.
#[derive(PartialEq)]
pub struct LoadOrder {
    pub url: String,
    /// The name in the certificate of whoever gave it.
    pub admin: Option<String>,
    pub cut: Restored,
    pub ranges: Vec<RangeToLoad>,
    /// That at which the cluster will begin.
    pub version: ClusterVersion,
    /// The rows that have gone by this are left out.
    pub age: Age,
}

impl LoadOrder {
    /// Whether it is for the map's own archive, and for ranges whose recovery an operator has accepted.
    fn recovers(&self, map: &Map) -> bool {
        let is_accepted = map.loss().is_some_and(|loss| loss.accepted.is_some());
        let is_recovered = |RangeToLoad { span, .. }: &RangeToLoad| {
            is_accepted && map.lost_ranges().any(|lost| lost.span == *span)
                || map.recovered_at(span) == Some(self.cut.at)
        };
        self.cut.source == map.cluster()
            && map.archive().is_some_and(|archive| archive.destination.url == self.url)
            && !self.ranges.is_empty()
            && self.ranges.iter().all(is_recovered)
    }
}

#[derive(PartialEq)]
pub struct RangeToLoad {
    pub span: Span,
    /// The hash of its plan's note.
    pub plan: u128,
    /// Plans that give the same rows have the same.
    pub copy: CopyId,
}

pub struct LoadStatus {
    /// The candidate's.
    pub token: u64,
    pub ranges: usize,
    /// Of the keys, ids, values and versions that were read for this order.
    pub bytes: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error(
        "it has joined a cluster, which may need its data; restore onto nodes whose --join names only each other"
    )]
    HasCluster,
    #[error("the archive's cluster has revoked {0}; use another admin's certificate")]
    Revoked(String),
    #[error(
        "the archive has lost its notes/settings, which say whose certificates are revoked. If its cluster runs, \
         `tessera backup now` stores them again. Otherwise export its rows, restore an import of those, and revoke the names anew"
    )]
    RevokedUnknown,
    #[error(transparent)]
    Archive(#[from] ShippingError),
    #[error("its disk has no room for its share of the rows; give it more, or restore onto more nodes")]
    NoRoom,
    #[error("writing rows failed ({0}); check its disk")]
    Store(#[from] tessera_store::Error),
    #[error("a plan has rows of another range")]
    WrongPlan,
    #[error("some rows have lifetimes, which need cluster version 10; restore without --cluster-version")]
    HasLifetimes,
    #[error(transparent)]
    Node(#[from] Error),
    #[error("it was given another order")]
    CalledOff,
}

impl LoadError {
    /// A new plan may do without the object, if its writer has joined it with others.
    pub fn is_of_a_missing_object(&self) -> bool {
        matches!(self, Self::Archive(ShippingError::Archive(tessera_archive::Error::Missing { .. })))
    }
}

/// One try at an order.
struct Load {
    order: LoadOrder,
    is_called_off: AtomicBool,
    bytes: AtomicU64,
    copies: Mutex<Vec<FirstCopy>>,
    failure: Mutex<Option<LoadError>>,
}

enum Job {
    Load(Arc<Load>),
    DiscardAllBut(Vec<CopyId>),
    /// The protocol has taken this copy over.
    LetGo(CopyId),
}

/// The core thread's end, for one incarnation.
pub struct Restore<'scope, 'env> {
    thread: Workers<'scope, 'env, Job>,
    load: Option<Arc<Load>>,
    /// The copies that the protocol knows of. `None` if the store has none at all.
    offered: Option<Vec<CopyId>>,
    /// All that it has given to a member. The store may need those files for long, so no later order may use their ids.
    handed_over: Vec<CopyId>,
}

impl<'scope, 'env> Restore<'scope, 'env> {
    pub(crate) fn new(
        scope: &'scope Scope<'scope, 'env>,
        options: &'env Options,
        revoked: &'env RevokedNames,
        store: &'env Store,
        node: &Node,
    ) -> Result<Self, Fault> {
        let left = node.candidate().map_or(Ok(vec![]), |_| store.staged_copies());
        let left = left.map_err(|error| Fault::of_store("listing the staged copies", error))?;
        let (offered, loader) =
            ((!left.is_empty()).then(Vec::new), Loader::new(options, revoked, store, left));
        let work = move |jobs: Vec<Job>| jobs.into_iter().for_each(|job| loader.run(job));
        Ok(Self {
            thread: Workers::in_order(scope, "restore", 1, work),
            load: None,
            offered,
            handed_over: vec![],
        })
    }

    /// A failure is told once, and the same order is then tried again.
    pub fn load(&mut self, node: &mut Node, order: LoadOrder) -> Result<LoadStatus, LoadError> {
        let token = node.candidate().map(|candidate| candidate.token);
        if node.map().is_some_and(|map| !order.recovers(map)) {
            return Err(LoadError::HasCluster);
        }
        let load = match &self.load {
            Some(load) if load.order == order => load.clone(),
            _ if order.ranges.iter().any(|range| self.handed_over.contains(&range.copy)) => {
                return Err(LoadError::CalledOff);
            }
            _ => {
                self.call_off();
                let (is_called_off, bytes, copies, failure) = Default::default();
                let load = Arc::new(Load { order, is_called_off, bytes, copies, failure });
                self.thread.give([Job::Load(load.clone())])?;
                self.load.insert(load).clone()
            }
        };
        let copies = load.copies.lock().clone();
        let status = LoadStatus {
            token: token.unwrap_or_default(),
            ranges: copies.len(),
            bytes: load.bytes.load(Relaxed),
        };
        if token.is_some() {
            self.offered = Some(copies.iter().map(|copy| copy.id).collect());
            node.set_first_copies(copies);
        } else {
            for copy in Vec::from_iter(copies.into_iter().filter(|it| !self.handed_over.contains(&it.id))) {
                self.handed_over.push(copy.id);
                self.thread.give([Job::LetGo(copy.id)])?;
                node.offer_recovered_copy(copy);
            }
        }
        let failure = load.failure.lock().take();
        failure.inspect(|_| self.call_off()).map_or(Ok(status), Err)
    }

    /// The node has taken a place, and the protocol sees to the copies that it knows of.
    pub fn end(&mut self) -> Result<(), Error> {
        self.call_off();
        self.thread.give(self.offered.take().map(Job::DiscardAllBut))
    }

    fn call_off(&mut self) {
        self.load.take().inspect(|load| load.is_called_off.store(true, Relaxed));
    }
}

impl Drop for Restore<'_, '_> {
    fn drop(&mut self) {
        self.call_off();
    }
}
