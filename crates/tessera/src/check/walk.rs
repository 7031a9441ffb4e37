//! Comparing ranges, page by page. The walk goes by keys, so a range may move, split or merge under it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use tessera_api::name_of;
use tessera_api::pb::{self, Finding};
use tessera_map::{Map, Range};
use tessera_model::{Key, NodeId};
use tokio::time::{sleep, timeout};
use tonic::Code;

use crate::cluster::{Admin, Cluster, PATIENCE, admin};
use crate::exit::Exit;
use crate::output::{count, note};

const SHOWN_EVERY: Duration = Duration::from_secs(1);
/// How often a page is asked for, each time of another voter, before its silent replicas are given up.
const TRIES: u32 = 6;
/// Between tries, and longer each time.
const PAUSE: Duration = Duration::from_millis(50);

pub struct Checked {
    /// As it was when the walk began.
    pub range: Range,
    pub rows: u64,
    pub replicas: BTreeMap<NodeId, Replica>,
}

/// The worst that any page found.
pub struct Replica {
    pub name: String,
    pub finding: Finding,
    pub first_difference: Bytes,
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
        self.rows += page.rows;
        let is_first = self.replicas.is_empty();
        for replica in page.replicas {
            let node = NodeId(replica.node);
            // A move has made it a voter, and the earlier pages were compared without it.
            let is_late = !is_first && !self.replicas.contains_key(&node);
            let finding = replica.finding().max(if is_late { Finding::Unchecked } else { Finding::Sound });
            if finding > self.finding(node) {
                let (name, first_difference) = (name_of(map, node), replica.first_difference);
                self.replicas.insert(node, Replica { name, finding, first_difference });
            }
        }
    }
}

pub async fn walk(cluster: &mut Cluster, wanted: impl Fn(&Range) -> bool) -> Result<Vec<Checked>> {
    let ranges: Vec<_> = cluster.map.ranges().filter(|range| wanted(range)).cloned().collect();
    let (mut done, mut shown) = (Vec::<Checked>::new(), Instant::now());
    for range in &ranges {
        let mut checked = Checked { range: Range::clone(range), rows: 0, replicas: BTreeMap::new() };
        let mut walker = Walker { cluster, start: range.span.start.clone(), connection: None, turn: 0 };
        while walker.start < range.span.end {
            let page = walker.next_page(&checked).await?;
            walker.start = Key::new(&page.end);
            checked.add(&walker.cluster.map, page);
            if shown.elapsed() >= SHOWN_EVERY {
                let (rows, number) = (count(checked.rows as usize, "row"), done.len() + 1);
                note(format_args!("range {} ({number} of {}): {rows} compared", range.id, ranges.len()));
                shown = Instant::now();
            }
        }
        done.push(checked);
    }
    Ok(done)
}

struct Walker<'a> {
    cluster: &'a mut Cluster,
    start: Key,
    connection: Option<Admin>,
    /// Which of the voters is being asked.
    turn: usize,
}

impl Walker<'_> {
    /// If no majority answers, the page is the rest of the range, and all of it is unchecked.
    async fn next_page(&mut self, so_far: &Checked) -> Result<pb::CompareResponse> {
        let end = Bytes::copy_from_slice(&so_far.range.span.end);
        let request = pb::CompareRequest { start: Bytes::copy_from_slice(&self.start), end: end.clone() };
        let unchecked = |replica: &pb::ComparedReplica| replica.finding() == Finding::Unchecked;
        let given_up = |replica: &pb::ComparedReplica| so_far.finding(NodeId(replica.node)) > Finding::Sound;
        let mut best = None;
        for tries in 0..TRIES {
            if let Some(page) =
                self.ask(request.clone()).await?.filter(|it| !it.replicas.iter().all(unchecked))
            {
                if page.replicas.iter().filter(|replica| unchecked(replica)).all(given_up) {
                    return Ok(page);
                }
                best = Some(page);
            }
            (self.connection, self.turn) = (None, self.turn + 1);
            sleep(PAUSE * tries).await;
            self.cluster.refresh().await;
        }
        let silent = |node: &NodeId| pb::ComparedReplica {
            node: node.0,
            finding: Finding::Unchecked.into(),
            first_difference: Bytes::new(),
        };
        let replicas = so_far.range.replicas().iter().map(silent).collect();
        Ok(best.unwrap_or(pb::CompareResponse { end, rows: 0, replicas }))
    }

    async fn ask(&mut self, request: pb::CompareRequest) -> Result<Option<pb::CompareResponse>> {
        let admin = match &mut self.connection {
            Some(admin) => admin,
            none => {
                let map = &self.cluster.map;
                let voters = map.range_of(&self.start).replicas();
                let Some(voter) = map.member(voters[self.turn % voters.len()]) else { return Ok(None) };
                none.insert(admin(&voter.profile.client_address)?)
            }
        };
        match timeout(PATIENCE, admin.compare(request)).await {
            Ok(Ok(page)) => Ok(Some(page.into_inner())),
            Ok(Err(status)) if status.code() == Code::PermissionDenied => {
                Err(Exit::Denied.because(status.message()))
            }
            _ => Ok(None),
        }
    }
}
