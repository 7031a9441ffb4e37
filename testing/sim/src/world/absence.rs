//! A relapse while another replica is absent, played once the storm has settled.
//!
//! Beforehand a slow link lets attempts overtake each other. Afterwards the victim may start again, and its ranges
//! may change. With the shipped settings the power fails at any moment.
//!
//! A cluster that has opted out of strict restarts bears this only if the absent node is not the only other member of a
//! quorum that counted something which the victim lost. There the power fails when all that was said has reached
//! every replica, or when the two share no set in which they would be a quorum.

use std::time::Duration;

use tessera_map::Map;
use tessera_model::NodeId;
use tessera_protocol::message::{Message, ToShare};

use super::{Happening, World};
use crate::breach::Checked;
use crate::dice::Dice;
use crate::disk::Disk;
use crate::id::MachineId;
use crate::machine::Input;
use crate::network::{Parcel, Target};
use crate::plan::Fault;

impl World {
    pub fn play_absence(&mut self) -> Checked {
        let Some([victim, absent]) = self.begin_epilogue(Fault::Absence) else { return Ok(()) };
        let trip = self.plan.hop + self.plan.sync;
        self.jostle(victim, trip)?;
        if self.plan.stops_cleanly && self.plan.settings.strict_restarts {
            return self.start_twice(victim, absent);
        }
        note!(self, victim, Fault, "has its disk copied");
        let (mut disk, map) = (self.machines[victim].disk.copy(), self.monitor.newest.clone());
        disk.store.crash(&mut self.rng);
        if self.plan.settings.strict_restarts {
            let length = self.rng.spread(trip..=self.plan.timing.fence * 2);
            self.leave_out_one([victim, absent], length);
            self.keep_busy(length)?;
            self.relapse_without(victim, absent, disk)?;
            return self.settle();
        }
        let deadline = self.now + self.plan.timing.fence * 2;
        while self.now < deadline {
            let pause = self.rng.around(trip);
            self.run_until(self.now + pause)?;
            let unchanged = map.as_ref().filter(|map| {
                self.running().all(|(_, one)| one.map.as_ref().map(Map::epoch) == Some(map.epoch()))
            });
            let pair = [victim, absent].map(|id| self.machines[id].node);
            if unchanged.is_some_and(|map| !are_a_quorum(map, pair))
                || self.has_shared_all(victim, &disk) && !self.has_been_passed_over([victim, absent])
            {
                self.relapse_without(victim, absent, disk)?;
                break;
            }
        }
        self.settle()
    }

    /// Clears the stage, and returns two replicas of one range, if the seed has the fault and the cluster lacks nobody.
    pub(super) fn begin_epilogue(&mut self, fault: Fault) -> Option<[MachineId; 2]> {
        let map = self.monitor.newest.clone().filter(|_| self.plan.has(fault))?;
        let machine = |node| self.machines.iter().find(|one| one.node == Some(node) && one.is_serving());
        map.members().try_for_each(|member| self.dispensable(machine(member.id)?.id).map(drop))?;
        let range = self.rng.pick(map.ranges().filter(|range| !range.is_system()))?;
        let holds = |node: NodeId| range.replicas().contains(&node);
        let mut holders: Vec<_> =
            self.machines.iter().filter(|one| one.node.is_some_and(holds)).map(|one| one.id).collect();
        self.rng.shuffle(&mut holders);
        let pair = holders.first_chunk().copied()?;
        self.nemesis = Default::default();
        self.agenda.retain(|next| {
            next.is_work()
                || matches!(next, Happening::Arrival(_) | Happening::Resend(..) | Happening::Errand(..))
        });
        self.storm_end = Duration::MAX;
        self.monitor.polls.values_mut().for_each(|poll| poll.is_over = true);
        Some(pair)
    }

    /// Mostly cuts off another node, so that the pair may be all that a quorum has.
    pub(super) fn leave_out_one(&mut self, pair: [MachineId; 2], length: Duration) {
        let others = self.running().map(|(id, _)| id).filter(|id| !pair.contains(id)).collect::<Vec<_>>();
        if let Some(other) = self.rng.pick(others).filter(|_| self.rng.percent(75)) {
            let test = move |parcel: &Parcel| parcel.from == other || parcel.to == other;
            self.impose(
                &format!("{other} is cut off"),
                false,
                self.now + length,
                Target::Parcels(Box::new(test)),
            );
        }
    }

