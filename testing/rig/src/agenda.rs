//! What is yet to happen. Events at the same time happen in the order in which they were added.

use std::collections::BTreeMap;

use tessera_model::Instant;

pub struct Agenda<T> {
    events: BTreeMap<(Instant, u64), T>,
    added: u64,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self { events: BTreeMap::new(), added: 0 }
    }

    pub fn add(&mut self, at: Instant, event: T) {
        self.added += 1;
        self.events.insert((at, self.added), event);
    }

    pub fn next_before(&mut self, limit: Instant) -> Option<(Instant, T)> {
        let ((at, _), event) = self.events.first_entry().filter(|next| next.key().0 < limit)?.remove_entry();
        Some((at, event))
    }
}
