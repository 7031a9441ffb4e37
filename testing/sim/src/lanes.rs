//! How many lanes a simulated node has, and in which order they run.

use std::sync::Arc;

use fastrand::Rng;
use tessera_protocol::report::Event;
use tessera_protocol::{LaneThreads, Lanes};

use crate::dice::Dice;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LanePlan {
    /// So many, which fork whenever they have any input.
    Fixed(usize),
    /// From one to three, drawn at each start together with how readily they fork.
    Varying,
    /// The same, but the last runs first. That must change nothing.
    VaryingBackwards,
}

/// One lane, unless `SIM_LANES` is set.
impl Default for LanePlan {
    fn default() -> Self {
        std::env::var_os("SIM_LANES").map_or(Self::Fixed(1), |_| Self::Varying)
    }
}

impl LanePlan {
    /// They come in nearly every turn or in none.
    pub(crate) const EVENTS: [Event; 3] = [Event::TurnForked, Event::TakenInLane, Event::LeftByLane];

    pub(crate) fn for_start(self, seed: u64) -> Lanes {
        let rng = &mut Rng::with_seed(!seed);
        let (count, fork_inputs) = (rng.one_of(&[1, 2, 2, 3, 3]), rng.one_of(&[0, 0, 0, 1, 3]));
        match self {
            Self::Fixed(count) => Lanes::in_order(count, 0),
            Self::Varying => Lanes::in_order(count, fork_inputs),
            Self::VaryingBackwards => Lanes { threads: Arc::new(Backwards(count)), fork_inputs },
        }
    }
}

#[derive(Debug)]
struct Backwards(usize);

impl LaneThreads for Backwards {
    fn count(&self) -> usize {
        self.0
    }

    fn run(&self, beside: &mut dyn FnMut(), work: &(dyn Fn(usize) + Sync)) {
        (0..self.0).rev().for_each(work);
        beside();
    }
}
