//! Carries out the steps. Each is an ordinary compaction of named tables, so a crash leaves nothing to recover.
//!
//! RocksDB adds to them whatever lies between them and the level that they go to, and refuses a table that has gone. So a
//! poor choice costs time, and never changes a row.
#![expect(unsafe_code, reason = "the binding cannot compact named files")]

use std::ffi::{CStr, CString};
use std::time::Duration;
use std::{ptr, thread};

use librocksdb_sys as ffi;
use parking_lot::MutexGuard;
use rangemap::RangeSet;
use rocksdb::{AsColumnFamilyRef, AsRawPtr, LiveFile};

use super::layout::{Layout, Levels, Piece, bytes, first_key, last_key, overlaps};
use crate::Error;
use crate::cell::{Bounds, Family};
use crate::tables::Tables;

/// After a step has met an adoption, a clear, or a compaction from before the tiers.
const PAUSE: Duration = Duration::from_millis(10);

/// The right to take steps in one family. Take it anew for each, so that a gathering can come between them.
pub struct Turn<'a> {
    tables: &'a Tables,
    family: Family,
    _held: MutexGuard<'a, ()>,
}

impl Tables {
    /// Repeats a step, with a new list of the tables, until nothing has come in its way.
    pub(super) fn take_turn<T>(
        &self,
        family: Family,
        mut step: impl FnMut(&Turn, &Layout) -> Result<T, Error>,
    ) -> Result<T, Error> {
        loop {
            let turn = Turn { tables: self, family, _held: self.tiers.turns[family as usize].lock() };
            let result = step(&turn, &self.tiers.layout(&self.note_new_files()?, family));
            MutexGuard::unlock_fair(turn._held);
            match result {
                Err(Error::Io(status)) if is_overtaken(&status) => thread::sleep(PAUSE),
                result => return result,
            }
        }
    }

    /// Rewrites the wanted tables, together with all that lies beneath them. Newer runs are left alone.
    pub fn rewrite_in_tiers(
        &self,
        family: Family,
        is_wanted: impl Fn(&LiveFile) -> bool,
    ) -> Result<(), Error> {
        self.gather_if(family, &is_wanted)?;
        let (listed, mut done) = (self.db.live_files()?, RangeSet::new());
        for (level, run) in self.tiers.layout(&listed, family).runs {
            for neighbours in run.split(|table| !is_wanted(table)) {
                let (Some(first), Some(last)) = (neighbours.first(), neighbours.last()) else { continue };
                let keys = first_key(first).to_vec()..[last_key(last), &[0]].concat();
                done.gaps(&keys).try_for_each(|keys| self.merge_down(family, level, keys, true))?;
                done.insert(keys);
            }
        }
        Ok(())
    }

    /// Rewrites the wanted tables where they are, the deepest first. So it costs no more than their own size.
    pub fn rewrite_in_place(
        &self,
        family: Family,
        is_wanted: impl Fn(&LiveFile) -> bool,
    ) -> Result<(), Error> {
        let listed = self.db.live_files()?;
        for wanted in
            self.tiers.layout(&listed, family).runs.into_values().rev().flatten().filter(|it| is_wanted(it))
        {
            self.take_turn(family, |turn, layout| turn.rewrite_if_listed(layout, wanted))?;
        }
        self.gather_if(family, is_wanted)?;
        self.note_new_files().map(drop)
    }

    /// Makes a run of level 0, if it has such a table.
    fn gather_if(&self, family: Family, is_wanted: impl Fn(&LiveFile) -> bool) -> Result<(), Error> {
        // A turn may be long in coming, so it is taken only if it seems needed.
        if !self.tiers.layout(&self.db.live_files()?, family).young.into_iter().any(&is_wanted) {
            return Ok(());
        }
        self.take_turn(family, |turn, layout| match layout.young.iter().any(|table| is_wanted(table)) {
            true => turn.gather(layout),
            false => Ok(()),
        })
    }

