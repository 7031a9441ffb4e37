//! C5: who ships what.
//!
//! Any two replicas make the same slice, so a repeat does no harm, and a range has no owner. Each holder ships whatever its log
//! has that it does not know to be archived, and tells the others. It leaves the latest times to a holder that ranks before it,
//! but only for as long as it hears that one ship them. Nothing here is journaled.

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_map::Range;
use tessera_model::{Epoch, Instant, NodeId, RangeId, Timestamp};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::confirmation::Confirmation;
use super::{cluster_time, held};
use crate::context::{Context, Urgency};
use crate::format::backup::{Duty, Ending, Order, Question, Region, Regions, Shipped, Testimony};
use crate::message::Message;
use crate::replica::Replicas;

/// An order reads as much as this many chunks of a copy. While the archive fails it reads one, which is then all that a try costs.
pub(super) const ORDER_CHUNKS: u64 = 64;

#[derive(Default)]
pub(crate) struct Shipping {
    /// Of the node's ranges, and whatever else it has shipped since its last order.
    archived: Regions,
    /// To whom it has last left each range, when, and how much that one still had to ship. It is the node itself while it waits to
    /// be told what is archived.
    shippers: BTreeMap<RangeId, (NodeId, Instant, Duration)>,
    confirmation: Confirmation,
    has_order: bool,
    failed_at: Option<Instant>,
}

impl Shipping {
    /// The archive is no longer the same.
    pub(super) fn forget(&mut self) {
        *self = Self { has_order: self.has_order, ..Self::default() };
    }

    pub(super) fn archived(&self) -> &Regions {
        &self.archived
    }

    pub(super) fn give_order(&mut self, context: &mut Context, replicas: &Replicas) {
        let Some(setting) = context.map.archive() else { return };
        let (archive, tick, now) = (setting.since, setting.destination.tick, context.now());
        if self.has_order || self.failed_at.is_some_and(|at| now - at < tick.max(context.timing.fence)) {
            return;
        }
        if context.journal.is_voiding_the_log() {
            return;
        }
        let Some(stage) = self.confirmation.next_stage(context) else { return };
        let (ranges, mut left_to_others) = (held(context), self.confirmation.postponed());
        self.shippers.retain(|&range, _| replicas.find(range).is_some());
        for range in &ranges {
            let latest = self.archived.latest(&range.span);
            if latest.is_none() {
                self.shippers.entry(range.id).or_insert((context.me, now, Duration::ZERO));
            }
            if replicas.get(range.id).doubts_its_log() {
                left_to_others.add(&Region { span: range.span.clone(), times: Timestamp(0)..Timestamp::MAX });
            } else if !self.ships(context, replicas, range) {
                let times = latest.unwrap_or_default().end..Timestamp::MAX;
                left_to_others.add(&Region { span: range.span.clone(), times });
            }
        }
        let ours = ranges.iter().flat_map(|range| self.archived.within(&range.span)).collect();
        let archived = std::mem::replace(&mut self.archived, ours);
        let bytes =
            context.limits.chunk_bytes as u64 * if self.failed_at.is_some() { 1 } else { ORDER_CHUNKS };
        context.output.shipping = Some(Order { archive, tick, archived, left_to_others, bytes, stage });
        self.has_order = true;
    }

    fn ships(&self, context: &Context, replicas: &Replicas, range: &Range) -> bool {
        let both = self.shippers.get(&range.id).zip(context.map.archive());
        both.is_none_or(|(&(node, heard_at, backlog), archive)| {
            let patience = context.timing.shipper_patience(archive.destination.tick);
            let is_unfit =
                || context.is_down(node) || !replicas.get(range.id).is_followed_within(node, patience);
            let silence = (context.now() - heard_at).saturating_sub(context.timing.backlog_patience(backlog));
            silence >= patience || node != context.me && is_unfit()
        })
    }

