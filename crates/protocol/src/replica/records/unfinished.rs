//! A replica's unfinished records, in the order of their ids.
//!
//! Most replicas have two or three at a time, and are cold when the next comes. So a few lie in the replica itself,
//! and only the many of a hot range, or of one that is stuck, are in a tree.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeBounds;

use smallvec::SmallVec;

use super::Record;
use crate::format::attempt::ShareId;

const FEW_MAX: usize = 32;

/// One of the two is always empty.
#[derive(Default)]
pub(super) struct Unfinished {
    few: SmallVec<[(ShareId, Box<Record>); 4]>,
    many: BTreeMap<ShareId, Box<Record>>,
}

impl Unfinished {
    pub fn len(&self) -> usize {
        self.few.len() + self.many.len()
    }

    #[inline]
    pub fn get(&self, id: ShareId) -> Option<&Record> {
        let found = self.few.iter().find(|(other, _)| *other == id).map(|(_, record)| record);
        found.or_else(|| self.many.get(&id)).map(Box::as_ref)
    }

    #[inline]
    pub fn get_mut(&mut self, id: ShareId) -> Option<&mut Record> {
        let found = self.few.iter_mut().find(|(other, _)| *other == id).map(|(_, record)| record);
        found.or_else(|| self.many.get_mut(&id)).map(Box::as_mut)
    }

    /// The record, which is made if there is none and `make` gives one.
    #[inline]
    pub fn get_or_insert(
        &mut self,
        id: ShareId,
        make: impl FnOnce() -> Option<Box<Record>>,
    ) -> Option<&mut Record> {
        if self.few.len() == FEW_MAX {
            self.many = std::mem::take(&mut self.few).into_iter().collect();
        }
        if !self.many.is_empty() {
            return Some(match self.many.entry(id) {
                Entry::Occupied(record) => record.into_mut(),
                Entry::Vacant(place) => place.insert(make()?),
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
            return self.many.remove(&id);
        };
        let (_, record) = self.few.remove(index);
        if self.few.is_empty() {
            self.few = SmallVec::new();
        }
        Some(record)
    }

    pub fn range(&self, ids: impl RangeBounds<ShareId> + Clone) -> impl Iterator<Item = (ShareId, &Record)> {
        let many = self.many.range(ids.clone()).map(|(&id, record)| (id, record.as_ref()));
        self.few
            .iter()
            .filter(move |(id, _)| ids.contains(id))
            .map(|(id, record)| (*id, record.as_ref()))
            .chain(many)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (ShareId, &mut Record)> {
        let many = self.many.iter_mut().map(|(&id, record)| (id, record.as_mut()));
        self.few.iter_mut().map(|(id, record)| (*id, record.as_mut())).chain(many)
    }
}
