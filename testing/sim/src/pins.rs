//! A store's pins. A clear or a copy takes the span's rows from them at once, as a real one may.

use std::collections::BTreeMap;

use tessera_model::{Cell, Key, Row, Span};
use tessera_protocol::disk::Completion;
use tessera_protocol::snapshot::{PageMaker, PageRow, PinId, PinRead};

use crate::store::Rows;

#[derive(Clone, Default)]
pub struct Pins(BTreeMap<PinId, BTreeMap<Key, Row>>);

impl Pins {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn add(&mut self, id: PinId, rows: &Rows) {
        let values = rows.iter().filter(|(cell, _)| matches!(cell, Cell::Value(_)));
        self.0.insert(id, values.map(|(cell, row)| (cell.key().clone(), row.clone())).collect());
    }

    pub fn remove(&mut self, id: PinId) {
        self.0.remove(&id);
    }

    pub fn spoil(&mut self, span: &Span) {
        self.0.values_mut().for_each(|rows| rows.retain(|key, _| !span.contains(key)));
    }

    pub fn read(&self, read: &PinRead) -> Completion {
        let (pinned, mut maker) = (self.0.get(&read.pin), PageMaker::new(read));
        let mut rows = pinned.into_iter().flat_map(|rows| rows.range(read.selection.span.keys()));
        while read.selection.first_of(&mut rows).is_some_and(|(key, row)| maker.offer(PageRow::new(key, row)))
        {
        }
        let (page, work_bytes) = maker.finish();
        Completion::PinRead { id: read.id, page: pinned.map(|_| page), work_bytes }
    }
}
