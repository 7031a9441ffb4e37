//! The cluster version: an operator who finalizes in mid-storm, and a watch on all that is written or sent before that.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessera_formats::newer_than;
use tessera_map::{Change, ClusterVersion, Map};
use tessera_protocol::disk::{BulkWork, JournalWork, StoreWork};
use tessera_protocol::{Entry, Output};

use super::{Happening, World};
use crate::breach::{Breach, Checked};
use crate::id::MachineId;

impl World {
    /// Asks again and again, for as long as the storm lasts.
    pub fn finalize(&mut self) {
        let Some(map) = &self.monitor.newest else { return };
        if map.version() == ClusterVersion::NEWEST {
            self.count("reply", "finalized", 1);
        } else if self.is_stormy() {
            self.propose(Change::Finalize {
                version: ClusterVersion::NEWEST.number(),
                last_node: map.last_node(),
            });
            self.after(self.plan.storm / 20, Happening::Finalize);
        }
    }

    /// A node that has no map may be among nodes of the oldest version.
    pub fn watch_formats(&mut self, id: MachineId, output: &Output) -> Checked {
        let version = self.process(id).node.map().map_or(ClusterVersion::OLDEST, Map::written_version);
        if version == ClusterVersion::NEWEST {
            return Ok(());
        }
        self.count("watched", "turns-before-finalizing", 1);
        for (_, envelope) in &output.envelopes {
            check(id, version, envelope)?;
            envelope.messages().try_for_each(|message| check(id, version, &message))?;
        }
        for work in &output.journal {
            if let JournalWork::Append(_, entries) = work {
                check(
                    id,
                    version,
                    &Entry::decode_all(&entries.bytes()).expect("entries decode as they were encoded"),
                )?;
            }
        }
        for work in &output.store {
            let StoreWork::Write(batch) = work else { continue };
            for edit in &batch.edits {
                if let Some(writes) = edit.writes() {
                    check(id, version, writes)?;
                }
            }
        }
        output.bulk.iter().try_for_each(|work| match work {
            BulkWork::StageTail(_, tail) => check(id, version, tail),
            BulkWork::Spill(_, block) => check(id, version, block),
            BulkWork::Checkpoint { note, .. } => check(id, version, note),
            _ => Ok(()),
        })
    }
}

/// An operator asks to finalize only once every node speaks the new version.
fn check<T: Serialize + DeserializeOwned>(id: MachineId, version: ClusterVersion, value: &T) -> Checked {
    match newer_than(version, value).find(|form| form.to_string() != "Change::Finalize") {
        Some(form) => Err(Breach::new(
            format!("too new: {form}"),
            format!("{id} writes or sends it at version {version}"),
        )),
        None => Ok(()),
    }
}
