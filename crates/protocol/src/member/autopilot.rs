//! A member's part in the autopilot: telling the map what it sees nearby.
//!
//! Every node watches the few peers that it gossips with, and surveys its own ranges. What it finds
//! goes to a replica of the system range, which gathers many nodes' findings into one epoch. Nothing
//! is acknowledged: a finding is sent again for as long as the map does not show it. The moves that
//! follow are a matter for [`placement`], which reads only the map.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessera_map::placement::Strain;
use tessera_map::{Change, Health, Labels, placement};
use tessera_model::{Epoch, Instant, NodeId};

use super::Member;
use crate::cluster::survey::{CapacityMeter, ConditionWatch, Surveyor};
use crate::format::disk::Survey;

/// Findings that wait for an epoch, and suspects that wait for a verdict. More are dropped.
const FINDINGS_MAX: usize = 512;
/// A peer is reported after this many gossip periods of silence, and again after as many more.
const SILENT_PERIODS: u32 = 3;
/// A plan looks at a sample. After this many have found nothing, the next waits for a new epoch.
const FRUITLESS_MAX: u32 = 8;
/// A strain is worth a copy once it has lasted this many gossip periods. Gauges are written at different
/// times, so while the load or the data changes they show strains that are not there. Twice the time over
/// which a load is smoothed lets those pass.
const LASTING_PERIODS: u32 = 32;
/// The same for an urgent strain, which has already taken some periods to be measured.
const URGENT_LASTING_PERIODS: u32 = 8;
/// A move is recent for a week, which has the peaks that come back. That is kept track of in steps of this many gossip periods.
const RECENT_STEP_PERIODS: u32 = 3600;
const RECENT_STEPS: usize = 7 * 24;

#[derive(Default)]
pub(super) struct Pilot {
    /// As this process was started. The map is told whenever it differs, so a late finding of an earlier
    /// process is put right too.
    pub labels: Labels,
    surveyor: Surveyor,
    capacity: CapacityMeter,
    condition: ConditionWatch,
    /// The epoch at each of the last steps, newest first. Until a node has run for all of them, every move is recent.
    epochs: VecDeque<(Instant, Epoch)>,
    /// Peers that do not answer, and for how many gossip periods they have not.
    silent: BTreeMap<NodeId, u32>,
    // The rest is used only on the replicas of the system range.
    findings: Vec<Change>,
    /// Nodes whose health is said to differ from the map's, and since when this node has been probing them.
    suspects: BTreeMap<NodeId, Instant>,
    /// Timed here and not in the map, where a wrong clock could start a repair early.
    quiet_since: BTreeMap<NodeId, Instant>,
    steer_at: Instant,
    strained_since: BTreeMap<Strain, Instant>,
    /// How many plans have found nothing in this epoch, and with this many lasting strains.
    fruitless: ((Epoch, usize), u32),
}

impl Pilot {
    /// A node that does not follow every epoch cannot tell for how long another has been quiet.
    pub fn stand_down(&mut self) {
        self.quiet_since.clear();
        self.strained_since.clear();
    }

    /// Those who made them repeat them.
    pub fn drop_findings(&mut self) {
        self.findings.clear();
    }
}

impl Member {
    pub fn note_turn(&mut self, took: Duration) {
        self.pilot.capacity.note_turn(took);
        self.slowness.note_work(took);
    }

    /// Once in each gossip period.
    pub(super) fn watch(&mut self) {
        self.pilot.surveyor.begin(&mut self.context, &self.replicas);
        let (context, epochs) = (&self.context, &mut self.pilot.epochs);
        if epochs
            .front()
            .is_none_or(|&(at, _)| context.now() - at >= context.timing.gossip * RECENT_STEP_PERIODS)
        {
            epochs.truncate(RECENT_STEPS);
            epochs.push_front((context.now(), context.map.epoch()));
        }
        let mut findings = Vec::from_iter(self.pilot.capacity.read(context));
        findings.extend(self.pilot.condition.read(context, &self.replicas));
        let is_up = |node| context.map.member(node).is_some_and(|member| member.health == Health::Up);
        if !is_up(context.me) {
            findings.push(Change::Health(context.me, Health::Up));
        }
        if context.map.member(context.me).is_some_and(|me| me.profile.labels() != self.pilot.labels) {
            findings.push(Change::Relabel(context.me, self.pilot.labels.clone()));
        }
        let silent = self.gossip_peers().into_iter().filter(|&node| context.is_down(node) && is_up(node));
        self.pilot.silent = silent
            .map(|node| (node, self.pilot.silent.get(&node).map_or(1, |periods| periods + 1)))
            .collect();
        for (&node, periods) in &self.pilot.silent {
            self.context.suspect(node);
            findings.extend(
                periods.is_multiple_of(SILENT_PERIODS).then_some(Change::Health(node, Health::Quiet)),
            );
        }
        self.request_changes(findings);
        self.watch_system_range();
        self.judge_suspects();
        for finding in std::mem::take(&mut self.pilot.findings) {
            self.amender.wish(&mut self.context, None, finding);
        }
    }