    /// Has the victim witness timestamps, some only through their decisions, while lower ids are on their way.
    fn jostle(&mut self, victim: MachineId, trip: Duration) -> Checked {
        let lead = self.rng.spread(trip..=self.plan.timing.fence * 2);
        self.keep_busy(lead)?;
        let (slow, detour) = (self.any_running(), self.rng.spread(trip..=trip * 8));
        let test = move |parcel: &Parcel| Some(parcel.from) == slow;
        self.impose("one node is slow", true, self.now + detour, Target::Parcels(Box::new(test)));
        if self.rng.bool() {
            let test = move |parcel: &Parcel, message: &Message| {
                parcel.to == victim && matches!(message, Message::Share(_, ToShare::Accept(..)))
            };
            let story = format!("{victim} is asked to accept nothing");
            self.impose(&story, false, self.now + detour, Target::Messages(Box::new(test)));
        }
        self.keep_busy(detour)
    }

    pub(super) fn keep_busy(&mut self, length: Duration) -> Checked {
        for _ in 0..self.rng.u32(2..8) {
            let delay = length * self.rng.u32(..100) / 100;
            self.after(delay, Happening::Job);
        }
        self.run_until(self.now + length)
    }

    /// Nothing is under way or put off, and no voter has refused what the victim is to lose.
    fn has_shared_all(&self, victim: MachineId, copy: &Disk) -> bool {
        let is_shared = |id| {
            let is_voter = |node| self.monitor.polls[id].voters.contains(&node);
            let mut voters = self.machines.iter().filter(|one| one.node.is_some_and(is_voter));
            voters.all(|voter| voter.disk.pledges.votes.contains_key(id))
        };
        let mut votes = self.machines[victim].disk.pledges.votes.iter();
        self.now - self.worked_at > self.plan.timing.lazy_sync
            && !self.agenda.iter().any(Happening::is_work)
            && self.running().all(|(_, process)| !process.inbox.iter().any(Input::is_work))
            && votes.all(|(id, (position, _))| *position <= copy.synced || is_shared(id))
    }

    /// An attempt is still open that neither of the two has voted for. They alone know what they have certified without it.
    fn has_been_passed_over(&self, pair: [MachineId; 2]) -> bool {
        self.monitor.polls.iter().filter(|(_, poll)| !poll.is_over).any(|(id, poll)| {
            pair.map(|one| &self.machines[one]).iter().all(|one| {
                one.node.is_some_and(|node| poll.voters.contains(&node))
                    && !one.disk.pledges.votes.contains_key(id)
            })
        })
    }

    fn relapse_without(&mut self, victim: MachineId, absent: MachineId, disk: Disk) -> Checked {
        note!(self, victim, Fault, "relapses, while {absent} is absent");
        self.count("fault", Fault::Absence, 1);
        let timing = self.plan.timing.clone();
        let length = (timing.straggler + timing.quiet * 4) * self.rng.u32(2..4);
        let test = move |parcel: &Parcel| parcel.from == absent || parcel.to == absent;
        self.impose(
            &format!("{absent} is cut off"),
            false,
            self.now + length,
            Target::Parcels(Box::new(test)),
        );
        for id in self.running().map(|(id, _)| id).collect::<Vec<_>>() {
            if id != absent || self.rng.bool() {
                self.crash(id, true);
                self.after(self.plan.hop * 2, Happening::Boot(id));
            }
        }
        (self.machines[victim].disk, self.relapsed) = (disk.suspect(), true);

        for _ in 0..self.rng.u32(..4) {
            let pause = self.rng.spread(self.plan.hop * 2..=timing.straggler / 2);
            self.run_until(self.now + pause)?;
            match self.rng.one_of(&[Fault::Crash, Fault::Crash, Fault::Split, Fault::Merge, Fault::Move]) {
                Fault::Crash => {
                    self.crash(victim, true);
                    self.boot(victim)?
                }
                change => _ = self.operate(change),
            }
        }
        self.keep_busy(length)
    }
}

fn are_a_quorum(map: &Map, pair: [Option<NodeId>; 2]) -> bool {
    let mut sets = map.ranges().flat_map(|range| range.generations()).flat_map(|open| &open.sets);
    sets.any(|set| set.len() < 4 && pair.iter().flatten().all(|node| set.contains(node)))
}

impl Happening {
    fn is_work(&self) -> bool {
        match self {
            Self::Arrival(parcel) => parcel.is_work(),
            Self::Input(_, _, input) => input.is_work(),
            other => matches!(other, Self::Disk(..)),
        }
    }
}

impl Input {
    pub fn is_work(&self) -> bool {
        !matches!(self, Self::Envelope(parcel) if !parcel.is_work())
    }
}

impl Parcel {
    fn is_work(&self) -> bool {
        self.envelope.messages().any(|one| !matches!(one, Message::Probe(_) | Message::Echo(_)))
    }
}
