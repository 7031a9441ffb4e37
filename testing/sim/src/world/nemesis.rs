//! Faults that pass. Each lasts for a time of its own, and none outlasts the storm.

use std::time::Duration;

use strum::IntoEnumIterator;
use tessera_protocol::disk::Headroom;
use tessera_protocol::report::Event;

use super::censor::Censor;
use super::{Happening, World};
use crate::LanePlan;
use crate::describe::names;
use crate::dice::Dice;
use crate::disk::Lane;
use crate::id::MachineId;
use crate::network::{Parcel, Spell, Target};
use crate::plan::Fault;

/// Something that a node does, and that an ambush may be waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cue {
    Reply,
    Synced,
    Sealed,
    NewMap,
    Event(Event),
}

#[derive(Default)]
pub struct Nemesis {
    pub censor: Censor,
    ambushes: Vec<Cue>,
    /// What the turn under way has set off.
    sprung: Option<Cue>,
    /// When the last of the faults so far ends.
    pub all_clear: Duration,
}

impl Nemesis {
    const AMBUSHES_MAX: usize = 8;

    pub fn cue(&mut self, cue: Cue) {
        if let Some(place) = self.ambushes.iter().position(|&awaited| awaited == cue) {
            self.sprung = Some(self.ambushes.swap_remove(place));
        }
    }
}

impl World {
    pub fn make_trouble(&mut self) {
        let weights: u32 = self.plan.faults.iter().map(|&(_, weight)| weight).sum();
        if !self.is_stormy() || weights == 0 {
            return;
        }
        let lull = self.plan.lull * self.rng.u32(..200) / 100;
        self.after(lull, Happening::Fault);
        self.nurse();
        let mut lot = self.rng.u32(..weights);
        let drawn =
            self.plan.faults.iter().find(|(_, weight)| lot.checked_sub(*weight).map(|l| lot = l).is_none());
        if let Some(&(fault, _)) = drawn.filter(|_| !self.is_truce())
            && self.inflict(fault).is_some()
        {
            self.count("fault", fault, 1);
        }
    }

    /// `None` if the cluster gives no occasion for it.
    fn inflict(&mut self, fault: Fault) -> Option<()> {
        let drawn = self.any_running()?;
        let victim = self.victim_beside_a_wrong_row(fault, drawn)?;
        match fault {
            Fault::Loss | Fault::Duplication | Fault::Reordering | Fault::Delay | Fault::StalledAttempts => {
                self.change_weather(fault)
            }
            Fault::Censorship => self.nemesis.censor.await_message(self.rng.u32(..30)),
            Fault::Stall => {
                let peer = self.any_running().filter(|&peer| peer != victim)?;
                let story = format!("{victim} -> {peer} stalls");
                self.obstruct(&story, true, move |parcel| (parcel.from, parcel.to) == (victim, peer));
            }
            Fault::Partition | Fault::OneWay | Fault::Bridge => self.partition(fault, victim),
            Fault::FalseAlarm => {
                let peer = self.any_running().filter(|&peer| peer != victim)?;
                self.hint_unreachable(victim, peer);
            }
            Fault::Pause => self.pause(victim),
            Fault::StalledDisk => {
                let (until, lane) = (self.lasting(), self.rng.one_of(&Lane::ALL));
                let lanes = if self.rng.percent(30) { &Lane::ALL[..] } else { &[lane] };
                note!(self, victim, Fault, "disk stalls until {until:.3?}: {lanes:?}");
                lanes.iter().for_each(|&lane| self.machines[victim].stalled_until[lane as usize] = until);
            }
            Fault::SlowDisk => {
                let until = self.lasting();
                let (slow, full) = self.rng.one_of(&[(true, false), (false, true), (true, true)]);
                note!(
                    self,
                    victim,
                    Fault,
                    "disk is slow: {slow}, and nearly full: {full}, until {until:.3?}"
                );
                let levels = [
                    Headroom::Exhausted,
                    Headroom::Critical,
                    Headroom::Tight,
                    Headroom::Low,
                    Headroom::Ample,
                ];
                let machine = &mut self.machines[victim];
                machine.crammed_to = self.rng.one_of(&levels);
                machine.slow_until = if slow { until } else { machine.slow_until };
                machine.crammed_until = if full { until } else { machine.crammed_until };
            }
            Fault::ClockJump | Fault::ZoneClockJump | Fault::AllClocksJump => self.jump_clocks(fault, victim),
            Fault::Suspension | Fault::ClockSourceJump => self.upset_clock_source(fault, victim)?,
            Fault::Crash => self.bounce_or_restart(victim),
            Fault::CrashMany | Fault::CrashAll => {
                for id in self.running().map(|(id, _)| id).collect::<Vec<_>>() {
                    if fault == Fault::CrashAll || self.rng.bool() {
                        self.bounce_or_restart(id);
                    }
                }
            }
            Fault::Ambush if self.nemesis.ambushes.len() < Nemesis::AMBUSHES_MAX => {
                let is_likely = |event: &Event| *event != Event::Star || self.plan.limits.busy_adds == 1;
                let event = Cue::Event(self.rng.pick(
                    Event::iter().filter(|event| !LanePlan::EVENTS.contains(event)).filter(is_likely),
                )?);
                let cues = [
                    Cue::Reply,
                    Cue::Reply,
                    Cue::Synced,
                    Cue::Synced,
                    Cue::Sealed,
                    Cue::NewMap,
                    event,
                    event,
                ];
                self.nemesis.ambushes.push(self.rng.one_of(&cues));
            }
            Fault::Wipe | Fault::Corruption | Fault::Rollback | Fault::Disown => {
                self.injure(fault, victim)?
            }
            Fault::BadBlock => self.spoil_block(victim)?,
            Fault::Relapse => self.prepare_relapse(fault, victim)?,
            Fault::Ordeal => self.prepare_ordeal(victim)?,
            Fault::LopsidedMerge => self.merge_lopsidedly()?,
            Fault::Join => self.add_machine()?,
            _ => self.operate(fault)?,
        }
        Some(())
    }

