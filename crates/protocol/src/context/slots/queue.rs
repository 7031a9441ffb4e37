//! Who goes first: for each cell, a queue of the attempts that have yet to be applied.
//!
//! A committed attempt stands at its timestamp. An undecided one stands at its id, the earliest
//! place it can end up in, and so holds up whatever it might precede. Nothing waits for anything
//! behind it, so there are no cycles. The tallies at the front do not wait for each other while they are [calm](super::calm).

use std::ops::Range;

use smallvec::SmallVec;
use tessera_model::{GenerationId, Timestamp, Version};

use super::Runnable;
use super::calm::Calm;
use super::served::Served;
use crate::format::attempt::ShareId;
use crate::format::body::Tally;

#[derive(Default)]
pub(crate) struct Queue {
    waiters: SmallVec<[Waiter; 1]>,
    writers: usize,
    /// Of the first waiters, which were calm when the queue was last settled. Most queues never need it.
    calm: Option<Box<Calm>>,
    pub served: Served,
}

#[derive(Clone, Copy)]
pub(crate) struct Waiter {
    pub place: Version,
    pub generation: GenerationId,
    pub writes: bool,
    /// Its attempt may take long although this range is well.
    pub may_be_slow: bool,
    /// `None` if its use of the cell is exact.
    pub tally: Option<Tally>,
}

impl Waiter {
    pub fn id(&self) -> ShareId {
        ShareId { generation: self.generation, attempt: self.place.attempt }
    }
}

impl Queue {
    pub fn len(&self) -> usize {
        self.waiters.len()
    }

    pub fn writers(&self) -> usize {
        self.writers
    }

    pub fn iter(&self) -> impl Iterator<Item = &Waiter> {
        self.waiters.iter()
    }

    pub fn first(&self) -> Option<&Waiter> {
        self.waiters.first()
    }

    /// Where the last waiter stands, if any two conflict.
    pub fn last_rival(&self) -> Option<Version> {
        self.waiters.last().filter(|_| self.len() > 1 && self.writers > 0).map(|last| last.place)
    }

    /// The first, and those that may be calm with it.
    pub fn firsts(&self) -> impl Iterator<Item = &Waiter> {
        self.waiters.iter().take(self.calm.as_ref().map_or(1, |calm| calm.count.max(1)))
    }

    fn index(&self, place: Version) -> usize {
        self.waiters.partition_point(|waiter| waiter.place < place)
    }

    /// The first waiter ahead of `place` that conflicts with a read, or with a write.
    pub fn ahead(&self, place: Version, writes: bool) -> Option<ShareId> {
        let mut ahead = self.waiters.iter().take_while(|waiter| waiter.place < place);
        ahead.find(|waiter| writes || waiter.writes).map(Waiter::id)
    }

    /// The waiters that nothing in this queue holds up: one writer, or a run of readers.
    pub fn front(&self) -> impl Iterator<Item = ShareId> {
        let count = self.waiters.iter().take_while(|waiter| !waiter.writes).count().max(1);
        self.waiters.iter().take(count).map(Waiter::id)
    }

    #[inline(always)]
    pub(super) fn insert(&mut self, waiter: Waiter) {
        match self.waiters.last() {
            Some(last) if last.place >= waiter.place => {
                let index = self.index(waiter.place);
                if let Some(calm) = self.calm.as_deref_mut().filter(|calm| index < calm.count) {
                    *calm = waiter.tally.map_or(Calm::NONE, |tally| calm.with(tally));
                }
                self.waiters.insert(index, waiter)
            }
            _ => self.waiters.push(waiter),
        }
        self.writers += usize::from(waiter.writes);
    }

    /// Takes a waiter out, and adds those whom it held up to `freed`.
    #[inline(always)]
    pub(super) fn remove(&mut self, place: Version, freed: &mut Runnable) {
        if self.waiters.len() == 1 {
            self.writers = 0;
            self.calm.iter_mut().for_each(|calm| **calm = Calm::NONE);
            return self.waiters.clear();
        }
        self.remove_among_others(place, freed);
    }

    fn remove_among_others(&mut self, place: Version, freed: &mut Runnable) {
        let index = self.index(place);
        let left = self.waiters.remove(index);
        self.writers -= usize::from(left.writes);
        if let Some(calm) = self.calm.as_deref_mut().filter(|calm| index < calm.count) {
            *calm = calm.without(left.tally.expect("only tallies are calm"));
        }
        match self.waiters.first() {
            Some(_) if left.writes && self.ahead(place, false).is_none() => freed.extend(self.front()),
            Some(first) if index == 0 && first.writes => freed.push(first.id()),
            _ => {}
        }
    }

