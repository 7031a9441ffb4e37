//! Where ranges go: pure functions from a map to the changes that it calls for.
//!
//! Nothing is remembered between calls, so any node may plan at any time. A move is planned only
//! for a cause that the map shows (a member that is lost, down, draining or joining, a zone that has
//! changed or has most of the system range, or a range with the wrong number of replicas) and each move lessens its cause. So plans end, and a
//! steady cluster keeps its ranges wherever operators put them. A plan may also arrive late:
//! [`Map::draft`] refuses whatever in it could undo a later decision.
//!
//! The work is in three layers. The `ledger` keeps the books while a plan grows, `target` chooses
//! among nodes, and `repair`, `resize` and `welcome` decide which replicas should move at all.
//!
//! The autopilot's repairs are part of [`plan`]. Its optional moves come from [`steer`], by way of
//! `hot`, `balance`, `merge` and `tidy`, and heed `precedent` and `trouble`. It makes neither kind during an `outage`.

mod account;
mod balance;
mod foresight;
mod founding;
mod hot;
mod ledger;
mod merge;
mod outage;
mod precedent;
mod repair;
mod resize;
mod sources;
mod target;
mod tidy;
mod trouble;
mod welcome;
mod zones;

use std::cell::LazyCell;
use std::sync::Arc;

use tessera_model::{Epoch, GenerationId, NodeId, RangeId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::balance::Strain;
pub use self::foresight::{drain_plan, foresee};
pub use self::founding::founding_layout;
use self::ledger::Ledger;
pub use self::outage::{Outage, outage};
pub use self::sources::source_of_repair;
pub use self::trouble::{Trouble, troubles};
use self::zones::Zones;
use crate::{Change, Health, Map, Move, Range, Reason, Standing, Step};

pub(crate) const SYSTEM_REPLICAS_MAX: usize = 5;

/// Why a range that has to move has no move yet.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("the range is already changing, and moves when that has ended")]
    Busy,
    #[error("a majority of the range's replicas is not up; start them again")]
    NoMajority,
    #[error("{0} lost its disk, and is awaited with an empty one; start it again, or switch it off")]
    AwaitsReturn(String),
    #[error(
        "no node that is up can take the range; add a node, start those that are down, or free some disk"
    )]
    NoTarget,
    #[error("the nodes that would keep the range's zones apart are down; start them again, or drain them")]
    ZoneDown,
    #[error("{0} has as many moves as it may have at once; wait, or raise the limit on moves per node")]
    NoSlot(String),
    #[error(
        "its move to every node that could take it was turned back; mend that or add a node, and it is tried again"
    )]
    TurnedBack,
    #[error("it follows the first data range to {0}, in case that node was started on the wrong folder")]
    FollowsData(String),
}

/// What the cluster must do next by itself, most urgent first, to be proposed as one epoch.
///
/// `is_down` is a hint, and may say no of a node that is down. Only so much is planned at once:
/// call again after each epoch.
pub fn plan(map: &Map, is_down: &dyn Fn(NodeId) -> bool) -> Vec<Change> {
    let mut changes: Vec<_> =
        map.moving().filter_map(|range| abandon(map, range).or_else(|| retreat(map, range))).collect();
    let (mut staying, mut unsettled) = (map.member_count(), !map.census().all_have(map.settings().replicas));
    for member in map.unsettled_members() {
        let down = member.health == Health::Down && map.settings().autopilot.repair;
        staying -= usize::from(down || !member.standing.stays());
        match member.standing {
            Standing::Active | Standing::Joining if !down => {
                unsettled |= member.standing == Standing::Joining
            }
            _ if map.held_by(member.id).next().is_some() => unsettled = true,
            Standing::Lost => changes.push(Change::Remove(member.id)),
            _ => {}
        }
    }
    let system = map.system_range();
    let usual = if staying >= SYSTEM_REPLICAS_MAX { SYSTEM_REPLICAS_MAX } else { staying.min(3) };
    let is_fragile = !map.vital_sites(system).is_empty();
    if unsettled || map.rezoned().is_some() || system.replicas().len() != usual || is_fragile {
        let mut ledger = Ledger::open(map, is_down);
        ledger.repair();
        ledger.welcome();
        if is_fragile {
            ledger.spread_system();
        }
        ledger.separate();
        changes.extend(ledger.close());
    }
    changes
}

