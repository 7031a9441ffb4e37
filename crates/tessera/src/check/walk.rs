//! Comparing ranges, page by page. The walk goes by keys, so a range may move, split or merge under it.
//!
//! A node compares one page at a time, which bounds what a check takes from its clients. So several ranges are
//! walked at once, and each page goes to the first of its voters that is free.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::future::select_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tessera_api::name_of;
use tessera_api::pb::{self, Finding};
use tessera_map::{Map, Range, majority};
use tessera_model::{Key, NodeId, Span};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::{sleep, timeout};
use tonic::Code;

use crate::cluster::{Admin, Cluster, PATIENCE, admin, ask_each};
use crate::exit::Exit;
use crate::output::{count, note};

const SHOWN_EVERY: Duration = Duration::from_secs(1);
/// More ranges than nodes are under way, so that few nodes are left without a page.
const RANGES_PER_NODE: usize = 2;
const RANGES_AT_ONCE_MAX: usize = 256;
/// How often a page is asked for, each time of another voter, before its silent replicas are given up.
const TRIES: u32 = 6;
/// For so long, the tries begin again if those replicas are only busy.
const BUSY_PATIENCE: Duration = Duration::from_secs(30);
/// How often a range is walked while moves keep bringing it new voters.
const WALKS_MAX: u32 = 3;
/// Between tries, and longer each time.
const PAUSE: Duration = Duration::from_millis(50);

pub struct Checked {
    /// As it was when the walk began.
    pub range: Range,
    pub rows: u64,
    pub outcomes: u64,
    pub replicas: BTreeMap<NodeId, Replica>,
    has_late_voter: bool,
}

/// The worst that any page found.
pub struct Replica {
    pub name: String,
    pub finding: Finding,
    pub first_difference: Key,
    pub held: Option<Bytes>,
    pub held_by_majority: Option<Bytes>,
}

impl Checked {
    pub fn is_sound_without(&self, spared: NodeId) -> bool {
        let sound = |node| node != spared && self.finding(node) == Finding::Sound;
        self.range.generations().all(|generation| generation.quorum(sound))
    }

    fn finding(&self, node: NodeId) -> Finding {
        self.replicas.get(&node).map_or(Finding::Unspecified, |replica| replica.finding)
    }

    fn add(&mut self, map: &Map, page: pb::CompareResponse) {
        let is_first = self.replicas.is_empty();
        for replica in page.replicas {
            let node = NodeId(replica.node);
            // A move has made it a voter, and the earlier pages were compared without it.
            let is_late = !is_first && !self.replicas.contains_key(&node);
            self.has_late_voter |= is_late;
            let finding = replica.finding().max(if is_late { Finding::Unchecked } else { Finding::Sound });
            if finding > self.finding(node) {
                let pb::ComparedReplica { first_difference, held, held_by_majority, .. } = replica;
                let (name, first_difference) = (name_of(map, node), Key::new(first_difference));
                self.replicas
                    .insert(node, Replica { name, finding, first_difference, held, held_by_majority });
            }
        }
    }
}

/// The ranges come back in the order of their keys.
pub async fn walk(cluster: &mut Cluster, wanted: impl Fn(&Range) -> bool) -> Result<Vec<Checked>> {
    let ranges: Vec<_> = cluster.map.ranges().filter(|range| wanted(range)).cloned().collect();
    let at_once = RANGES_AT_ONCE_MAX.min(RANGES_PER_NODE * cluster.map.members().count());
    let walk = Walk {
        cluster: Mutex::new(cluster),
        connections: RefCell::default(),
        rows: Cell::new(0),
        ranges_left: Cell::new(ranges.len()),
        shown: Cell::new(Instant::now()),
    };
    let walks = stream::iter(&ranges).map(|range| walk.range(range));
    let mut done: Vec<_> = walks.buffer_unordered(at_once).try_collect().await?;
    done.sort_by(|left, right| left.range.span.start.cmp(&right.range.span.start));
    Ok(done)
}

/// What the walkers of all ranges share.
struct Walk<'a> {
    cluster: Mutex<&'a mut Cluster>,
    /// By client address. Each is locked while its node compares a page.
    connections: RefCell<BTreeMap<String, Arc<Mutex<Admin>>>>,
    rows: Cell<u64>,
    ranges_left: Cell<usize>,
    shown: Cell<Instant>,
}

impl Walk<'_> {
    async fn range(&self, range: &Range) -> Result<Checked> {
        let mut checked = self.once(range).await?;
        for _ in 1..WALKS_MAX {
            if checked.has_late_voter && checked.replicas.values().all(|it| it.finding <= Finding::Unchecked)
            {
                checked = self.once(range).await?;
            }
        }
        self.ranges_left.update(|left| left - 1);
        Ok(checked)
    }

    async fn once(&self, range: &Range) -> Result<Checked> {
        let mut checked = Checked {
            range: range.clone(),
            rows: 0,
            outcomes: 0,
            replicas: BTreeMap::new(),
            has_late_voter: false,
        };
        checked.rows = self.span(range.span.clone(), &mut checked).await?;
        // A range that has been given up would only be waited for again.
        if checked.replicas.values().any(|replica| replica.finding != Finding::Unchecked) {
            checked.outcomes = self.span(range.span.listing(), &mut checked).await?;
        }
        Ok(checked)
    }

    /// Returns how many rows it has.
    async fn span(&self, span: Span, checked: &mut Checked) -> Result<u64> {
        let (mut walker, mut rows) = (Walker { walk: self, rest: span, failed: vec![] }, 0);
        while !walker.rest.is_empty() {
            let page = walker.next_page(checked).await?;
            walker.rest.start = Key::new(&page.end);
            rows += page.rows;
            self.show_progress(page.rows);
            checked.add(&self.cluster.lock().await.map, page);
        }
        Ok(rows)
    }

    fn show_progress(&self, new_rows: u64) {
        self.rows.update(|rows| rows + new_rows);
        if self.shown.get().elapsed() >= SHOWN_EVERY {
            let (rows, left) =
                (count(self.rows.get() as usize, "row"), count(self.ranges_left.get(), "range"));
            note(format_args!("{rows} compared, {left} to go"));
            self.shown.set(Instant::now());
        }
    }

    fn connection(&self, address: &str) -> Result<Arc<Mutex<Admin>>> {
        Ok(match self.connections.borrow_mut().entry(address.to_owned()) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => new.insert(Arc::new(Mutex::new(admin(address)?))).clone(),
        })
    }
}

