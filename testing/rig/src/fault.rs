//! One fault, which strikes some machines for one period. They keep their memory, and go on when it ends.

use std::ops::Range;

use tessera_model::Instant;

use crate::START;
use crate::layout::{Layout, MachineId, REPLICAS};
use crate::settings::{FaultKind, Settings};

pub struct Fault {
    kind: Option<FaultKind>,
    struck: Vec<MachineId>,
    period: Range<Instant>,
    slowdown: f64,
    strain: f64,
}

impl Fault {
    pub fn new(settings: &Settings, layout: &Layout) -> Self {
        let fault = &settings.fault;
        let usual_replicas = match fault.kind {
            None => 0,
            Some(FaultKind::Freeze) => 1,
            Some(FaultKind::Silence | FaultKind::Refuse) => REPLICAS / 2 + 1,
            Some(FaultKind::Slow) => REPLICAS,
        };
        let replicas = fault.replicas.map_or(usual_replicas, usize::from);
        let struck = fault.victims.iter().flat_map(|&range| &layout.replicas(range.into())[..replicas]);
        let start = START + fault.at;
        Self {
            kind: fault.kind,
            struck: struck.copied().collect(),
            period: start..fault.lasts.map_or(settings.end(), |lasts| settings.end().min(start + lasts)),
            slowdown: fault.slowdown,
            strain: fault.strain,
        }
    }

    /// Whether it does at any time.
    pub fn strikes(&self, machine: MachineId) -> bool {
        self.struck.contains(&machine)
    }

    /// The first moment from `at` on at which the machine runs.
    pub fn next_running(&self, machine: MachineId, at: Instant) -> Instant {
        if self.on(machine, at).is_some_and(|kind| kind != FaultKind::Slow) { self.period.end } else { at }
    }

    pub fn is_cut_off(&self, machine: MachineId, at: Instant) -> bool {
        matches!(self.on(machine, at), Some(FaultKind::Silence | FaultKind::Refuse))
    }

    pub fn refuses(&self, machine: MachineId, at: Instant) -> bool {
        self.on(machine, at) == Some(FaultKind::Refuse)
    }

    pub fn cost_factor(&self, machine: MachineId, at: Instant) -> f64 {
        match self.on(machine, at) {
            Some(FaultKind::Slow) => self.strain * self.slowdown,
            _ if self.strikes(machine) => self.strain,
            _ => 1.0,
        }
    }

    fn on(&self, machine: MachineId, at: Instant) -> Option<FaultKind> {
        self.kind.filter(|_| self.period.contains(&at) && self.strikes(machine))
    }
}
