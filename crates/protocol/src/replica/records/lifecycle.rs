//! The steps of one record, in order: it is opened, gets its body, is applied, is finished, and is dropped.

use tessera_model::{GenerationId, Timestamp};

use super::{Applied, Contradiction, Record, Records, Siblings, sibling_holders};
use crate::context::journal::Fact;
use crate::context::{Context, Task};
use crate::flow::admission::bulk;
use crate::format::attempt::{Decision, Effect, Ruling, Share, ShareId, ShortEffect};
use crate::format::check::Check;
use crate::format::message::{Message, ToShare};
use crate::replica::floors::{Closed, FloorTracker};

impl Records {
    /// The attempt's record, which is begun if there is none yet and the floors allow one.
    pub(in crate::replica) fn get_or_open(
        &mut self,
        context: &mut Context,
        floors: &FloorTracker,
        id: ShareId,
    ) -> Result<&mut Record, Closed> {
        match floors.closed(id) {
            Some(closed) if self.stance(id).is_none() => Err(closed),
            _ => Ok(self.open(context, id)),
        }
    }

    /// The same, whatever the floors.
    pub(in crate::replica) fn open(&mut self, context: &mut Context, id: ShareId) -> &mut Record {
        let Self { unfinished, finished_in_full, finished, highest, .. } = self;
        let record = unfinished.get_or_insert(id, || {
            if let Some(entry) = finished.remove(id) {
                finished_in_full.insert(id, entry.in_full(&context.journal));
            }
            (!finished_in_full.contains_key(&id)).then(|| begin(context, id, highest))
        });
        record
            .or_else(|| finished_in_full.get_mut(&id).map(Box::as_mut))
            .expect("what is not begun is finished")
    }

    /// As [`Self::get_or_open`], for news that means nothing to an attempt that is finished.
    pub(in crate::replica) fn unfinished_or_open(
        &mut self,
        context: &mut Context,
        floors: &FloorTracker,
        id: ShareId,
    ) -> Option<&mut Record> {
        let Self { unfinished, finished_in_full, finished, highest, .. } = self;
        unfinished.get_or_insert(id, || {
            let is_over = finished.get(id).is_some()
                || finished_in_full.contains_key(&id)
                || floors.closed(id).is_some();
            (!is_over).then(|| begin(context, id, highest))
        })
    }

    /// Gives a record to an attempt that another replica has applied, even if it is gone there.
    /// Returns false if it must not be applied here, as when it already is.
    pub(in crate::replica) fn reopen(
        &mut self,
        context: &mut Context,
        floors: &FloorTracker,
        &Effect { id, at, .. }: &Effect,
    ) -> Result<bool, Contradiction> {
        let stance = self.stance(id).unwrap_or_default();
        if stance.decision.is_some_and(|known| known != Decision::Commit(at)) {
            return Err(Contradiction);
        }
        let unapplied = !floors.reached().covers(id) && !stance.applied;
        if unapplied {
            self.open(context, id);
        }
        if unapplied && id.attempt.coordinator == context.me {
            context.agenda.add(Task::Unevaluated(id));
        }
        Ok(unapplied)
    }

    pub fn hear_of(&mut self, at: Timestamp) {
        self.highest = self.highest.max(at);
    }

    /// Takes in the body of an attempt, whose record must be open. Returns the record, and whether the body is new.
    pub(in crate::replica) fn keep_body(
        &mut self,
        context: &mut Context,
        share: Share,
    ) -> (&mut Record, bool) {
        let record = self
            .unfinished
            .get_mut(share.id)
            .or_else(|| self.finished_in_full.get_mut(&share.id).map(Box::as_mut));
        let record = record.expect("the attempt has a record");
        let is_new = record.share.is_none();
        if is_new {
            if bulk::is_large(&share) {
                self.last_large = Some(share.id);
            }
            record.grow(context, share.weight());
            record.share = Some(share);
            record.weigh(context, None);
            if record.work.is_none() {
                record.detach();
            }
            self.bodies += 1;
        }
        (record, is_new)
    }

    /// Journals a decision that was recollected. It stands in for the accept that a decided attempt no longer
    /// gets, and for having applied it (R13).
    pub fn keep_decision(&mut self, context: &mut Context, id: ShareId, ruling: Option<Ruling>) {
        if let Some(record) = self.get_mut(id)
            && let Some(decision) = record.decision.filter(|_| record.applied.is_none())
        {
            record.learn_ruling(context, id, ruling);
            record.note_journaled(context.write(Fact::Decided(id, decision, record.ruling())));
        }
    }

    /// Notes that the writes of an effect are in the rows, or on their way there. It must have left its queues.
    pub fn mark_applied(&mut self, context: &mut Context, effect: Effect) {
        let Effect { id, at, .. } = effect;
        self[id].note_applied(context, Applied::Learned(Box::new(effect)));
        self.on_applied(context, id, at);
    }

