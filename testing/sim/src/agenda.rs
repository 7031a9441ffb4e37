//! What is to happen, in order of time, and otherwise in the order in which it was added.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

/// The happenings themselves stay put, so that the heap moves little.
pub struct Agenda<T> {
    order: BinaryHeap<Reverse<(Duration, u64, usize)>>,
    slots: Vec<Option<T>>,
    free: Vec<usize>,
    added: u64,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self { order: BinaryHeap::new(), slots: vec![], free: vec![], added: 0 }
    }

    pub fn add(&mut self, time: Duration, happening: T) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(happening);
        self.added += 1;
        self.order.push(Reverse((time, self.added, slot)));
    }

    pub fn due(&self) -> Duration {
        self.order.peek().map_or(Duration::MAX, |&Reverse((time, ..))| time)
    }

    pub fn peek(&self) -> Option<&T> {
        let &Reverse((.., slot)) = self.order.peek()?;
        self.slots[slot].as_ref()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.slots.iter().flatten()
    }

    /// The others leave a blank at their time.
    pub fn retain(&mut self, keep: impl Fn(&T) -> bool) {
        self.slots.iter_mut().for_each(|slot| _ = slot.take_if(|happening| !keep(happening)));
    }

    pub fn take(&mut self) -> Option<T> {
        let Reverse((.., slot)) = self.order.pop()?;
        self.free.push(slot);
        self.slots[slot].take()
    }
}