    /// Whether a read, or a write, would conflict with a waiter of these times that may be slow, or is from before `stuck`.
    pub fn may_hold_up(&self, writes: bool, times: Range<Timestamp>, stuck: Timestamp) -> bool {
        let old = self.waiters.iter().take_while(|waiter| waiter.place.at < times.end);
        old.skip_while(|waiter| waiter.place.at < times.start)
            .any(|waiter| (writes || waiter.writes) && (waiter.may_be_slow || waiter.place.at < stuck))
    }

    pub fn first_writer_up_to(&self, at: Timestamp) -> Option<ShareId> {
        self.ahead(Version { at: at.next(), ..Version::default() }, false)
    }
}

/// Tallies. Each `value` is the integer that the cell holds now, if it has a row.
impl Queue {
    /// Whether any waiter could pass another, if the value allowed.
    #[inline]
    pub fn may_be_calm(&self) -> bool {
        matches!(self.waiters[..], [Waiter { tally: Some(_), .. }, Waiter { tally: Some(_), .. }, ..])
    }

    /// Finds out how far it is calm, and adds those who have become so to `freed`. Call it when a waiter has come or
    /// left, or the value has changed. Leaving that out can only keep a tally waiting.
    pub fn settle(&mut self, value: Option<i64>, freed: &mut Runnable) {
        let Self { waiters, calm, .. } = self;
        let extend = |mut calm: Calm| {
            let next = |calm: Calm| Some(calm.with(waiters.get(calm.count)?.tally?));
            while let Some(longer) = next(calm).filter(|longer| longer.holds(value)) {
                calm = longer;
            }
            (calm, calm.holds(value) && (!calm.is_loose || next(calm).is_none()))
        };
        let calm = &mut **calm.get_or_insert_with(|| Box::new(Calm::NONE));
        let before = calm.count;
        *calm = match extend(*calm) {
            (longest, true) => longest,
            _ => extend(Calm::NONE).0,
        };
        freed.extend(waiters[before.min(calm.count)..calm.count].iter().rev().map(Waiter::id));
    }

    fn calm(&self, value: Option<i64>) -> Option<&Calm> {
        self.calm.as_deref().filter(|calm| calm.holds(value))
    }

    /// Q2, for the waiters up to and with this place.
    pub fn is_calm(&self, value: Option<i64>, place: Version) -> bool {
        self.calm(value)
            .is_some_and(|calm| self.waiters.get(calm.count).is_none_or(|next| next.place > place))
    }

    /// That of the waiter at this place.
    pub fn tally_at(&self, place: Version) -> Option<Tally> {
        self.waiters.get(self.index(place))?.tally
    }

    /// Whether the waiter at this place could pass the first, once those between them that are not calm have left.
    pub fn could_pass(&self, value: Option<i64>, place: Version) -> bool {
        let front = self.calm_front(value);
        let own = self.tally_at(place);
        self.is_calm(value, place) || front.zip(own).is_some_and(|(front, own)| front.with(own).holds(value))
    }

    /// Whether a tally that joined it now could pass all its waiters.
    pub fn would_pass(&self, value: Option<i64>, tally: Tally) -> bool {
        self.calm_front(value)
            .is_some_and(|front| front.count == self.len() && front.with(tally).holds(value))
    }

    fn calm_front(&self, value: Option<i64>) -> Option<Calm> {
        let front = self.calm(value).copied().filter(|calm| calm.count > 0);
        front.or_else(|| Some(Calm::NONE.with(self.first()?.tally?)))
    }

    /// The waiters ahead of the place that do not write the cell.
    pub fn readers_ahead(&self, place: Version) -> impl Iterator<Item = ShareId> {
        let ahead = self.waiters.iter().take_while(move |waiter| waiter.place < place);
        ahead.filter(|waiter| !waiter.writes).take(self.len() - self.writers).map(Waiter::id)
    }

    /// Whether a tally waits to add to the cell.
    pub fn has_adds(&self) -> bool {
        self.waiters.iter().any(|waiter| waiter.writes && waiter.tally.is_some())
    }
}