    /// The node's metrics tell when it hears no majority there, and must not go on doing so on an old guess.
    fn watch_system_range(&mut self) {
        let (context, system) = (&self.context, self.context.map.system_range());
        let is_heard = |node| context.absence(node) < context.timing.stranded_after();
        if !system.generations().all(|open| open.quorum(is_heard)) {
            system.holders().into_iter().for_each(|node| self.context.suspect(node));
        }
    }

    pub(super) fn on_surveyed(&mut self, survey: &Survey) {
        let findings =
            self.pilot.surveyor.finish(&self.context, &self.replicas, survey, self.pilot.capacity.busy());
        self.request_changes(findings);
    }

    pub(super) fn on_finding(&mut self, finding: Change) {
        let (pilot, context) = (&mut self.pilot, &mut self.context);
        match finding {
            _ if pilot.findings.len() + pilot.suspects.len() >= FINDINGS_MAX => {}
            Change::Health(node, Health::Quiet | Health::Up) => {
                pilot.suspects.entry(node).or_insert(context.now());
                context.suspect(node);
            }
            finding => pilot.findings.push(finding),
        }
    }

    /// A node is up if it answers here, whatever it or a peer says: it may hear nothing, or one link may be broken. A paused
    /// autopilot flags nobody, but probes all the same, so that this node's metrics can tell of ranges that have no replica left.
    fn judge_suspects(&mut self) {
        let (pilot, context) = (&mut self.pilot, &mut self.context);
        let (now, patience) = (context.now(), context.timing.suspect_patience());
        pilot.suspects.retain(|&node, &mut since| {
            let has_answered = node == context.me || context.is_drained_up_to(node, since);
            let waits = now - since < patience;
            if has_answered {
                let is_flagged = context.map.member(node).is_some_and(|member| member.health != Health::Up);
                pilot.findings.extend(is_flagged.then_some(Change::Health(node, Health::Up)));
            } else if waits {
                context.suspect(node);
            } else if context.is_down(node) && context.map.settings().autopilot.is_on() {
                pilot.findings.push(Change::Health(node, Health::Quiet));
            }
            !has_answered && waits
        });
    }

    /// The members whose time is up. It starts afresh after an outage, from which they return one by one.
    pub(super) fn overdue_members(&mut self) -> Vec<Change> {
        let (map, now) = (&self.context.map, self.context.now());
        let quiet = map.unsettled_members().filter(|member| member.health == Health::Quiet);
        let since = |id| self.pilot.quiet_since.get(&id).copied().unwrap_or(now);
        self.pilot.quiet_since = quiet.map(|member| (member.id, since(member.id))).collect();
        if !self.pilot.quiet_since.is_empty() && placement::outage(map).is_some() {
            self.pilot.quiet_since.clear();
        }
        let repair_after = map.settings().autopilot.repair_after;
        let overdue = self.pilot.quiet_since.iter().filter(|(_, since)| now - **since >= repair_after);
        overdue.map(|(&node, _)| Change::Health(node, Health::Down)).collect()
    }

    /// The autopilot's optional moves, at most once in a gossip period.
    pub(super) fn steer(&mut self) -> Vec<Change> {
        let (pilot, context) = (&mut self.pilot, &mut self.context);
        let (epoch, now, autopilot) = (context.map.epoch(), context.now(), context.map.settings().autopilot);
        if !(autopilot.balance || autopilot.merge) || now < pilot.steer_at {
            return vec![];
        }
        pilot.steer_at = now + context.timing.gossip;
        let dated = |strain| (strain, pilot.strained_since.get(&strain).copied().unwrap_or(now));
        pilot.strained_since = placement::strains(&context.map).into_iter().map(dated).collect();
        let has_lasted = |strain: Strain| {
            let periods = if strain.is_urgent() { URGENT_LASTING_PERIODS } else { LASTING_PERIODS };
            pilot
                .strained_since
                .get(&strain)
                .is_some_and(|&since| now - since >= context.timing.gossip * periods)
        };
        let situation = (epoch, pilot.strained_since.keys().filter(|&&strain| has_lasted(strain)).count());
        let fruitless = if pilot.fruitless.0 == situation { pilot.fruitless.1 } else { 0 };
        if fruitless >= FRUITLESS_MAX {
            return vec![];
        }
        let recent_after = pilot.epochs.get(RECENT_STEPS).map_or(Epoch(0), |&(_, epoch)| epoch);
        let changes = placement::steer(&context.map, context.random.u64(..), &has_lasted, recent_after);
        pilot.fruitless = (situation, fruitless + u32::from(changes.is_empty()));
        changes
    }
}
