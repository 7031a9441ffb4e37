//! How far a range's change has come, and what it waits for.
//!
//! The map gives the step and the reason. The rest is known only to the holders, who are asked directly.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use serde::Serialize;
use tessera_api::{is_moving, name_of, pb};
use tessera_map::placement::{drain_obstacles, stranded};
use tessera_map::{Cause, Health, Map, Range, Standing, Step};
use tessera_model::{NodeId, RangeId};

use crate::cluster::{Cluster, Reports};
use crate::output::{note, roughly, some_of};

const SHOWN_EVERY: Duration = Duration::from_secs(1);
/// How often a wait that has not changed is shown again.
const REPEATED_EVERY: Duration = Duration::from_secs(15);
const RANGES_SHOWN_MAX: usize = 12;
const MOVE_STEPS: [Step; 3] = [Step::Copying, Step::Joint, Step::New];

#[derive(Serialize)]
pub struct Progress {
    range: RangeId,
    step: String,
    from: Option<String>,
    to: Option<String>,
    /// It comes with `to`, or goes with `from`.
    #[serde(skip_serializing_if = "Option::is_none")]
    second: Option<String>,
    reason: Option<String>,
    turned_back: bool,
    /// A learner's.
    copy: Option<Copy>,
    waits_for: BTreeSet<String>,
    /// Holders that did not answer this command.
    silent: Vec<String>,
}

#[derive(Serialize)]
struct Copy {
    source: String,
    bytes: u64,
    bytes_expected: u64,
    bytes_per_second: u64,
    seconds_left: Option<u64>,
    tail_bytes: u64,
    bottleneck: String,
}

impl Progress {
    /// `None` for a range at rest. Without reports, it says what the map says.
    pub fn of(map: &Map, range: &Range, reports: Option<&Reports>) -> Option<Self> {
        if !is_moving(map, range) {
            return None;
        }
        let movement = range.movement.as_ref();
        let lost = range.replicas().iter().copied().find(|&node| !map.is_present(node));
        let mut progress = Self {
            range: range.id,
            step: range.step().map_or("queued".into(), |step| step.to_string()),
            from: movement.map_or(lost, |movement| movement.from).map(|node| holder_name(map, node)),
            to: movement.and_then(|movement| movement.to).map(|node| holder_name(map, node)),
            second: movement.and_then(|movement| Some(holder_name(map, movement.pair?.second))),
            reason: movement.map(|movement| movement.reason.to_string()),
            turned_back: movement.is_some_and(|movement| movement.turned_back),
            copy: None,
            waits_for: BTreeSet::new(),
            silent: vec![],
        };
        if let Some(reports) = reports {
            for holder in range.holders().into_iter().filter(|&holder| map.is_present(holder)) {
                progress.hear(name_of(map, holder), reports.get(&holder));
            }
        }
        Some(progress)
    }

    fn hear(&mut self, holder: String, report: Option<&pb::ReportResponse>) {
        let Some(report) = report else { return self.silent.push(holder) };
        let Some(replica) = report.ranges.iter().find(|replica| replica.range == self.range.0) else {
            return;
        };
        if self.to.as_ref().is_some_and(|to| *to == holder || self.second == Some(holder)) {
            self.copy = replica.copy.as_ref().map(Copy::from).or(self.copy.take());
        }
        if !replica.waits_for.is_empty() {
            self.waits_for.insert(replica.waits_for.clone());
        }
    }
}

fn holder_name(map: &Map, node: NodeId) -> String {
    match map.member(node) {
        Some(member) if member.standing == Standing::Lost => format!("{}'s lost disk", member.profile.name),
        _ => name_of(map, node),
    }
}