struct Walker<'a, 'b> {
    walk: &'a Walk<'b>,
    rest: Span,
    /// The voters that gave no whole answer. They are asked again only when all have failed.
    failed: Vec<NodeId>,
}

impl Walker<'_, '_> {
    /// If no majority answers, the page is the rest of the range, and all of it is unchecked.
    async fn next_page(&mut self, so_far: &Checked) -> Result<pb::CompareResponse> {
        let end = Bytes::copy_from_slice(&self.rest.end);
        let request =
            pb::CompareRequest { start: Bytes::copy_from_slice(&self.rest.start), end: end.clone() };
        let unchecked = |replica: &pb::ComparedReplica| replica.finding() == Finding::Unchecked;
        let given_up = |replica: &pb::ComparedReplica| so_far.finding(NodeId(replica.node)) > Finding::Sound;
        let (mut best, mut tries, mut pause, began_at) = (None, 0, Duration::ZERO, Instant::now());
        let mut unlogged = 0;
        while tries < TRIES {
            let (voter, connection) = self.free_voter().await?;
            let page = ask(connection, request.clone()).await?;
            unlogged = if page == Err(Code::ResourceExhausted) { unlogged + 1 } else { 0 };
            if unlogged == TRIES {
                let range = so_far.range.id;
                return Err(Exit::Refused.because(format!(
                    "no voter of range {range} can write its audit log; see to their logs"
                )));
            }
            if let Some(page) = page.ok().filter(|it| !it.replicas.iter().all(unchecked)) {
                if page.replicas.iter().filter(|replica| unchecked(replica)).all(given_up) {
                    return Ok(page);
                }
                best = Some(page);
            }
            self.failed.push(voter);
            sleep(pause).await;
            pause = (pause + PAUSE).min(PAUSE * TRIES);
            self.walk.cluster.lock().await.refresh().await;
            tries += 1;
            if tries == TRIES && began_at.elapsed() < BUSY_PATIENCE && self.are_only_busy(so_far).await {
                tries = 0;
            }
        }
        let silent = |node: &NodeId| pb::ComparedReplica {
            node: node.0,
            finding: Finding::Unchecked.into(),
            ..Default::default()
        };
        let replicas = so_far.range.replicas().iter().map(silent).collect();
        Ok(best.unwrap_or(pb::CompareResponse { end, rows: 0, replicas }))
    }

    /// Whether the voters that have not been given up are a majority, and each says that its replica is current.
    async fn are_only_busy(&self, so_far: &Checked) -> bool {
        let map = self.walk.cluster.lock().await.map.clone();
        let range = map.range_of(&self.rest.start.home());
        let is_awaited = |node| so_far.finding(node) <= Finding::Sound;
        let awaited = range.replicas().iter().filter(|&&node| is_awaited(node));
        let addresses = Vec::from_iter(
            awaited.filter_map(|&node| Some(map.member(node)?.profile.client_address.to_string())),
        );
        let reports =
            ask_each(&addresses, PATIENCE, async |admin| admin.report(pb::ReportRequest::default()).await)
                .await;
        let is_current =
            |it: &pb::RangeReport| it.range == range.id.0 && it.condition() == pb::Condition::Current;
        majority(range.replicas(), is_awaited)
            && reports.into_iter().all(|report| report.is_ok_and(|it| it.ranges.iter().any(is_current)))
    }

    async fn free_voter(&mut self) -> Result<(NodeId, OwnedMutexGuard<Admin>)> {
        let cluster = self.walk.cluster.lock().await;
        let voters = cluster.map.range_of(&self.rest.start.home()).replicas();
        if voters.iter().all(|voter| self.failed.contains(voter)) {
            self.failed.clear();
        }
        let mut turns = vec![];
        for &voter in voters.iter().filter(|voter| !self.failed.contains(voter)) {
            let member =
                cluster.map.member(voter).context("the map has a replica on a node that it lacks")?;
            let connection = self.walk.connection(&member.profile.client_address)?;
            turns.push(Box::pin(async move { (voter, connection.lock_owned().await) }));
        }
        drop(cluster);
        Ok(select_all(turns).await.0)
    }
}

async fn ask(
    mut admin: OwnedMutexGuard<Admin>,
    request: pb::CompareRequest,
) -> Result<Result<pb::CompareResponse, Code>> {
    match timeout(PATIENCE, admin.compare(request)).await {
        Ok(Ok(page)) => Ok(Ok(page.into_inner())),
        Ok(Err(status)) if status.code() == Code::PermissionDenied => {
            Err(Exit::Denied.because(status.message()))
        }
        Ok(Err(status)) => Ok(Err(tessera_api::trusted_code(&status))),
        Err(_) => Ok(Err(Code::DeadlineExceeded)),
    }
}