    /// Merges these keys, from this level down, into the deepest run. With `rewrites` that leaves none of their tables.
    pub fn merge_down(
        &self,
        family: Family,
        top: i32,
        mut keys: Bounds,
        rewrites: bool,
    ) -> Result<(), Error> {
        if top == 0 {
            self.gather_if(family, |table| overlaps(table, &keys))?;
        }
        while !keys.is_empty() {
            let step = |turn: &Turn, layout: &Layout| match layout.runs.keys().next_back() {
                Some(&deepest) if deepest >= top => turn.merge(layout, &(top..=deepest), &keys, rewrites),
                _ => Ok(None),
            };
            let Some((end, _)) = self.take_turn(family, step)? else { break };
            keys.start = end;
        }
        self.note_new_files().map(drop)
    }
}

/// RocksDB's C interface gives an error only as text.
fn is_overtaken(status: &str) -> bool {
    status.starts_with("Operation aborted") || status.contains("does not exist in column family")
}

impl Turn<'_> {
    pub fn gather(&self, layout: &Layout) -> Result<(), Error> {
        self.compact(&layout.young, layout.level_for_young(), true)?;
        self.tables.tiers.note_gathering(self.family);
        Ok(())
    }

    pub fn rewrite(&self, table: &LiveFile) -> Result<(), Error> {
        self.compact(&[table], table.level, true)
    }

    /// For a table of a run, which may have been merged since it was chosen.
    pub fn rewrite_if_listed(&self, layout: &Layout, chosen: &LiveFile) -> Result<(), Error> {
        layout
            .runs
            .values()
            .flatten()
            .find(|table| table.name == chosen.name)
            .map_or(Ok(()), |it| self.rewrite(it))
    }

    /// Takes the [next piece](Layout::next_piece). Returns where it ends, and its bytes.
    pub fn merge(
        &self,
        layout: &Layout,
        levels: &Levels,
        keys: &Bounds,
        rewrites: bool,
    ) -> Result<Option<(Vec<u8>, u64)>, Error> {
        let Some(Piece { keys, to_cut }) = layout.next_piece(levels, keys, rewrites) else { return Ok(None) };
        let cut = || to_cut.iter().try_for_each(|table| self.rewrite(table));
        self.tables.edges_of(self.family).cutting_at(&keys, cut)?;
        let listed = (!to_cut.is_empty()).then(|| self.tables.db.live_files()).transpose()?;
        let after_cuts = listed.as_ref().map(|listed| self.tables.tiers.layout(listed, self.family));
        let tables = after_cuts.as_ref().unwrap_or(layout).within(levels, &keys);
        if !tables.is_empty() {
            self.compact(&tables, *levels.end(), rewrites)?;
        }
        Ok(Some((keys.end, bytes(&tables))))
    }

    /// Unless it `rewrites`, RocksDB only moves tables that overlap nothing.
    fn compact(&self, tables: &[&LiveFile], level: i32, rewrites: bool) -> Result<(), Error> {
        let names = Vec::from_iter(tables.iter().map(|it| CString::new(&*it.name).expect("it has no zero")));
        let names = Vec::from_iter(names.iter().map(|name| name.as_ptr()));
        let table_bytes = self.tables.tiers.shapes[self.family as usize].table_bytes;
        let (mut made, mut count, mut text) = (ptr::null_mut(), 0, ptr::null_mut());
        // SAFETY: all that is passed outlives the call, and what it returns is freed once.
        unsafe {
            let options = ffi::rocksdb_compaction_options_create();
            ffi::rocksdb_compaction_options_set_output_file_size_limit(options, table_bytes);
            ffi::rocksdb_compaction_options_set_allow_trivial_move(options, (!rewrites).into());
            let (db, family) = (self.tables.db.as_raw_ptr(), self.tables.family(self.family).inner());
            let (names, named, info) = (names.as_ptr(), names.len(), ptr::null_mut());
            ffi::rocksdb_compact_files_cf(
                db, family, options, names, named, level, -1, &mut made, &mut count, info, &mut text,
            );
            ffi::rocksdb_compaction_options_destroy(options);
            if text.is_null() {
                ffi::rocksdb_compact_files_output_file_names_destroy(made, count);
                self.tables.summaries.note_new_tables();
                return Ok(());
            }
            let status = CStr::from_ptr(text).to_string_lossy().into_owned();
            ffi::rocksdb_free(text.cast());
            Err(Error::of_status(status))
        }
    }
}