    pub fn on_shipped(&mut self, context: &mut Context, replicas: &Replicas, shipped: Shipped, serves: bool) {
        let (Shipped { archive, regions, end }, map) = (shipped, context.map.clone());
        self.has_order = false;
        if !is_current(context, archive) {
            return;
        } else if end == Ending::Held {
            self.confirmation.ask(context, replicas, archive, regions.into_iter().collect());
            return self.go_on(context, replicas, serves);
        }
        self.archived.extend(regions.iter().cloned());
        let has_more = self.confirmation.on_ended(context, &self.archived, end);
        if end == Ending::Failed || !regions.is_empty() {
            self.failed_at = (end == Ending::Failed).then(|| context.now());
        }
        let ranges = regions.iter().flat_map(|region| map.ranges_over(&region.span));
        let mut news = BTreeMap::<NodeId, Vec<Region>>::new();
        for range in BTreeMap::from_iter(ranges.map(|range| (range.id, range))).values() {
            for node in range.holders().into_iter().filter(|&node| node != context.me) {
                news.entry(node).or_default().extend(self.archived.within(&range.span));
            }
        }
        for (node, regions) in news {
            context.send_with(Urgency::Soon, node, Message::Archived(archive, regions));
        }
        if has_more {
            self.go_on(context, replicas, serves);
        }
    }

    pub fn on_testimony(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        from: NodeId,
        testimony: Testimony,
        serves: bool,
    ) {
        if is_current(context, testimony.archive) && self.confirmation.hear(from, testimony) {
            self.go_on(context, replicas, serves);
        }
    }

    fn go_on(&mut self, context: &mut Context, replicas: &Replicas, serves: bool) {
        if serves {
            self.give_order(context, replicas);
        }
    }

    /// A node that has restarted asks about times that others have long shipped.
    pub fn tell_archived(&self, context: &mut Context, asker: NodeId, question: &Question) {
        let known = Regions::from_iter(question.regions.iter().cloned()).intersect(&self.archived);
        if is_current(context, question.archive) && !known.is_empty() {
            context.send(asker, Message::Archived(question.archive, known.iter().collect()));
        }
    }

    pub fn on_told(
        &mut self,
        context: &Context,
        replicas: &Replicas,
        from: NodeId,
        archive: Epoch,
        regions: &[Region],
    ) {
        if !is_current(context, archive) {
            return;
        }
        self.archived.extend(regions.iter().cloned());
        // It may only be answering a question, and be unable to ship.
        if self.confirmation.awaits(from) {
            return;
        }
        for Region { span, times } in regions {
            for range in context.map.ranges_over(span).filter(|range| range.holders().contains(&from)) {
                let rank = |node: NodeId| xxh3_64_with_seed(&node.0.to_le_bytes(), range.id.0);
                let is_latest = self.archived.latest(span).is_some_and(|latest| latest.end == times.end);
                if is_latest && rank(from) < rank(context.me) {
                    let resolved = replicas.find(range.id).and_then(|replica| replica.resolved(context));
                    let backlog =
                        Duration::from_nanos(resolved.unwrap_or_default().0.saturating_sub(times.end.0));
                    self.shippers.insert(range.id, (from, context.now(), backlog));
                }
            }
        }
    }

    pub fn report(&self, context: &Context, replicas: &Replicas) -> Vec<Duty> {
        let duty = |range: std::sync::Arc<Range>| Duty {
            range: range.id,
            span: range.span.clone(),
            ships: self.ships(context, replicas, &range),
            resolved: replicas.get(range.id).resolved(context).unwrap_or_default(),
            archived: self.archived.latest(&range.span),
            now: cluster_time(context),
        };
        context.map.archive().map_or(vec![], |_| held(context).into_iter().map(duty).collect())
    }
}

fn is_current(context: &Context, archive: Epoch) -> bool {
    context.map.archive().is_some_and(|set| set.since == archive)
}
