//! Lets a load put the rows that it has found in the tables among the recent values, unless they may have changed since.
//!
//! Otherwise a key that is only read would take a search every time, from a restart or a move of its range on.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::{Buffers, Record, Rows};
use crate::cell::KeyHash;

/// One search in so many keeps its rows. That is soon enough for a busy key, while a pass over all keys pushes few balances out,
/// and a transfer, which is about to write its rows anyway, pays little.
const KEPT_ONE_IN: u64 = 8;

pub struct Search<'a> {
    rows: &'a Rows,
    removals: u64,
    pub buffers: Buffers,
}

impl<'a> Search<'a> {
    /// Call it before looking anywhere.
    pub fn begin(rows: &'a Rows) -> Self {
        let removals = *rows.removals.lock();
        Self { rows, removals, buffers: rows.buffers() }
    }

    /// Takes checked rows that may be cached, and that none of the buffers had. It never waits for the writer.
    pub fn offer(&self, found: &[Record]) {
        // Hashed, so that keys which are read in turn all get their chance.
        let draw = || KeyHash::of(&self.rows.finds.fetch_add(1, Relaxed).to_le_bytes()).0;
        if found.is_empty() || !draw().is_multiple_of(KEPT_ONE_IN) {
            return;
        }
        let Some(_writing) = self.rows.writing.try_lock() else { return };
        let newest = self.rows.newest();
        // Then every write since the search began is in this buffer.
        if Arc::ptr_eq(&newest, &self.buffers[0]) && *self.rows.removals.lock() == self.removals {
            let hashed = found.iter().map(|record| (*record, KeyHash::of(record.0)));
            self.rows.write_recent(&Vec::from_iter(hashed.filter(|(_, hash)| !newest.may_hold(*hash))));
        }
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;
    use tessera_format::disk::{ReadId, StoreBatch, StoreEdit, Writes};
    use tessera_model::{Cell, Key, Span, Value, Version};

    use super::*;
    use crate::cell::Family;
    use crate::{Options, Store, read};

    const KEY: &[u8] = b"alice";
    const OFTEN: u64 = 20 * KEPT_ONE_IN;

    fn cells() -> Vec<(ReadId, Cell)> {
        vec![(ReadId(0), Cell::Value(Key::new(KEY)))]
    }

    fn apply(store: &Store, edit: StoreEdit) {
        store.write(&[StoreBatch { position: store.applied_position().next(), edits: vec![edit] }]).unwrap();
    }

    fn write(store: &Store, value: Option<&str>) {
        let writes = Writes::of(Version::default(), [(Cell::Value(Key::new(KEY)), value.map(Value::new))]);
        apply(store, StoreEdit::Write(writes));
    }

    fn load(store: &Store) -> Option<Value> {
        read::load(&store.rows, &cells()).unwrap().remove(0).1.map(|row| row.value)
    }

    /// The balance is only in its tables.
    fn restarted(folder: &TempDir) -> Store {
        let open = || Store::open(folder.path(), &Options::small()).unwrap();
        let store = open();
        write(&store, Some("100"));
        store.flush().unwrap();
        drop(store);
        open()
    }

    #[test]
    fn a_key_that_is_often_read_comes_to_need_no_search() {
        let folder = TempDir::new().unwrap();
        let store = restarted(&folder);
        assert_eq!(store.load_now(&mut cells()), []);
        (0..OFTEN).for_each(|_| _ = load(&store));
        assert_eq!(store.load_now(&mut cells()).remove(0).1.unwrap().value, Value::new("100"));
    }

    /// What is loaded after a slow search has offered the balance as it was before this change.
    fn overtaken_by(change: impl FnOnce(&Store)) -> Option<Value> {
        let folder = TempDir::new().unwrap();
        let store = restarted(&folder);
        let (search, tables) = (Search::begin(&store.rows), &store.rows.tables);
        let stored = tables.db.get_cf(tables.family(Family::Short), KEY).unwrap().unwrap();
        change(&store);
        (0..OFTEN).for_each(|_| search.offer(&[(KEY, Some(&stored))]));
        load(&store)
    }

    #[test]
    fn a_slow_search_does_not_undo_a_write() {
        for value in [Some("70"), None] {
            assert_eq!(overtaken_by(|store| write(store, value)), value.map(Value::new));
        }
    }

    #[test]
    fn a_slow_search_does_not_undo_a_write_that_has_been_drained() {
        let write_and_drain = |store: &Store| {
            write(store, Some("70"));
            store.flush().unwrap();
        };
        assert_eq!(overtaken_by(write_and_drain), Some(Value::new("70")));
    }

    #[test]
    fn a_slow_search_does_not_undo_a_clear() {
        assert_eq!(overtaken_by(|store| apply(store, StoreEdit::Clear(Span::data()))), None);
    }
}