impl From<&pb::CopyProgress> for Copy {
    fn from(copy: &pb::CopyProgress) -> Self {
        let bytes_per_second = copy.bytes.saturating_mul(1000) / copy.elapsed_ms.max(1);
        // The expected size is an estimate, and writes that follow the copy add to it.
        let bytes_left = copy.bytes_expected.checked_sub(copy.bytes).filter(|&left| left > 0);
        Self {
            source: copy.source.clone(),
            bytes: copy.bytes,
            bytes_expected: copy.bytes_expected,
            bytes_per_second,
            tail_bytes: copy.tail_bytes,
            bottleneck: copy.bottleneck.clone(),
            seconds_left: bytes_left
                .filter(|_| bytes_per_second > 0)
                .map(|left| left.div_ceil(bytes_per_second)),
        }
    }
}

impl fmt::Display for Copy {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [bytes, expected, rate, tail] =
            [self.bytes, self.bytes_expected, self.bytes_per_second, self.tail_bytes].map(ByteSize);
        let whole = if expected > bytes { format!(" of about {expected}") } else { String::new() };
        write!(f, "{bytes}{whole} from {} at {rate}/s", self.source)?;
        if self.tail_bytes > 0 {
            write!(f, " beside {tail} of new writes")?;
        }
        if let Some(seconds) = self.seconds_left {
            write!(f, ", {} left", roughly(Duration::from_secs(seconds)))?;
        }
        write!(f, ", paced by {}", self.bottleneck)
    }
}

/// One line for each voter that takes a copy of its range, or has failed to.
pub fn catching_up(map: &Map, reports: &Reports) -> Vec<String> {
    let mut lines = vec![];
    for (&node, report) in reports {
        let is_learner = |id| map.range(RangeId(id)).is_some_and(|range| range.is_learner(node));
        for replica in report.ranges.iter().filter(|replica| !is_learner(replica.range)) {
            let (range, name) = (replica.range, name_of(map, node));
            let copy = replica.copy.as_ref().map(Copy::from);
            lines
                .extend(copy.map(|copy| format!("range {range} is copied to its replica on {name}: {copy}")));
            if replica.unverified && replica.copy.is_none() {
                lines.push(format!(
                    "range {range} has yet to verify the copy on {name} against its other replicas, so stop none of those"
                ));
            }
            if !replica.failure.is_empty() {
                lines.push(format!(
                    "range {range} lives without its replica on {name}, which {}",
                    replica.failure
                ));
            }
        }
    }
    lines
}

/// One line for each move that was turned back, until its range has moved or changed shape.
pub fn aborted_moves(map: &Map, wanted: impl Fn(RangeId) -> bool) -> Vec<String> {
    let line = |id, (node, cause)| {
        format!("a move of range {id} was turned back, because {} {cause}", name_of(map, node))
    };
    let ranges = map.with_aborted_moves().filter(|range| wanted(range.id));
    ranges
        .flat_map(|range| range.aborted_moves.iter().map(|aborted_move| line(range.id, aborted_move)))
        .collect()
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "range {}", self.range)?;
        for (word, node) in [("from", &self.from), ("to", &self.to), ("and", &self.second)] {
            node.iter().try_for_each(|node| write!(f, " {word} {node}"))?;
        }
        self.reason.iter().try_for_each(|reason| write!(f, " ({reason})"))?;
        write!(f, ": {}", self.step)?;
        if let Some(index) = MOVE_STEPS.iter().position(|step| step.to_string() == self.step) {
            write!(f, " (step {} of {})", index + 1, MOVE_STEPS.len())?;
        }
        if self.turned_back {
            write!(f, ", turning back")?;
        }
        self.copy.iter().try_for_each(|copy| write!(f, ", {copy}"))?;
        for (index, obstacle) in self.waits_for.iter().enumerate() {
            write!(f, "{} for {obstacle}", if index == 0 { "; waits" } else { ", and" })?;
        }
        if !self.silent.is_empty() {
            write!(f, "; no answer from {}", some_of(&self.silent))?;
        }
        Ok(())
    }
}

/// What a command is still waiting for.
#[derive(Default)]
pub struct Pending {
    pub summary: Option<String>,
    pub ranges: Vec<RangeId>,
    /// Nodes that have to give these ranges up.
    pub leaving: Vec<NodeId>,
}

