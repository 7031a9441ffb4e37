//! An operator who compares replicas all through the storm. No fault of the simulator changes a row
//! unnoticed, so any difference is a false accusation.

use tessera_protocol::{Comparison, Finding};

use super::World;
use crate::breach::{Breach, Checked};
use crate::dice::Dice;
use crate::id::MachineId;
use crate::machine::Input;

impl World {
    pub fn start_comparison(&mut self) -> Option<()> {
        let machine = self.any_running()?;
        let range = self.rng.pick(self.monitor.newest.as_ref()?.ranges())?;
        let span = if self.plan.compares_outcomes { range.span.listing() } else { range.span.clone() };
        self.give(machine, Input::Compare(span));
        Some(())
    }

    pub fn watch_comparison(&mut self, id: MachineId, comparison: &Comparison) -> Checked {
        for (_, finding) in &comparison.findings {
            match finding {
                Finding::Sound => self.count("comparison", "sound", 1),
                Finding::Unchecked => self.count("comparison", "unchecked", 1),
                _ => return Err(Breach::new("false damage", format!("{id} finds {comparison:?}"))),
            }
        }
        self.count("comparison", "rows", comparison.rows as u64);
        Ok(())
    }
}
