//! Turns a buffer into one table file for each family, which RocksDB then adopts.
//!
//! ```text
//! 1  a new buffer takes the writes
//! 2  the *reach* is stored: the last batch of which the tables may hold rows
//! 3  each family's file is written
//! 4  the seals are stored, as they will be
//! 5  the files are adopted
//! 6  the applied position is stored
//! 7  the old buffer is dropped
//! ```
//!
//! After a crash between 2 and 6 the tables hold some rows from beyond their applied position. A replay writes those again, which
//! is harmless because writes are absolute, provided that the journal still goes as far as the reach.

#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fs, io};

use parking_lot::MutexGuard;
use tessera_budget::{DiskBudget, Work};
use tessera_model::Position;

use super::buffer::Buffer;
use super::{Buffers, Rows};
use crate::Error;
use crate::cell::{Bounds, Family};
use crate::seals::{Draft, Tally, is_file_of_seals};
use crate::tables::tuning::{DeletedRuns, Life};
use crate::tables::{TableFile, TableFiles, Tables, Times};

/// The folder in which files are written before they are adopted. It also has the seals.
pub struct Workspace {
    pub folder: PathBuf,
    budget: DiskBudget,
    /// For each [`Life`].
    table_files: [TableFiles; 2],
    /// For each family, whether its last table overlapped no other, as when keys are loaded in order. Such a table sinks
    /// below level 0, and may never be compacted.
    has_sunk: [AtomicBool; Family::ALL.len()],
}

/// A family's rows in finished files, of which the later wins.
struct Drained {
    paths: Vec<PathBuf>,
    times: Times,
    deleted_run: Option<Bounds>,
}

impl Workspace {
    pub fn open(parent: &Path, budget: &DiskBudget) -> io::Result<Self> {
        let table_files =
            [Life::Short, Life::Long].map(|life| TableFiles::for_life(budget, Work::Flush, life));
        let workspace = Self {
            folder: parent.join("drained"),
            budget: budget.clone(),
            table_files,
            has_sunk: Default::default(),
        };
        fs::create_dir_all(&workspace.folder)?;
        workspace.empty()?;
        Ok(workspace)
    }

    fn empty(&self) -> io::Result<()> {
        let files = crate::folder::list(&self.folder)?;
        self.remove(files.iter().filter(|file| !is_file_of_seals(file)))
    }

    /// A file is never written over, since RocksDB may have a link to it.
    fn remove<'a>(&self, mut files: impl Iterator<Item = &'a PathBuf>) -> io::Result<()> {
        files.try_for_each(|file| self.budget.remove_file(file))
    }

    /// `None` if the family has no rows.
    fn write(
        &self,
        tables: &Tables,
        buffer: &Buffer,
        family: Family,
        mut tally: Option<Tally>,
    ) -> Result<Option<Drained>, Error> {
        buffer.take_removals(family);
        let mut drained = Drained { paths: vec![], times: Times::default(), deleted_run: None };
        let (mut table, mut deleted_runs) = (None, DeletedRuns::default());
        for leaf in buffer.checked_leaves(family) {
            // Until the applied position has passed a row that has gone wrong here, the journal has the right one.
            let leaf = leaf?;
            for (offset, replaced) in leaf.folded(family) {
                let (key, stored) = leaf.at(offset);
                tally.iter_mut().for_each(|tally| tally.add((key, stored), replaced));
                let table = match &mut table {
                    Some(table) => table,
                    None => table.insert(self.begin_rows(tables, &mut drained, family, key)?),
                };
                table.add(key, stored)?;
                drained.times.note(family, key);
                deleted_runs.note(key, stored.is_none());
            }
        }
        tally.into_iter().for_each(Tally::finish);
        let Some(table) = table else { return Ok(None) };
        table.finish()?;
        drained.deleted_run = deleted_runs.longest();
        if let Some(deleted) = drained.deleted_run.take_if(|_| !tables.tiers.has(family)) {
            let mut table = self.add_table(&mut drained, family)?;
            table.ask_for_compaction_at(&deleted.start)?;
            table.finish()?;
        }
        Ok(Some(drained))
    }

    /// A family's first file would sink to the last level, and reach across the gaps that copies should land in.
    /// So it is laid on a tiny one.
    fn begin_rows(
        &self,
        tables: &Tables,
        drained: &mut Drained,
        family: Family,
        first: &[u8],
    ) -> Result<TableFile, Error> {
        if !tables.has_files(family) {
            let mut beneath = self.add_table(drained, family)?;
            beneath.add(first, None)?;
            beneath.finish()?;
        }
        self.add_table(drained, family)
    }

    fn add_table(&self, drained: &mut Drained, family: Family) -> Result<TableFile, Error> {
        let path = self.folder.join(format!("{}-{}.sst", family.name(), drained.paths.len()));
        let life = if self.has_sunk[family as usize].load(Relaxed) { Life::Long } else { Life::Short };
        let table = self.table_files[life as usize].create(family, &path)?;
        drained.paths.push(path);
        Ok(table)
    }
}

