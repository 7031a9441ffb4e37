//! Links that delay packets and keep their order, and that have no limit of bandwidth.

use std::time::Duration;

use fastrand::Rng;
use tessera_model::Instant;

use crate::layout::MachineId;
use crate::settings::ClusterSettings;

pub struct Network {
    settings: ClusterSettings,
    /// By sender, and then by recipient.
    last_arrivals: Vec<Vec<Instant>>,
    random: Rng,
}

impl Network {
    pub fn new(settings: ClusterSettings, random: Rng) -> Self {
        let nodes = settings.nodes.into();
        Self { settings, last_arrivals: vec![vec![Instant(0); nodes]; nodes], random }
    }

    pub fn delay(&self, from: MachineId, to: MachineId) -> Duration {
        if from.zone() == to.zone() { self.settings.near } else { self.settings.far }
    }

    /// Returns when the packet arrives.
    pub fn carry(&mut self, sent: Instant, from: MachineId, to: MachineId) -> Instant {
        let delay = self.delay(from, to).mul_f64(1.0 + self.settings.jitter * (self.random.f64() - 0.5));
        let arrival = &mut self.last_arrivals[from.0][to.0];
        *arrival = (sent + delay).max(*arrival);
        *arrival
    }
}
