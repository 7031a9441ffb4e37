//! Clocks that jump or stand still, and what must hold of timestamps and of expiry whatever they do.

use std::collections::BTreeSet;
use std::time::Duration;

use tessera_map::{Map, Settings};
use tessera_model::{Now, Timestamp};

use super::World;
use crate::breach::{Breach, Checked};
use crate::dice::Dice;
use crate::id::MachineId;
use crate::machine::Process;
use crate::plan::Fault;
use crate::time::{WALL_ORIGIN, ms, us};

/// A node believes its own clock if that is two seconds from the others', and votes add a little.
const LEAD_MAX: Duration = ms(2001);

#[derive(Default)]
pub struct Clocks {
    /// The machines whose clocks have ever jumped.
    pub(super) wild: BTreeSet<MachineId>,
    /// Some map had fewer than three zones, or did not heed their regions, so that one of them might outvote the rest.
    had_few_zones: bool,
}

impl Clocks {
    pub fn watch_map(&mut self, map: &Map) {
        let profiles = || map.members().map(|member| &member.profile);
        self.had_few_zones |= BTreeSet::from_iter(profiles().map(|it| it.region().unwrap_or(&it.zone))).len()
            < 3
            || !map.version().has_regions() && profiles().any(|it| it.region().is_some());
    }
}

impl World {
    /// Half the time a process restarts into the new time. Clocks are set right when the storm ends.
    pub fn jump_clocks(&mut self, fault: Fault, victim: MachineId) {
        let (first, plan) = (MachineId(1), &self.plan);
        let jumps = |id: &MachineId| match fault {
            Fault::ZoneClockJump => plan.zone(*id) == plan.zone(first),
            Fault::AllClocksJump => true,
            _ => *id == if plan.one_wild_clock { first } else { victim },
        };
        let victims: Vec<_> = self.machines.iter().map(|machine| machine.id).filter(jumps).collect();
        let hours = self.rng.around(ms(if fault == Fault::ClockJump { 3 } else { 48 } * 3_600_000));
        let sizes = [Duration::ZERO, self.rng.spread(us(100)..=ms(60_000)), hours, hours];
        let size = self.rng.one_of(&sizes);
        let jump = size.as_nanos() as i64 * self.rng.one_of(&[-1, 1]);
        let restarts = self.plan.has(Fault::Crash) && self.rng.bool();
        for id in victims {
            self.set_clock(id, jump);
            if restarts {
                self.bounce(id);
            }
        }
    }

    pub fn upset_clock_source(&mut self, fault: Fault, victim: MachineId) -> Option<()> {
        let id = if self.plan.one_wild_clock { MachineId(1) } else { victim };
        self.machines[id].process.as_ref()?;
        if fault == Fault::Suspension {
            let length = self.rng.spread(ms(50)..=ms(4000));
            // Most other faults are too short for samples to lapse.
            let until = if self.rng.bool() { self.lasting() } else { self.ending_after(length) };
            let stops_wall = self.rng.bool();
            self.suspend(id, until, stops_wall);
        } else {
            let jump = self.rng.spread(ms(2500)..=ms(72 * 3_600_000));
            self.jump_clock_source(id, jump);
        }
        Some(())
    }

    pub fn suspend(&mut self, id: MachineId, until: Duration, stops_wall: bool) {
        note!(self, id, Fault, "is suspended until {until:.3?}, with its wall clock: {stops_wall}");
        let now = self.now;
        self.machines[id].paused_until = until;
        self.process(id).suspended.get_or_insert((now, stops_wall));
    }

    pub fn jump_clock_source(&mut self, id: MachineId, jump: Duration) {
        note!(self, id, Fault, "monotonic clock jumps by {jump:.3?}");
        self.set_clock(id, self.machines[id].jump + jump.as_nanos() as i64);
        let (now, process) = (self.now, self.process(id));
        (process.jumped, process.turn_at) = (process.jumped + jump, now);
    }

    /// What a process reads as its turn begins. That ends a suspension.
    pub fn read_clocks(&mut self, id: MachineId) -> Now {
        if let Some((since, stops_wall)) = self.process(id).suspended.take() {
            let length = self.now - since;
            self.process(id).started += length;
            if stops_wall {
                self.set_clock(id, self.machines[id].jump - length.as_nanos() as i64);
            }
        }
        let &mut Process { started, jumped, .. } = self.process(id);
        let now = self.machines[id].clocks(self.now, started);
        Now { monotonic: now.monotonic + jumped, ..now }
    }

    pub fn set_clock(&mut self, id: MachineId, ahead_nanos: i64) {
        note!(self, id, Fault, "clock is now off by {:+.3} s", ahead_nanos as f64 / 1e9);
        self.machines[id].jump = ahead_nanos;
        self.monitor.clocks.wild.insert(id);
    }

    /// With a short retention the horizon moves all the time, so the map comes to rest only while
    /// the clocks are behind it.
    pub fn hold_horizon(&mut self, holds: bool) {
        let behind = if holds && self.plan.settings.retention < Settings::default().retention {
            ms(600_000)
        } else {
            Duration::ZERO
        };
        self.machines.iter_mut().for_each(|machine| machine.jump = -(behind.as_nanos() as i64));
    }

    /// No one machine or zone moves the cluster's time ahead.
    pub fn watch_timestamp(&self, id: MachineId, at: Timestamp) -> Checked {
        let Clocks { wild, had_few_zones, .. } = &self.monitor.clocks;
        let in_one_zone = || {
            wild.iter().all(|&one| Some(self.plan.zone(one)) == wild.first().map(|&id| self.plan.zone(id)))
        };
        if at > self.time_with_skew() + LEAD_MAX && (wild.len() <= 1 || !had_few_zones && in_one_zone()) {
            return Err(Breach::new(
                "time dragged",
                format!("{id} writes at {at:?}, and only {wild:?} have jumped"),
            ));
        }
        Ok(())
    }

    /// No id expires before its retention has really passed. Clocks that are wrong for long, compared
    /// with the retention, may take off an eighth of that time.
    pub fn watch_expiry(&self, id: MachineId, deed: &str, time: Timestamp) -> Checked {
        let retention = self.plan.settings.retention;
        let gain = if self.monitor.clocks.wild.is_empty() { Duration::ZERO } else { self.now / 8 };
        let restored = self.monitor.newest.as_ref().and_then(|map| map.restored());
        let is_lacked = restored.is_some_and(|cut| time < cut.horizon);
        if !is_lacked && time > self.time_with_skew() + gain.saturating_sub(retention / 256) - retention {
            return Err(Breach::new(
                "false expiry",
                format!("{id} {deed} {time:?}, with a retention of {retention:?}"),
            ));
        }
        Ok(())
    }

    /// No id is refused for being ahead unless it really is, whatever the clocks say.
    pub fn watch_lead(&self, id: MachineId, time: Timestamp) -> Checked {
        if time <= self.time_with_skew() + ms(3_600_000) {
            return Err(Breach::new("false lead", format!("{id} refuses an id from {time:?} as ahead")));
        }
        Ok(())
    }

    /// The time by the fastest clock, had none jumped.
    fn time_with_skew(&self) -> Timestamp {
        let skew = self.machines.iter().map(|machine| machine.skew).fold(0, Ord::max);
        WALL_ORIGIN + self.now + Duration::from_nanos(skew as u64)
    }
}