impl Rows {
    /// Makes all earlier writes durable.
    pub fn drain(&self) -> Result<(), Error> {
        self.tables.tiers.hold_back();
        let workspace = self.draining.lock();
        // What a failed drain leaves may be all that keeps a full disk from having room again.
        self.drain_in_steps(&workspace, || {}).inspect_err(|_| _ = workspace.empty())
    }

    /// Stores the seals as they are, unless the tables are halfway through a drain.
    pub fn store_seals(&self) -> Result<(), Error> {
        let _no_drain = self.draining.lock();
        if self.buffers().len() > 1 {
            return Ok(());
        }
        let draft = self.draft_seals(self.tables.applied_position()?)?;
        draft.map_or(Ok(()), |mut draft| draft.store(&self.seals, &self.tables))
    }

    fn draft_seals(&self, position: Position) -> Result<Option<Draft>, Error> {
        let _changing = self.changing_tables.lock();
        self.seals.draft(&self.tables, position)
    }

    fn drain_in_steps(&self, workspace: &Workspace, mut after_step: impl FnMut()) -> Result<(), Error> {
        let full = self.begin_buffer();
        let applied_position = full[0].applied_position();
        if full.iter().any(|buffer| buffer.bytes() > 0) {
            self.tables.store_reach(applied_position)?;
        }
        after_step();
        // There is more than one only after a pin, or a drain that failed.
        for buffer in full.iter().rev() {
            self.drain_buffer(workspace, buffer, &mut after_step)?;
            self.settle_pins(buffer);
        }
        self.tables.store_applied_position(applied_position)?;
        after_step();
        let mut buffers = self.buffers.write();
        *buffers = buffers[..buffers.len() - full.len()].into();
        drop(buffers);
        Ok(())
    }

    fn drain_buffer(
        &self,
        workspace: &Workspace,
        buffer: &Buffer,
        mut after_step: impl FnMut(),
    ) -> Result<(), Error> {
        let families = Family::ALL.into_iter().filter(|family| !buffer.is_adopted(*family));
        if families.clone().next().is_none() {
            return Ok(());
        }
        workspace.empty()?;
        let (tables, mut written) = (&self.tables, vec![]);
        let mut draft = self.draft_seals(buffer.applied_position())?;
        for family in families {
            let tally = draft.as_mut().map(|draft| draft.tally(tables, family));
            written.push((family, workspace.write(tables, buffer, family, tally)?));
            after_step();
        }
        draft.iter_mut().try_for_each(|draft| draft.store(&self.seals, tables))?;
        after_step();
        for (family, mut files) in written {
            while let Some(drained) = files.as_mut()
                && !self.adopt(workspace, buffer, family, drained, draft.as_mut())?
            {
                workspace.remove(drained.paths.iter())?;
                // The rows that it leaves out this time are those of stretches that have been unsealed.
                files = workspace.write(tables, buffer, family, None)?;
                after_step();
            }
            buffer.set_adopted(family);
            after_step();
        }
        Ok(workspace.empty()?)
    }

    /// Returns the buffers that there were.
    fn begin_buffer(&self) -> Buffers {
        self.put_on_top(self.fresh_buffer(), &self.begin_writing())
    }

    pub(super) fn fresh_buffer(&self) -> Arc<Buffer> {
        let fresh = Arc::new(Buffer::new(self.buffer_bytes, Default::default(), self.spares.clone()));
        fresh.take_fences_of(&self.newest());
        fresh
    }

    /// Returns the buffers that there were.
    pub(super) fn put_on_top(&self, fresh: Arc<Buffer>, _writing: &MutexGuard<()>) -> Buffers {
        let mut buffers = self.buffers.write();
        fresh.set_applied_position(buffers[0].applied_position());
        let all = [fresh].into_iter().chain(buffers.iter().cloned()).collect();
        std::mem::replace(&mut *buffers, all)
    }

    /// A span may have been cleared or replaced while the files were written, and their rows of it must stay dead.
    /// A tombstone on top of them sees to that, unless it would also bury a copy. Then this adopts nothing and
    /// returns false, and the files have to be written again.
    fn adopt(
        &self,
        workspace: &Workspace,
        buffer: &Buffer,
        family: Family,
        drained: &mut Drained,
        draft: Option<&mut Draft>,
    ) -> Result<bool, Error> {
        let _changing = self.changing_tables.lock();
        let removed = buffer.take_removals(family);
        for keys in removed.iter() {
            if !self.tables.is_empty(family, keys.clone())? {
                return Ok(false);
            }
        }
        if !removed.is_empty() {
            let mut tombstones = workspace.add_table(drained, family)?;
            removed.iter().try_for_each(|keys| tombstones.bury(keys))?;
            tombstones.finish()?;
        }
        self.tables.times.write().merge(&drained.times);
        let young_before = self.tables.young_files(family);
        self.tables.link_in(family, &drained.paths)?;
        workspace.has_sunk[family as usize].store(self.tables.young_files(family) == young_before, Relaxed);
        drained
            .deleted_run
            .take()
            .into_iter()
            .for_each(|keys| self.tables.tiers.note_deleted_run(family, keys));
        draft.into_iter().for_each(|draft| draft.adopt(&self.seals, family));
        buffer.set_adopted(family);
        Ok(true)
    }
}
