//! The attempts that a replica remembers, from the moment it hears of one until it is forgotten.
//!
//! This part alone knows how records are stored and found, and what they count for against the node's memory.

mod record;
mod sample;
mod siblings;

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut, RangeBounds};
use std::sync::Arc;

use tessera_map::Range;
use tessera_model::{GenerationId, NodeId, Position, Timestamp};

pub(super) use self::record::{Record, Work};
pub(super) use self::siblings::{Siblings, sibling_holders};
use super::floors::{Closed, FloorTracker};
use crate::HashMap;
use crate::attempt::{Decision, Effect, Ruling, Share, ShareId};
use crate::context::{Context, Task};
use crate::journal::Fact;
use crate::message::{Message, ToShare};
use crate::report::Event;

#[derive(Default)]
pub(crate) struct Records {
    table: HashMap<ShareId, Box<Record>>,
    /// How many of them have their bodies.
    bodies: usize,
    /// Those that still have work attached.
    unfinished: BTreeSet<ShareId>,
    /// The highest timestamp heard of, whether or not it was witnessed here.
    highest: Timestamp,
    applied_count: u64,
}

/// Another replica has a different decision for the attempt, so the range must halt.
#[derive(Clone, Copy)]
pub(super) struct Contradiction;

/// Looking.
impl Records {
    pub fn len(&self) -> usize {
        self.table.len()
    }

    pub fn is_empty(&self) -> bool {
        self.table.is_empty()
    }

    pub fn bodies(&self) -> usize {
        self.bodies
    }

    pub fn applied_count(&self) -> u64 {
        self.applied_count
    }

    pub fn highest(&self) -> Timestamp {
        self.highest
    }

    pub(super) fn get(&self, id: ShareId) -> Option<&Record> {
        self.table.get(&id).map(Box::as_ref)
    }

    pub(super) fn get_mut(&mut self, id: ShareId) -> Option<&mut Record> {
        self.table.get_mut(&id).map(Box::as_mut)
    }

    pub(super) fn work_mut(&mut self, id: ShareId) -> Option<&mut Work> {
        self.get_mut(id)?.work_mut()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (ShareId, &Record)> {
        self.table.iter().map(|(&id, record)| (id, record.as_ref()))
    }

    /// In the order of their ids.
    pub fn unfinished(&self) -> impl ExactSizeIterator<Item = ShareId> {
        self.unfinished.iter().copied()
    }

    pub fn unfinished_in(&self, ids: impl RangeBounds<ShareId>) -> impl Iterator<Item = ShareId> {
        self.unfinished.range(ids).copied()
    }

    pub fn has_unfinished(&self) -> bool {
        !self.unfinished.is_empty()
    }

    /// Whether any attempt of the generation began in this time.
    pub fn has_any(&self, generation: GenerationId, times: std::ops::Range<Timestamp>) -> bool {
        self.table.keys().any(|id| id.generation == generation && times.contains(&id.attempt.time))
    }

    /// The remembered effects in the order of their timestamps, up to the last that is wanted.
    ///
    /// Floors go by id, and execution by timestamp, so those that are wanted may depend on others.
    pub fn effects_in_order(&self, wanted: impl Fn(ShareId) -> bool) -> Vec<Effect> {
        let mut run: Vec<_> = self.table.values().filter_map(|record| record.applied()).collect();
        run.sort_unstable_by_key(|effect| (effect.at, effect.id.attempt));
        run.truncate(run.iter().rposition(|effect| wanted(effect.id)).map_or(0, |last| last + 1));
        run.into_iter().cloned().collect()
    }

    /// The times of the request ids that are claimed by attempts which may yet be evaluated here.
    pub fn claims(&self) -> impl Iterator<Item = Timestamp> {
        let unapplied = self.unfinished().map(|id| &self[id]).filter(|record| record.applied.is_none());
        unapplied.filter_map(|record| record.share.as_ref()?.claim_time())
    }
}

/// A record's life, in order.
impl Records {
    /// The attempt's record, which is begun if there is none yet and the floors allow one.
    pub(super) fn get_or_open(
        &mut self,
        context: &mut Context,
        floors: &FloorTracker,
        id: ShareId,
    ) -> Result<&mut Record, Closed> {
        match floors.closed(id) {
            Some(closed) => self.get_mut(id).ok_or(closed),
            None => Ok(self.open(context, id)),
        }
    }

    /// The same, whatever the floors.
    pub(super) fn open(&mut self, context: &mut Context, id: ShareId) -> &mut Record {
        self.table.entry(id).or_insert_with(|| {
            self.unfinished.insert(id);
            self.highest = self.highest.max(id.attempt.time);
            Record::begin(context)
        })
    }

    /// Gives a record to an attempt that another replica has applied, even if it is gone there.
    /// Returns false if it must not be applied here, as when it already is.
    pub(super) fn reopen(
        &mut self,
        context: &mut Context,
        floors: &FloorTracker,
        &Effect { id, at, .. }: &Effect,
    ) -> Result<bool, Contradiction> {
        let decision = self.get(id).and_then(|record| record.decision);
        if decision.is_some_and(|known| known != Decision::Commit(at)) {
            return Err(Contradiction);
        }
        let unapplied = !floors.reached().covers(id) && self.open(context, id).applied.is_none();
        if unapplied && id.attempt.coordinator == context.me {
            context.agenda.add(Task::Unevaluated(id));
        }
        Ok(unapplied)
    }

    pub fn hear_of(&mut self, at: Timestamp) {
        self.highest = self.highest.max(at);
    }