    pub fn spring_ambush(&mut self, id: MachineId) {
        let Some(cue) = self.nemesis.sprung.take().filter(|_| self.is_stormy() && !self.is_truce()) else {
            return;
        };
        note!(self, id, Fault, "is ambushed after {cue:?}");
        match self.rng.u32(..5) {
            0 => self.pause(id),
            1 => self.obstruct(&format!("{id} is not heard"), true, move |parcel| parcel.from == id),
            _ => self.bounce(id),
        }
    }

    /// When a fault that begins now ends: before anyone notices, or long after.
    pub fn lasting(&mut self) -> Duration {
        let length = self.rng.spread(self.plan.timing.quiet / 8..=self.plan.storm / 2);
        self.ending_after(length)
    }

    pub fn ending_after(&mut self, length: Duration) -> Duration {
        let end = self.storm_end.min(self.now + length);
        self.nemesis.all_clear = self.nemesis.all_clear.max(end);
        end
    }

    fn change_weather(&mut self, fault: Fault) {
        let length = self.rng.spread(self.plan.storm / 32..=self.plan.storm);
        let percents: &[_] = if fault == Fault::Delay { &[30, 60, 120, 300] } else { &[1, 5, 15, 40] };
        let spell = Spell { percent: self.rng.one_of(percents), until: self.ending_after(length) };
        note!(self, None, Fault, "{fault:?} of {}% until {:.3?}", spell.percent, spell.until);
        *match fault {
            Fault::Loss => &mut self.network.loss,
            Fault::Duplication => &mut self.network.duplication,
            Fault::Reordering => &mut self.network.reordering,
            Fault::StalledAttempts => &mut self.nemesis.censor.attempts,
            _ => &mut self.network.delay,
        } = spell;
    }

    fn obstruct(&mut self, story: &str, holds: bool, test: impl Fn(&Parcel) -> bool + 'static) {
        let until = self.lasting();
        self.impose(story, holds, until, Target::Parcels(Box::new(test)));
    }

    pub fn impose(&mut self, story: &str, holds: bool, until: Duration, target: Target) {
        let rule = self.network.impose(target, holds);
        let manner = if holds { "holding" } else { "dropping" };
        note!(self, None, Fault, "{rule:?} is {manner} until {until:.3?}: {story}");
        self.agenda.add(until, Happening::Lift(rule));
    }

    fn partition(&mut self, fault: Fault, victim: MachineId) {
        let (share, holds) = (self.rng.one_of(&[0, 30, 50]), self.rng.percent(30));
        let all = self.machines.iter().map(|machine| machine.id);
        let (mut near, mut far): (Vec<_>, Vec<_>) =
            all.partition(|&id| id == victim || self.rng.percent(share));
        if fault == Fault::Bridge && !far.is_empty() {
            far.swap_remove(self.rng.usize(..far.len()));
        } else if self.rng.bool() {
            std::mem::swap(&mut near, &mut far);
        }

        let story = format!("{fault:?} cuts {} from {}", names(&near), names(&far));
        let crosses = move |from, to| near.contains(&from) && far.contains(&to);
        self.obstruct(&story, holds, move |&Parcel { from, to, .. }| {
            crosses(from, to) || (fault != Fault::OneWay && crosses(to, from))
        });
    }

    pub fn isolate(&mut self, id: MachineId) {
        self.obstruct(&format!("{id} is cut off"), false, move |parcel| parcel.from == id || parcel.to == id);
    }

    fn pause(&mut self, id: MachineId) {
        self.machines[id].paused_until = self.lasting();
        note!(self, id, Fault, "pauses until {:.3?}", self.machines[id].paused_until);
    }

    /// Crashes the machine, and has it start again later.
    pub fn bounce(&mut self, id: MachineId) {
        let power_cut = self.rng.percent(70);
        self.crash(id, power_cut);
        let back = if self.rng.percent(30) { self.ending_after(self.plan.hop) } else { self.lasting() };
        self.agenda.add(back, Happening::Boot(id));
    }
}