    /// The same for an effect that is replayed beside its body, whose values it does not repeat.
    pub(in crate::replica) fn mark_evaluated(
        &mut self,
        context: &mut Context,
        id: ShareId,
        effect: ShortEffect,
    ) {
        let at = effect.at;
        let record = &mut self[id];
        record.check = record
            .share()
            .map(|share| Check::of_effect(share, &effect).fit(&context.map, share))
            .unwrap_or_default();
        record.note_applied(context, Applied::Evaluated(effect, None));
        self.on_applied(context, id, at);
    }

    /// Call it when a record has been applied, and has left its queues. It may then be finished.
    pub fn on_applied(&mut self, context: &mut Context, id: ShareId, at: Timestamp) {
        self.applied_count += self[id].share().map_or(1, |share| share.body.rider_count() as u64);
        self.hear_of(at);
        self.finish_if_secure(context, id);
    }

    pub(in crate::replica) fn hear_of_sibling(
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

    /// As [`Siblings::note_secure`]. Usually that is the last thing that the attempt waits for, and need not be noted.
    pub(in crate::replica) fn on_secure(&mut self, context: &mut Context, id: ShareId, hub: GenerationId) {
        if hub == id.generation && self.unfinished.get(id).is_some_and(|record| record.applied.is_some()) {
            self.finish_secure(context, id);
        } else {
            self.hear_of_sibling(context, id, |siblings| siblings.note_secure(hub));
        }
    }

    /// R12: until then another range may need the decision and the ruling, so no floor may cover it.
    pub fn finish_if_secure(&mut self, context: &mut Context, id: ShareId) {
        let Some(record) = self.unfinished.get(id) else { return };
        // A hub looks whenever one of its ranges reports, and they do so from the first to the last.
        if let (Some(_), Some(route), Some(work)) = (&record.applied, record.route(), &record.work)
            && work.siblings.insecure(context, id, route).next_back().is_none()
        {
            self.finish_secure(context, id);
        }
    }

    fn finish_secure(&mut self, context: &mut Context, id: ShareId) {
        let record = self.unfinished.remove(id).expect("only what is unfinished is found secure");
        if let Some(route) = record.route().filter(|route| route.hub() == Some(id.generation)) {
            for (node, sibling) in sibling_holders(context, id, route) {
                context.send(node, Message::Share(sibling, ToShare::Secure(id.generation)));
            }
        }
        if self.finished.add(id, &record, &context.journal) {
            record.recycle(context);
        } else {
            self.keep_finished(id, record);
        }
    }

    /// It must have left its queues.
    pub fn finish(&mut self, id: ShareId) {
        self.unfinished.remove(id).into_iter().for_each(|record| self.keep_finished(id, record));
    }

    fn keep_finished(&mut self, id: ShareId, mut record: Box<Record>) {
        record.work = None;
        self.finished_computed_bytes += record.computed_bytes as usize;
        record.detach();
        self.finished_in_full.insert(id, record);
    }

    /// Whether enough computed writes have been finished, since it last said so, to be worth a floor of their own.
    /// That may list every unfinished attempt.
    pub fn take_bulky_finished(&mut self) -> bool {
        let is_worth_it = self.finished_computed_bytes > self.unfinished.len() * size_of::<Record>();
        if is_worth_it {
            self.finished_computed_bytes = 0;
        }
        is_worth_it
    }

    /// Drops the finished records that pass the test, which is told whether each is applied. Returns the highest
    /// timestamp that was witnessed for any of them.
    pub fn drop_where(&mut self, context: &mut Context, test: impl Fn(ShareId, bool) -> bool) -> Timestamp {
        let mut witnessed = Timestamp::default();
        for (_, record) in self.finished_in_full.extract_if(|id, record| test(*id, record.applied.is_some()))
        {
            witnessed = witnessed.max(record.votes.witnessed());
            self.bodies -= usize::from(record.share.is_some());
            context.memory.refund(record.bytes as usize);
            context.memory.computed_bytes -= record.computed_bytes as usize;
            // A replay makes and drops a block's records in one turn, so they are warm, and the next block needs as many.
            if record.share.is_some() { context.memory.drop_later(record) } else { record.recycle(context) }
        }
        if self.finished_in_full.capacity() > 8 * self.finished_in_full.len().max(16) {
            self.finished_in_full.shrink_to(2 * self.finished_in_full.len());
        }
        self.finished.remove_where(
            |entry| test(entry.id, true),
            |entry| {
                witnessed = witnessed.max(entry.votes().witnessed());
                self.bodies -= 1;
                context.memory.refund(entry.bytes as usize);
            },
        );
        witnessed
    }
}

fn begin(context: &mut Context, id: ShareId, highest: &mut Timestamp) -> Box<Record> {
    *highest = id.attempt.time.max(*highest);
    Record::begin(context)
}
