//! What RocksDB reads of its tables for a read of some spans. The rest of them is not needed to take those spans back.

use std::ops::Range;
use std::path::Path;

use rocksdb::LiveFile;
use tessera_model::Span;

use super::blocks::Outline;
use crate::cell::{Bounds, Family};
use crate::tables;

/// The keys of one family to which the read comes, with both ends included.
pub struct Sought<'a> {
    pub tables: Vec<&'a LiveFile>,
    pub keys: Vec<Bounds>,
}

impl<'a> Sought<'a> {
    /// A read that meets a range tombstone seeks its end in all the tables beneath, however far that is from the spans.
    /// There it may meet another.
    pub fn by(spans: &[Span], family: Family, named: &'a [LiveFile], rows: &Path) -> Self {
        let tables: Vec<_> = named.iter().filter(|table| table.column_family_name == family.name()).collect();
        let mut keys: Vec<_> = spans.iter().map(|span| family.bounds(span)).collect();
        let mut unmet: Vec<_> = tables.iter().map(|table| (table, tables::keys_of(table))).collect();
        while let Some(next) = unmet.iter().position(|(_, own)| touches(&keys, &own.start, &own.end)) {
            let (table, own) = unmet.swap_remove(next);
            match Outline::of(&tables::path_of(table, rows)).and_then(|mut outline| outline.tombstones()) {
                None => keys.push(own),
                Some(tombstones) if tombstones.is_empty() => {}
                // They are cut where another begins, and where their table ends.
                Some(tombstones) => {
                    let ends =
                        tombstones.into_iter().flat_map(|keys| [keys.start, keys.end]).chain([own.end]);
                    keys.extend(ends.map(|end| end.clone()..end));
                }
            }
        }
        Self { tables, keys }
    }

    /// A read opens all of level 0. Of any other level it opens the tables in which its keys lie, and at most the next.
    pub fn opens(&self, table: &LiveFile) -> bool {
        let starts =
            self.tables.iter().filter(|other| other.level == table.level).map(|other| &other.start_key);
        let previous = starts.filter(|start| **start < table.start_key).max().and_then(Option::as_deref);
        table.level == 0 || touches(&self.keys, previous.unwrap_or_default(), &tables::keys_of(table).end)
    }
}

/// The bytes of a table to which no read of the `sought` keys comes. It reads the blocks in which they lie, and at most the next.
pub fn unread_bytes(table: &Path, sought: &[Bounds]) -> Vec<Range<usize>> {
    let blocks = Outline::of(table).and_then(|mut outline| outline.blocks()).unwrap_or_default();
    let (mut unread, mut continues) = (Vec::<Range<usize>>::new(), false);
    for (index, (last, place)) in blocks.iter().enumerate() {
        let before_previous = index.checked_sub(2).map_or(&[][..], |index| &blocks[index].0);
        let is_unread = !touches(sought, before_previous, last);
        match unread.last_mut() {
            Some(run) if is_unread && continues => run.end = place.end,
            _ if is_unread => unread.push(place.clone()),
            _ => {}
        }
        continues = is_unread;
    }
    unread
}

fn touches(sought: &[Bounds], first: &[u8], last: &[u8]) -> bool {
    sought.iter().any(|keys| first <= &keys.end[..] && &keys.start[..] <= last)
}
