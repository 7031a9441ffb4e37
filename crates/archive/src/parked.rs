//! Files of nodes' change logs that wait here until their writes can be shipped. No reader of the archive looks at them.

use std::ops::Range;

use tessera_model::Timestamp;

use crate::archive::LABEL;
use crate::format::name;
use crate::{Archive, Pruned, Result};

pub(crate) const FOLDER: &str = "parked";

/// `end` is above the times of all its writes.
fn name_of((end, checksum): (Timestamp, u64)) -> String {
    format!("{FOLDER}/{}-{checksum:016x}", name::number(end.0))
}

impl Archive {
    pub fn park(&self, name: (Timestamp, u64), bytes: &[u8]) -> Result<()> {
        let (name, length) = (name_of(name), bytes.len() as u64);
        // An earlier try may have been cut short.
        if !self.store(&name, bytes, length)? && self.wait(self.bucket.size(&name))? < length {
            self.wait(self.bucket.delete(vec![name.clone()]))?;
            if !self.store(&name, bytes, length)? {
                return Err(self.bucket.damaged(&name, "it is cut short, and cannot be replaced"));
            }
        }
        Ok(())
    }

    /// Gives no bytes if the archive lacks them, and fails if they may only be out of reach.
    pub fn read_parked(&self, name: (Timestamp, u64), place: Range<u64>) -> Result<Vec<u8>> {
        let (name, end) = (name_of(name), place.end);
        match self.wait(self.bucket.get_range(&name, place)) {
            Err(error) if !self.lacks(&name, end).unwrap_or(false) => Err(error),
            read => Ok(read.map(Vec::from).unwrap_or_default()),
        }
    }

    /// Whether the archive is there, and lists no parked file of this name with so many bytes.
    fn lacks(&self, name: &str, bytes: u64) -> Result<bool> {
        let listed = self.wait(self.bucket.list(FOLDER, "0"))?;
        Ok(!listed.iter().any(|it| it.name == name && it.bytes >= bytes)
            && self.wait(self.bucket.has(LABEL))?)
    }

    pub fn unpark(&self, names: impl Iterator<Item = (Timestamp, u64)>) -> Result<()> {
        self.wait(self.bucket.delete(names.map(name_of).collect()))
    }

    /// Deletes what nodes have left, of times that can be restored.
    pub(crate) fn prune_parked(&self, before: Timestamp, pruned: &mut Pruned) -> Result<()> {
        let mut listed = self.wait(self.bucket.list(FOLDER, "0"))?;
        listed.retain(|object| object.name < name_of((before, 0)));
        pruned.objects += listed.len() as u64;
        pruned.bytes += listed.iter().map(|object| object.bytes).sum::<u64>();
        self.wait(self.bucket.delete(listed.into_iter().map(|object| object.name).collect()))
    }
}
