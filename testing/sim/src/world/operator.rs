//! An operator who sees the newest map at once, and changes it at the worst moments.

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_map::{Change, Map, Range, Reason, Refusal, SettingsChange, Standing, Step};
use tessera_model::{Epoch, NodeId, RangeId, Ticket};

use super::{Happening, World};
use crate::breach::{Breach, Checked};
use crate::dice::Dice;
use crate::id::MachineId;
use crate::machine::Input;
use crate::plan::{Fault, draw_cut};

/// Something to propose as soon as the map allows it.
#[derive(Clone, Copy)]
enum Plot {
    Return(RangeId, NodeId),
    CancelJoint(RangeId),
    Merge(RangeId),
    Remove(NodeId),
}

#[derive(Default)]
pub struct Operator {
    open: BTreeMap<Ticket, (MachineId, Change)>,
    proposed: u64,
    plots: Vec<Plot>,
    /// Nodes whose removal was proposed.
    pub dismissed: Vec<NodeId>,
    /// Names whose removal with a secret was proposed.
    pub revoked: Vec<String>,
    last_answer: Option<Result<Epoch, Refusal>>,
}

impl Operator {
    /// Keeps its tickets apart from those of clients.
    const FIRST_TICKET: u64 = 1 << 32;
    const PLOTS_MAX: usize = 8;

    pub fn hang_up(&mut self, machine: MachineId) {
        self.open.retain(|_, (asked, _)| *asked != machine);
    }

    pub fn obstacle(&self) -> Option<Breach> {
        let (machine, change) = self.open.values().next()?;
        Some(Breach::new("stuck: a change has no reply", format!("{machine} was asked for {change:?}")))
    }

    pub fn awaits(&self, change: &Change) -> bool {
        self.open.values().any(|(_, open)| open == change)
    }

    fn plot(&mut self, plot: Plot) {
        if self.plots.len() == Self::PLOTS_MAX {
            self.plots.remove(0);
        }
        self.plots.push(plot);
    }
}

impl World {
    pub fn propose_at(&mut self, machine: MachineId, change: Change) {
        let ticket = Ticket(Operator::FIRST_TICKET + self.operator.proposed);
        self.operator.proposed += 1;
        if let Change::Remove(node) | Change::Revoke { member: Some(node), .. } = change {
            self.operator.dismissed.push(node);
        }
        if let Change::Revoke { name, removal_secret: Some(_), .. } = &change {
            self.operator.revoked.push(name.clone());
        }
        self.operator.open.insert(ticket, (machine, change.clone()));
        self.give(machine, Input::Change(ticket, Box::new(change)));
    }

    pub fn propose(&mut self, change: Change) {
        let serving = self.machines.iter().filter(|machine| machine.is_serving());
        if let Some(machine) = self.rng.pick(serving.map(|machine| machine.id)) {
            self.propose_at(machine, change);
        }
    }

    pub fn answer_change(
        &mut self,
        id: MachineId,
        ticket: Ticket,
        result: Result<Epoch, Refusal>,
    ) -> Checked {
        let Some((_, change)) = self.operator.open.remove(&ticket) else {
            return Err(Breach::new("second reply", format!("{id} answers a change with {result:?}")));
        };
        note!(self, id, Client, "proposed {change:?} => {result:?}");
        self.count("reply", if result.is_ok() { "change-made" } else { "change-refused" }, 1);
        if result.is_ok() && matches!(change, Change::Revoke { removal_secret: Some(_), .. }) {
            self.count("reply", "removal-sealed", 1);
        }
        self.operator.last_answer = Some(result);
        Ok(())
    }

    pub fn last_change_answer(&self) -> Option<&Result<Epoch, Refusal>> {
        self.operator.last_answer.as_ref()
    }

