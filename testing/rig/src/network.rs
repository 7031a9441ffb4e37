//! Links that delay packets and keep their order, and that may carry only so many a second.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use tessera_model::Instant;

use crate::layout::MachineId;
use crate::settings::ClusterSettings;

/// A link holds no more. Real nodes give a connection up after this time.
const QUEUE_MAX: Duration = Duration::from_secs(3);

pub struct Network {
    run: Range<Instant>,
    settings: ClusterSettings,
    /// By sender, and then by recipient.
    last_arrivals: Vec<Vec<Instant>>,
    /// When each machine's link has carried all that waits for it, in either direction.
    free_at: Vec<Instant>,
    random: Rng,
}

impl Network {
    pub fn new(settings: ClusterSettings, run: Range<Instant>, random: Rng) -> Self {
        let nodes = settings.nodes.into();
        Self {
            run,
            settings,
            last_arrivals: vec![vec![Instant(0); nodes]; nodes],
            free_at: vec![Instant(0); nodes],
            random,
        }
    }

    pub fn delay(&self, from: MachineId, to: MachineId) -> Duration {
        if from.zone() == to.zone() { self.settings.near } else { self.settings.far }
    }

    pub fn is_narrow(&self) -> bool {
        !self.settings.link.is_zero()
    }

    /// Returns when a packet that comes to the machine's link now has passed it, unless it is lost. Links are narrow
    /// only during the run.
    pub fn pass_link(&mut self, now: Instant, id: MachineId) -> Option<Instant> {
        let free_at = &mut self.free_at[id.0];
        let cost = if self.run.contains(&now) { self.settings.link } else { Duration::ZERO };
        let passed = Some(now.max(*free_at) + cost).filter(|&passed| passed - now <= QUEUE_MAX)?;
        *free_at = passed;
        Some(passed)
    }

    /// Returns when the packet comes to its recipient's link.
    pub fn carry(&mut self, sent: Instant, from: MachineId, to: MachineId) -> Instant {
        let delay = self.delay(from, to).mul_f64(1.0 + self.settings.jitter * (self.random.f64() - 0.5));
        let arrival = &mut self.last_arrivals[from.0][to.0];
        *arrival = (sent + delay).max(*arrival);
        *arrival
    }
}
