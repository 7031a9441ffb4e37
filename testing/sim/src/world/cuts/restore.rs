//! A scripted cluster that begins with a cut (C7). The history has no account of those rows, so its script checks them.

use tessera_map::Restored;
use tessera_model::{Cell, CopyId, NodeId, Opaque, Row, Span};
use tessera_protocol::backup::FirstCopy;
use tessera_protocol::disk::{BulkWork, Completion};

use crate::breach::Checked;
use crate::id::MachineId;
use crate::machine::Input;
use crate::store::encode;
use crate::world::World;

impl World {
    /// A minute into the run, these founders load their ranges, and the first of them is given the map. It does not wait for them to serve.
    pub fn restore(&mut self, cut: Restored, rows: &[(Cell, Row)], loaders: &[u32]) -> Checked {
        self.run_until(crate::time::ms(60_000))?;
        let map = self.draft_first_map()?.1.restoring(cut, []);
        for &loader in loaders {
            let (store, mut copies) = (&mut self.machines[MachineId(loader)].disk.store, vec![]);
            for range in map.held_by(NodeId(loader)).filter(|range| range.span != Span::system()) {
                let (id, span) = (CopyId(range.id.0), range.span.clone());
                let chunk =
                    encode(&Vec::from_iter(rows.iter().filter(|(cell, _)| span.contains(cell.key()))));
                store.stage(BulkWork::StageChunk(id, Opaque::new(chunk)), u64::MAX)?;
                if let Some(Completion::Sealed(_, hash)) = store.stage(BulkWork::Seal(id), u64::MAX)? {
                    copies.push(FirstCopy { cut, span, id, hash });
                }
            }
            self.process(MachineId(loader)).node.set_first_copies(copies);
        }
        self.give(MachineId(loaders[0]), Input::Found(Box::new(map)));
        Ok(())
    }
}