/// What the autopilot would like to do, for when [`plan`] has nothing. It looks at a sample of the
/// nodes and replica sets, and at another for each `seed`. It evens out only those [`strains`] that have lasted.
/// It does not undo the moves that began after the epoch `recent_after`.
pub fn steer(map: &Map, seed: u64, has_lasted: &dyn Fn(Strain) -> bool, recent_after: Epoch) -> Vec<Change> {
    let autopilot = map.settings().autopilot;
    let mut ledger = Ledger::open(map, &|_| false).at_leisure().with_seed(seed);
    ledger.recent_after = recent_after;
    let welcoming = ledger.accounts.iter().any(|account| account.is_joining() && account.takes_ranges());
    if welcoming || outage(map).is_some() {
        return vec![];
    }
    let pairs = if autopilot.merge { ledger.pair_off() } else { vec![] };
    if autopilot.balance {
        ledger.spread();
        ledger.balance(has_lasted);
        ledger.consolidate();
    }
    ledger.merge(pairs);
    ledger.close()
}

/// The move that takes the range off a voter that cannot catch up with it, if one can start.
pub fn replace_lagging(
    map: &Map,
    current: GenerationId,
    node: NodeId,
    is_down: &dyn Fn(NodeId) -> bool,
) -> Option<Change> {
    let (range, _) = map.generation(current).filter(|(range, _)| range.replicas().contains(&node))?;
    let mut ledger = Ledger::open(map, is_down);
    let is_free = outage(map).is_none() && ledger.remedy(range).is_ok_and(|remedy| remedy.is_none());
    ledger.start(ledger.replacement(range, node, Reason::Lagging).ok().filter(|_| is_free)?);
    ledger.close().pop()
}

/// The ranges that have to leave a node, and whose moves to every other have been turned back.
pub fn stranded(map: &Map) -> Vec<RangeId> {
    let ledger = LazyCell::new(|| Ledger::open(map, &|_| false));
    let is_stranded = |range: &&Arc<Range>| {
        let must_move = range.replicas().iter().any(|&node| !ledger[node].stays());
        let is_retrying = range.step().is_some() && range.aborted_moves.ran_out();
        must_move && (is_retrying || matches!(ledger.remedy(range), Err(Obstacle::TurnedBack)))
    };
    map.with_aborted_moves().filter(is_stranded).map(|range| range.id).collect()
}

/// The nodes that have too many or too few bytes, or too much load.
pub fn strains(map: &Map) -> Vec<Strain> {
    Ledger::open(map, &|_| false).strains()
}

/// What holds up each range of a draining, lost or down node, in key order. Ranges that are on their way
/// from it, or that the next plan can start on, are left out.
pub fn drain_obstacles(
    map: &Map,
    node: NodeId,
    is_down: &dyn Fn(NodeId) -> bool,
) -> Vec<(RangeId, Obstacle)> {
    let ledger = Ledger::open(map, is_down);
    let remaining = map.held_by(node).filter(|range| range.destination().contains(&node));
    remaining.filter_map(|range| Some((range.id, ledger.remedy(range).err()?))).collect()
}

/// Drops a copy whose learner is itself leaving, whose drain was called off, or whose dead node is back.
fn abandon(map: &Map, range: &Range) -> Option<Change> {
    let Move { from, since, reason, .. } = *range.movement.as_ref()?;
    let stays = |node: Option<NodeId>| node.and_then(|id| map.member(id)).is_some_and(|m| m.standing.stays());
    let is_back = from.and_then(|id| map.member(id)).is_some_and(|member| member.health == Health::Up);
    let pointless = range.learners().any(|to| !stays(Some(to)))
        || (reason == Reason::Drain && stays(from))
        || (reason == Reason::NodeDown && is_back);
    (pointless && range.step() == Some(Step::Copying)).then_some(Change::Abandon(range.id, since))
}

/// R19: turns back a joint step between two folders of one node, if the node is back on the first, or the step would need both.
fn retreat(map: &Map, range: &Range) -> Option<Change> {
    let movement =
        range.movement.as_ref().filter(|it| range.step() == Some(Step::Joint) && !it.turned_back)?;
    let from = map.former_folder(range)?;
    let is_hopeless = map.is_present(from) || !range.current[0].quorum(|node| map.is_present(node));
    is_hopeless.then_some(Change::Cancel(range.id, movement.since))
}

/// How many replicas the system range should have if every node answers that the map takes to be up. Unlike a
/// [`plan`], this is the same whoever asks.
pub fn system_size(map: &Map) -> usize {
    Ledger::open(map, &|_| false).shape(map.system_range()).replicas
}

/// How many replicas the system range has when it can choose among nodes in these zones. Five outlast the loss of
/// more nodes than three, but not at the price of a majority in one region or zone.
fn system_replicas(zones: &Zones) -> usize {
    let tolerance = |replicas| zones.shape(replicas).tolerance();
    if zones.nodes() >= SYSTEM_REPLICAS_MAX && tolerance(SYSTEM_REPLICAS_MAX) >= tolerance(3) {
        SYSTEM_REPLICAS_MAX
    } else {
        zones.nodes().min(3)
    }
}

/// Breaks ties: in the same way on every machine, and in another way for every seed.
fn lot(seed: u64, item: u64) -> u64 {
    xxh3_64_with_seed(&item.to_le_bytes(), seed)
}
