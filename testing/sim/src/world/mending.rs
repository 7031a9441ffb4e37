//! What `tessera range mend` does, without its calls.

use tessera_model::{RangeId, Span};
use tessera_protocol::mend::{Flaws, Mend};

use super::World;
use crate::id::MachineId;
use crate::machine::Input;

impl World {
    /// Those of the giver's rows that make the machine's replica add up. `None` while its store is behind.
    pub fn plan_mend(&self, range: RangeId, id: MachineId, giver: MachineId) -> Option<Mend> {
        let (_, process) = self.running().find(|(other, _)| *other == id)?;
        let Flaws { broken, holes, as_of, .. } = process.node.flaws(range)?;
        let store = |id: MachineId| &self.machines[id].disk.store;
        let fit = |span: Span| Some((store(id).fit(&span, &store(giver).rows)?, span));
        let (rows, spans): (Vec<_>, _) = broken.into_iter().chain(holes).filter_map(fit).unzip();
        Some(Mend { range, as_of: as_of?, spans, rows: rows.concat(), is_forced: false })
    }

    pub fn give_mend(&mut self, id: MachineId, mend: Mend) {
        self.machines[id].disk.store.expect_broken_seals();
        self.give(id, Input::Mend(Box::new(mend)));
    }
}
