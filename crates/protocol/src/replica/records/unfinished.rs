//! A replica's unfinished records, in the order of their ids.
//!
//! Most replicas have two or three at a time, and are cold when the next comes. So a few lie in the replica itself,
//! and only the many of a hot range, or of one that is stuck, are in a table. Nearly every message looks one up, which
//! in a tree would miss the processor's cache at each level. So a tree keeps only their order.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::ops::RangeBounds;

use smallvec::SmallVec;

use super::Record;
use crate::HashMap;
use crate::format::attempt::ShareId;

const FEW_MAX: usize = 32;
/// A table with room for so many times its records gives memory back.
const SPARSE_FACTOR: usize = 16;

/// One of the two is always empty.
#[derive(Default)]
pub(super) struct Unfinished {
    few: SmallVec<[(ShareId, Box<Record>); 4]>,
    many: Option<Box<Many>>,
}

struct Many {
    records: HashMap<ShareId, Box<Record>>,
    order: BTreeSet<ShareId>,
}

impl Unfinished {
    pub fn len(&self) -> usize {
        self.few.len() + self.many.as_ref().map_or(0, |many| many.order.len())
    }

    #[inline]
    pub fn get(&self, id: ShareId) -> Option<&Record> {
        let found = self.few.iter().find(|(other, _)| *other == id).map(|(_, record)| record);
        found.or_else(|| self.many.as_ref()?.records.get(&id)).map(Box::as_ref)
    }

    #[inline]
    pub fn get_mut(&mut self, id: ShareId) -> Option<&mut Record> {
        let found = self.few.iter_mut().find(|(other, _)| *other == id).map(|(_, record)| record);
        found.or_else(|| self.many.as_mut()?.records.get_mut(&id)).map(Box::as_mut)
    }

    /// The record, which is made if there is none and `make` gives one.
    #[inline]
    pub fn get_or_insert(
        &mut self,
        id: ShareId,
        make: impl FnOnce() -> Option<Box<Record>>,
    ) -> Option<&mut Record> {
        if self.few.len() == FEW_MAX {
            let order = self.few.iter().map(|(id, _)| *id).collect();
            let records = std::mem::take(&mut self.few).into_iter().collect();
            self.many = Some(Box::new(Many { records, order }));
        }
        if let Some(Many { records, order }) = self.many.as_deref_mut() {
            return Some(match records.entry(id) {
                Entry::Occupied(record) => record.into_mut(),
                Entry::Vacant(place) => place.insert(make().inspect(|_| _ = order.insert(id))?),
            });
        }
        let index = self.few.iter().position(|(other, _)| *other >= id).unwrap_or(self.few.len());
        if self.few.get(index).is_none_or(|(other, _)| *other != id) {
            self.few.insert(index, (id, make()?));
        }
        Some(&mut self.few[index].1)
    }

    pub fn remove(&mut self, id: ShareId) -> Option<Box<Record>> {
        let Some(index) = self.few.iter().position(|(other, _)| *other == id) else {
            let Many { records, order } = self.many.as_deref_mut()?;
            let record = records.remove(&id)?;
            order.remove(&id);
            if records.is_empty() {
                self.many = None;
            } else if records.capacity() > SPARSE_FACTOR * records.len().max(FEW_MAX) {
                records.shrink_to(2 * records.len());
            }
            return Some(record);
        };
        let (_, record) = self.few.remove(index);
        if self.few.is_empty() {
            self.few = SmallVec::new();
        }
        Some(record)
    }

    pub fn range(&self, ids: impl RangeBounds<ShareId> + Clone) -> impl Iterator<Item = (ShareId, &Record)> {
        let many = self
            .many
            .as_deref()
            .map(|Many { records, order }| order.range(ids.clone()).map(|id| (*id, records[id].as_ref())));
        self.few
            .iter()
            .filter(move |(id, _)| ids.contains(id))
            .map(|(id, record)| (*id, record.as_ref()))
            .chain(many.into_iter().flatten())
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (ShareId, &mut Record)> {
        let many = self.many.iter_mut().flat_map(|many| &mut many.records);
        let mut many = Vec::from_iter(many.map(|(&id, record)| (id, record.as_mut())));
        many.sort_unstable_by_key(|(id, _)| *id);
        self.few.iter_mut().map(|(id, record)| (*id, record.as_mut())).chain(many)
    }
}
