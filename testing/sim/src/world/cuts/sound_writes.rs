//! The ledger ends where a seed plants a wrong row. Slices are then compared with what the machines without one have applied.

use std::collections::BTreeMap;

use tessera_changelog::Shipment;
use tessera_model::{Cell, Value, Version};
use tessera_protocol::disk::StoreEdit;

use crate::breach::{Breach, Checked};
use crate::id::MachineId;
use crate::world::World;

/// `None` for an add, whose sum depends on the replica's own order.
pub(super) type SoundWrites = BTreeMap<(Version, Cell), Option<Option<Value>>>;

impl World {
    pub(super) fn note_sound_writes(&mut self, id: MachineId, edit: &StoreEdit) {
        let (StoreEdit::Write(writes) | StoreEdit::Rewrite(writes, _)) = edit else { return };
        if self.plan.backup.tick.is_some() && !self.carriers.is_empty() && !self.carriers.contains(&id) {
            for (version, write) in writes.by_transaction() {
                let value = write.delta.is_none().then(|| write.value.map(Value::new));
                self.archive.sound_writes.entry((version, write.cell.to_cell())).or_insert(value);
            }
        }
    }

    pub(super) fn watch_shipment_beside_wrong_rows(&mut self, id: MachineId, shipment: &Shipment) -> Checked {
        if self.carriers.is_empty() || self.monitor.expects_losses || self.monitor.has_lost_writes {
            return Ok(());
        }
        // A real node looks for its last copies in the archive, and leaves out those that it finds.
        let stored = shipment.regions().without(&shipment.last_copies.intersect(&self.shipped()));
        let lines = shipment.slices.iter().flat_map(|slice| slice.writes.to_vec());
        let lines = BTreeMap::from_iter(lines.map(|(version, cell, value)| ((version, cell), value)));
        self.count("watched", "slices-beside-wrong-rows", shipment.slices.len() as u64);
        for (write @ (version, cell), value) in &self.archive.sound_writes {
            let is_right = || lines.get(write).is_some_and(|ours| value.as_ref().is_none_or(|it| it == ours));
            if stored.contains(cell.key(), version.at) && !is_right() {
                let detail = format!("{id} ships {:?} for {value:?} in {write:?}", lines.get(write));
                return Err(Breach::new("false slice", detail));
            }
        }
        Ok(())
    }
}