    /// Takes in the body of an attempt that has a record. Returns whether it is new.
    pub fn keep_body(&mut self, context: &mut Context, share: Arc<Share>) -> bool {
        let record = &mut self[share.id];
        let new = record.share.is_none();
        if new {
            record.grow(context, share.weight());
            record.share = Some(share);
            self.bodies += 1;
        }
        new
    }

    /// Journals a decision that was recollected. It stands in for the accept that a decided attempt no longer
    /// gets, and for having applied it (R13).
    pub fn keep_decision(&mut self, context: &mut Context, id: ShareId, ruling: Option<Ruling>) {
        if let Some(record) = self.get_mut(id)
            && let Some(decision) = record.decision.filter(|_| record.applied.is_none())
        {
            record.learn_ruling(ruling);
            record.note_journaled(context.write(Fact::Decided(id, decision, record.ruling())));
        }
    }

    /// Notes that the attempt's writes are in the rows, or on their way there. It must have left its queues.
    pub fn mark_applied(&mut self, context: &mut Context, effect: Effect) {
        let Effect { id, at, .. } = effect;
        self.applied_count += 1;
        self.hear_of(at);
        let record = &mut self[id];
        record.decision = Some(Decision::Commit(at));
        record.grow(context, effect.weight());
        record.applied = Some(effect);
        self.finish_if_secure(context, id);
    }

    pub(super) fn hear_of_sibling(
        &mut self,
        context: &mut Context,
        id: ShareId,
        news: impl FnOnce(&mut Siblings),
    ) {
        if let Some(work) = self.work_mut(id) {
            news(&mut work.siblings);
            self.finish_if_secure(context, id);
        }
    }

    /// R12: until then another range may need the decision and the ruling, so no floor may cover it.
    pub fn finish_if_secure(&mut self, context: &mut Context, id: ShareId) {
        if let Some(Record { applied: Some(applied), work: Some(work), .. }) = self.get(id)
            && work.siblings.insecure(context, id, &applied.route).next().is_none()
        {
            if applied.route.hub() == Some(id.generation) {
                for (node, sibling) in sibling_holders(context, id, &applied.route) {
                    context.send(node, Message::Share(sibling, ToShare::Secure(id.generation)));
                }
            }
            self.finish(id);
        }
    }

    /// It must have left its queues.
    pub fn finish(&mut self, id: ShareId) {
        self.unfinished.remove(&id);
        self[id].work = None;
    }

    /// Drops finished records. Returns the highest timestamp that was witnessed for any of them.
    pub(super) fn drop_where(
        &mut self,
        context: &mut Context,
        test: impl Fn(ShareId, &Record) -> bool,
    ) -> Timestamp {
        let mut witnessed = Timestamp::default();
        for (_, record) in self.table.extract_if(|id, record| test(*id, record)) {
            witnessed = witnessed.max(record.votes.witnessed());
            self.bodies -= usize::from(record.share.is_some());
            context.memory.refund(record.bytes);
            context.memory.drop_later(record);
        }
        if self.table.capacity() > 8 * self.table.len().max(16) {
            self.table.shrink_to(2 * self.table.len());
        }
        witnessed
    }
}

/// All records at once.
impl Records {
    pub(super) fn for_each_work(&mut self, mut change: impl FnMut(ShareId, &mut Work)) {
        for &id in &self.unfinished {
            let record = self.table.get_mut(&id).expect("an unfinished attempt has a record");
            record.work_mut().into_iter().for_each(|work| change(id, work));
        }
    }

    /// Takes back the node's word that it has witnessed or applied anything. It will be asked again.
    pub fn discount(&mut self, node: NodeId) {
        self.for_each_work(|_, work| {
            work.witnesses.discount(node);
            work.siblings.discount(node);
        });
    }

    /// Journals again the records that a trim to this position would damage. Returns the highest timestamp
    /// that was witnessed for any of them.
    pub fn rewrite(&mut self, context: &mut Context, position: Position) -> Timestamp {
        let mut witnessed = Timestamp::default();
        for (&id, record) in &mut self.table {
            if record.journaled.take_if(|first| *first <= position).is_some() {
                context.count(Event::RecordRewritten);
                witnessed = witnessed.max(record.votes.witnessed());
                record.journaled = record.facts(id).map(|fact| context.write(fact)).last();
            }
        }
        witnessed
    }

    /// Takes over the records of the generations that are open in the range.
    pub fn inherit(&mut self, former: &mut Records, range: &Range) {
        let is_open = |id: &ShareId| range.generation(id.generation).is_some();
        self.highest = self.highest.max(former.highest);
        self.applied_count = self.applied_count.max(former.applied_count);
        self.table.extend(former.table.extract_if(|id, _| is_open(id)));
        self.unfinished.extend(former.unfinished.extract_if(.., is_open));
        self.bodies = self.table.values().filter(|record| record.share.is_some()).count();
    }

    /// For a replica that ends.
    pub fn close(self, context: &mut Context) {
        for record in self.table.into_values() {
            context.memory.refund(record.bytes);
            context.memory.drop_later(record);
        }
    }
}

impl Index<ShareId> for Records {
    type Output = Record;
    fn index(&self, id: ShareId) -> &Record {
        self.get(id).expect("the attempt has a record")
    }
}

impl IndexMut<ShareId> for Records {
    fn index_mut(&mut self, id: ShareId) -> &mut Record {
        self.get_mut(id).expect("the attempt has a record")
    }
}