impl Pending {
    pub fn range(id: RangeId) -> Self {
        Self { ranges: vec![id], ..Self::default() }
    }
}

/// Follows the map until nothing is pending, and shows progress meanwhile.
pub async fn wait(cluster: &mut Cluster, pending: impl Fn(&Map) -> Option<Pending>) {
    let mut looked = Instant::now();
    let mut shown = (String::new(), looked);
    while let Some(pending) = pending(&cluster.map) {
        if looked.elapsed() >= SHOWN_EVERY {
            let text = describe(cluster, pending).await;
            looked = Instant::now();
            if text != shown.0 || shown.1.elapsed() >= REPEATED_EVERY {
                note(&text);
                shown = (text, looked);
            }
        }
        cluster.follow().await;
    }
}

async fn describe(cluster: &Cluster, pending: Pending) -> String {
    let map = &cluster.map;
    let ranges: Vec<_> = pending.ranges.iter().filter_map(|&id| map.range(id)).collect();
    let holders: BTreeSet<_> = ranges.iter().flat_map(|range| range.holders()).collect();
    // When a drain has no move at all, any node may be the one that it lacks.
    let stalled = !pending.leaving.is_empty() && ranges.iter().all(|range| range.step().is_none());
    let asked = |node| stalled || holders.contains(&node);
    let reports = cluster.reports(asked).await;
    let moves = ranges.iter().filter_map(|range| Progress::of(map, range, Some(&reports)));
    let mut lines: Vec<_> = moves.take(RANGES_SHOWN_MAX).map(|progress| progress.to_string()).collect();
    let is_down = |node| asked(node) && !reports.contains_key(&node);
    lines.extend(
        aborted_moves(map, |range| pending.ranges.contains(&range)).into_iter().take(RANGES_SHOWN_MAX),
    );
    lines.extend(held_up(map, is_down, |node| pending.leaving.contains(&node)));
    match pending.summary {
        Some(summary) => lines.iter().fold(summary, |text, line| format!("{text}\n  {line}")),
        None => lines.join("\n"),
    }
}

/// Why ranges of draining, lost or down nodes have no move yet, with one line for each reason.
pub fn held_up(map: &Map, is_down: impl Fn(NodeId) -> bool, wanted: impl Fn(NodeId) -> bool) -> Vec<String> {
    let mut reasons = BTreeMap::<_, Vec<_>>::new();
    let leaving = map.members().filter(|member| !member.standing.stays() || member.health == Health::Down);
    let leaving = leaving.map(|member| member.id);
    for node in leaving.filter(|&node| wanted(node)) {
        for (range, obstacle) in drain_obstacles(map, node, &is_down) {
            reasons.entry((holder_name(map, node), obstacle.to_string())).or_default().push(range);
        }
    }
    let line = |((node, obstacle), ranges): (_, Vec<_>)| {
        let noun = if ranges.len() == 1 { "range" } else { "ranges" };
        format!("{noun} {} cannot leave {node} yet: {obstacle}", some_of(ranges))
    };
    reasons.into_iter().map(line).chain(beyond_the_disks(map, wanted)).collect()
}

/// Names the limit, since a receiver that has no room may well show a third of its disk as free.
fn beyond_the_disks(map: &Map, wanted: impl Fn(NodeId) -> bool) -> Option<String> {
    let ranges = stranded(map).into_iter().filter_map(|id| map.range(id));
    let ranges = ranges.filter(|range| range.replicas().iter().any(|&node| wanted(node)));
    let full =
        ranges.flat_map(|range| range.aborted_moves.iter()).filter(|(_, cause)| *cause == Cause::NoRoom);
    let receivers: BTreeSet<_> = full.map(|(node, _)| name_of(map, node)).collect();
    (!receivers.is_empty()).then(|| {
        format!(
            "what is left does not fit on {}: a node keeps its reserve and room for compaction free, and so may take \
             no range beyond about two thirds of its disk; add a node, or grow those disks",
            some_of(&receivers)
        )
    })
}