    /// `None` if the cluster gives no occasion for it.
    pub fn operate(&mut self, fault: Fault) -> Option<()> {
        let map = self.monitor.newest.clone()?;
        let resting = self.rng.pick(map.ranges().filter(|range| range.step().is_none()));
        let change = match fault {
            Fault::Cancel if map.moving().next().is_some() => cancellation(self.rng.pick(map.moving())?)?,
            Fault::Move | Fault::MoveBack | Fault::Cancel => {
                let range = resting?;
                let (from, to) = (self.rng.one_of(range.replicas()), self.outsider(&map, range)?);
                match fault {
                    Fault::MoveBack => self.operator.plot(Plot::Return(range.id, from)),
                    Fault::Cancel => self.operator.plot(Plot::CancelJoint(range.id)),
                    _ => {}
                }
                movement(range, Some(from), to)
            }
            Fault::Resize if self.rng.bool() => movement(resting?, None, self.outsider(&map, resting?)?),
            Fault::Resize => {
                let replicas = if map.settings().replicas == 3 { 5 } else { 3 };
                Change::Configure(SettingsChange { replicas: Some(replicas), ..Default::default() })
            }
            Fault::Split => Change::Split(draw_cut(&mut self.rng, &self.plan.keys)),
            Fault::Merge => self.toward_merge(&map, resting?)?,
            Fault::Drain => {
                let member =
                    self.rng.pick(map.members().filter(|member| member.standing != Standing::Lost))?;
                if member.standing == Standing::Draining {
                    Change::Activate(member.id)
                } else {
                    self.operator.plot(Plot::Remove(member.id));
                    Change::Drain(member.id)
                }
            }
            _ => return None,
        };
        self.propose(change);
        Some(())
    }

    pub fn add_machine(&mut self) -> Option<()> {
        let id = self.rng.pick(self.machines.iter().filter(|machine| !machine.wanted).map(|one| one.id))?;
        self.wipe(id);
        self.machines[id].wanted = true;
        self.after(Duration::ZERO, Happening::Boot(id));
        Some(())
    }

    fn outsider(&mut self, map: &Map, range: &Range) -> Option<NodeId> {
        let staying = map.members().filter(|member| member.standing.stays()).map(|member| member.id);
        self.rng.pick(staying.filter(|node| !range.replicas().contains(node)))
    }

    /// The merge, or a move that brings the range nearer to its right neighbour.
    fn toward_merge(&mut self, map: &Map, range: &Range) -> Option<Change> {
        let right = Some(map.range_of(&range.span.end)).filter(|right| !right.is_system())?;
        let only = |one: &Range, other: &Range| {
            one.replicas().iter().copied().find(|node| !other.replicas().contains(node))
        };
        let Some(to) = only(right, range) else { return Some(Change::Merge(range.id, right.id)) };
        self.operator.plot(Plot::Merge(range.id));
        Some(movement(range, only(range, right), to))
    }

    /// Carries out the plots for which this new map is the moment.
    pub fn pursue_plots(&mut self, map: &Map) {
        for plot in std::mem::take(&mut self.operator.plots) {
            match self.ripe(map, plot) {
                Some(change) => self.propose(change),
                None => self.operator.plot(plot),
            }
        }
    }

    fn ripe(&mut self, map: &Map, plot: Plot) -> Option<Change> {
        let at = |range: RangeId, step| map.range(range).filter(|range| range.step() == step);
        match plot {
            Plot::Return(range, node) => {
                let range = at(range, None).filter(|range| !range.replicas().contains(&node))?;
                Some(movement(range, Some(self.rng.one_of(range.replicas())), node))
            }
            Plot::CancelJoint(range) => at(range, Some(Step::Joint)).and_then(|range| cancellation(range)),
            Plot::Merge(range) => self.toward_merge(map, at(range, None)?),
            Plot::Remove(node) => {
                // A drain that is being called off could still leave too few nodes without this one.
                let drained = map.member(node)?.standing == Standing::Draining;
                let staying = map.members().filter(|member| member.id != node && member.standing.stays());
                let spare = drained && staying.count() >= map.settings().replicas;
                (spare && map.held_by(node).next().is_none()).then(|| self.removal(map, node))
            }
        }
    }

    fn removal(&mut self, map: &Map, node: NodeId) -> Change {
        let Some(member) = map.member(node).filter(|_| self.plan.adds_removal_secrets) else {
            return Change::Remove(node);
        };
        Change::Revoke {
            name: member.profile.name.clone(),
            member: Some(node),
            removal_secret: Some(self.rng.u64(..)),
        }
    }
}

fn cancellation(range: &Range) -> Option<Change> {
    Some(Change::Cancel(range.id, range.movement.as_ref()?.since))
}

fn movement(range: &Range, from: Option<NodeId>, to: NodeId) -> Change {
    Change::Move { range: range.id, from, to: Some(to), reason: Reason::Operator }
}
