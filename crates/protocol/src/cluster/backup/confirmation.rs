//! C8: no log vouches alone while there is another.
//!
//! A node cuts its slices and holds them back. It asks one other holder of each range for the count and hash of those writes, and
//! all of them if that was not enough. What is still not borne out is postponed, so that it holds back no other keys or times.
//! Only a *last copy* goes without: a majority has answered, and each other holder lacks those times or stays down.
//! A range that is being recovered has no majority to wait for.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use tessera_map::{Range, majority};
use tessera_model::{Epoch, Instant, NodeId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::context::Context;
use crate::format::backup::{Ending, Evidence, Question, Region, Regions, Stage, Testimony};
use crate::message::Message;
use crate::replica::Replicas;

#[derive(Default)]
pub(super) struct Confirmation {
    round: Option<Round>,
    /// The latest of each node. One that comes after its round serves the next.
    testimonies: BTreeMap<NodeId, Testimony>,
    /// The nodes that owe an answer.
    silent: BTreeSet<NodeId>,
    /// Of the other holders, and of those nodes.
    down_since: BTreeMap<NodeId, Instant>,
    /// What the order that is under way should ship.
    offered: Regions,
    /// What one holder has not borne out, so that all are asked.
    retried: Regions,
    pause: Option<Pause>,
}

struct Round {
    held: Regions,
    nonce: u64,
    since: Instant,
    awaited: BTreeSet<NodeId>,
}

struct Pause {
    postponed: Regions,
    since: Instant,
    /// It is set once all else is shipped.
    until: Option<Instant>,
}

impl Confirmation {
    pub fn postponed(&self) -> Regions {
        self.pause.as_ref().map(|pause| pause.postponed.clone()).unwrap_or_default()
    }

    /// That of the next order. `None` while answers are awaited.
    pub fn next_stage(&mut self, context: &Context) -> Option<Stage> {
        let now = context.now();
        self.note_who_is_down(context);
        let Some(round) = &self.round else {
            self.pause.take_if(|pause| pause.until.is_some_and(|until| until <= now));
            return Some(if context.map.version().has_confirmed_slices() { Stage::Cut } else { Stage::Both });
        };
        if now - round.since < context.timing.request
            && round.awaited.iter().any(|&it| !context.is_absent(it))
        {
            return None;
        }
        self.offered = self.round.take()?.held;
        Some(Stage::Ship(self.take_evidence(context)))
    }

    fn note_who_is_down(&mut self, context: &Context) {
        self.silent.retain(|&node| context.map.is_present(node));
        let holders = context.map.held_by(context.me).flat_map(|range| range.holders());
        let down = holders.chain(self.silent.iter().copied()).filter(|&node| context.is_down(node));
        self.down_since =
            down.map(|node| (node, self.down_since.get(&node).copied().unwrap_or(context.now()))).collect();
    }

    /// The log holds the slices of these regions back.
    pub fn ask(&mut self, context: &mut Context, replicas: &Replicas, archive: Epoch, held: Regions) {
        let (mut questions, mut awaited) = (BTreeMap::<NodeId, Vec<Region>>::new(), BTreeSet::new());
        for (range, region) in by_range(context, &held) {
            let mut others = by_promise(context, replicas, range, |node| self.silent.contains(&node));
            if Regions::from(region.clone()).intersect(&self.retried).is_empty() {
                others.truncate(1);
            }
            for (place, node) in others.into_iter().enumerate() {
                questions.entry(node).or_default().push(region.clone());
                awaited.extend((place == 0 || !self.silent.contains(&node)).then_some(node));
            }
        }
        let (nonce, since) = (context.random.u64(..), context.now());
        for (node, regions) in questions {
            self.silent.insert(node);
            context.send(node, Message::AskDigests(Box::new(Question { archive, nonce, regions })));
        }
        self.round = Some(Round { held, nonce, since, awaited });
    }

    pub fn awaits(&self, node: NodeId) -> bool {
        self.round.is_some() && self.silent.contains(&node)
    }

    /// Returns whether the round has waited for it.
    pub fn hear(&mut self, from: NodeId, testimony: Testimony) -> bool {
        let round = self.round.as_mut().filter(|round| round.nonce == testimony.nonce);
        self.silent.remove(&from);
        self.testimonies.insert(from, testimony);
        round.is_some_and(|round| round.awaited.remove(&from))
    }

    fn take_evidence(&mut self, context: &Context) -> Evidence {
        let (testimonies, mut evidence) = (mem::take(&mut self.testimonies), Evidence::default());
        let tick = context.map.archive().map(|archive| archive.destination.tick).unwrap_or_default();
        let is_given_up = |node: NodeId| {
            let is_long = |&at: &Instant| context.now() - at >= context.timing.shipper_patience(tick);
            !context.map.is_present(node) || self.down_since.get(&node).is_some_and(is_long)
        };
        for (range, region) in by_range(context, &self.offered) {
            let others = Vec::from_iter(range.holders().into_iter().filter(|&node| node != context.me));
            if others.is_empty() {
                evidence.unreplicated.add(&region);
            } else if context.map.is_lost(range)
                || majority(range.replicas(), |node| node == context.me || testimonies.contains_key(&node))
            {
                let mut last = Regions::from(region);
                for node in others.into_iter().filter(|&node| !is_given_up(node)) {
                    let lacked = testimonies.get(&node).into_iter().flat_map(|it| it.lacked.iter().cloned());
                    last = match testimonies.get(&node).filter(|_| context.map.is_lost(range)) {
                        // Its replica will never mark the times that it still owes (D1).
                        Some(it) => last.without(&it.digests.iter().map(|it| it.0.clone()).collect()),
                        None => last.intersect(&lacked.collect()),
                    };
                }
                evidence.last_copies.extend(last.iter());
            }
        }
        evidence.digests = testimonies.into_values().flat_map(|testimony| testimony.digests).collect();
        evidence
    }

    /// For an order that holds nothing back. Returns whether the next should follow at once.
    pub fn on_ended(&mut self, context: &Context, archived: &Regions, end: Ending) -> bool {
        let (left, now) = (mem::take(&mut self.offered).without(archived), context.now());
        if end == Ending::Failed {
            return false;
        }
        let twice = left.intersect(&self.retried);
        if !twice.is_empty() {
            let first = Pause { postponed: Regions::default(), since: now, until: None };
            self.pause.get_or_insert(first).postponed.extend(twice.iter());
        }
        self.retried = self.retried.without(archived);
        self.retried.extend(left.iter());
        let has_more = end == Ending::More || !left.is_empty();
        if let Some(pause) = self.pause.as_mut().filter(|_| !has_more) {
            // To go through all that is postponed takes at most half of the time.
            pause.until.get_or_insert(now + (now - pause.since));
        }
        has_more
    }
}

fn by_range<'a>(context: &'a Context, regions: &Regions) -> Vec<(&'a Range, Region)> {
    let mut parts = Vec::new();
    for Region { span, times } in regions.iter() {
        for range in context.map.ranges_over(&span) {
            parts.push((&**range, Region { span: range.span.intersect(&span), times: times.clone() }));
        }
    }
    parts
}

/// The other holders, the likeliest to answer first. A node prefers the same peers in all its ranges, so few logs are read for it.
fn by_promise(
    context: &Context,
    replicas: &Replicas,
    range: &Range,
    owes_an_answer: impl Fn(NodeId) -> bool,
) -> Vec<NodeId> {
    let mut others = Vec::from_iter(range.holders().into_iter().filter(|&node| node != context.me));
    others.sort_by_key(|&node| {
        let lags =
            replicas.find(range.id).is_some_and(|it| !it.is_followed_within(node, context.timing.cut_lead()));
        let rank = xxh3_64_with_seed(&node.0.to_le_bytes(), context.me.0.into());
        (context.is_absent(node), owes_an_answer(node), lags, range.is_learner(node), rank)
    });
    others
}
