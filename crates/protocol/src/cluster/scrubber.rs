//! Comparing all of a node's rows with their other replicas once in each period, and its hottest keys often (W3).
//!
//! Each node answers for its own replicas, so nobody leads and nobody has to take over. It journals the [`dates`] at which
//! its keys were last found sound, and has the comparer read the oldest, a page at a time. A page counts for every voter that
//! agreed on it, so the voters share the work, and one that was away makes up for what it missed. A learner takes over
//! the dates of its peers.
//!
//! Keys are due after half the period. The older they get the faster they are read, so no sizes need be known.

mod dates;
mod hot;
mod manners;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessera_map::{Map, Range};
use tessera_model::{Epoch, Instant, Key, NodeId, RequestId, Span, Timestamp};

pub(crate) use self::dates::Dated;
use self::dates::Dates;
use self::manners::Manners;
use crate::cluster::backup::Bases;
use crate::cluster::comparer::{Asker, Comparer, Manner};
use crate::context::journal::Fact;
use crate::context::report::{Chore, ComparisonReport, Event};
use crate::context::{Context, Timer};
use crate::format::attempt::ShareId;
use crate::format::comparison::within;
use crate::format::disk::ReadId;
use crate::format::dispute::{Dispute, State};
use crate::format::envelope::ScanQueue;
use crate::format::message::{Message, ToRange};
use crate::replica::Replicas;
use crate::{Comparison, Finding};

const PLANNED_MAX: usize = 256;
/// What a compared row is charged as.
const ROW_BYTES: usize = 200;

#[derive(Default)]
pub(crate) struct Scrubber {
    dates: Dates,
    /// They have changed since they were last journaled, which is done with each plan.
    has_news: bool,
    /// That of the map whose keys the dates were last confined to.
    followed: Epoch,
    /// What is to be compared, from the last to the first, and the hot keys before the rest.
    hot: Vec<Span>,
    planned: Vec<Span>,
    /// Hot keys that came to nothing, and when they get a second try. The next plan drops them.
    refused: Option<(Vec<Span>, Instant)>,
    /// A key on which replicas differ, with no two witnesses to say who is right. It goes before all else.
    suspect: Option<Key>,
    plan_at: Option<Instant>,
    page_at: Instant,
    /// When the budget lets the next page begin that somebody waits for.
    rests_until: Instant,
    /// When it looks again whether a second-hand replica has caught up.
    look_at: Instant,
    under_way: Option<Page>,
    manners: Manners,
}

enum Page {
    Hot(Manner),
    /// Of this node's own rows, begun at this time: for the chunk of a base with this read, or else for their mark.
    Own(Instant, Option<ReadId>),
    Trial,
    /// One end of the first keys in `rest` that are due, which had this age.
    Planned {
        rest: Span,
        age: Duration,
    },
}

impl Scrubber {
    /// Once in each gossip period.
    pub fn tend(&mut self, context: &mut Context, replicas: &Replicas) {
        let Some(today) = today(context) else {
            return;
        };
        let (now, pause) = (context.now(), context.timing.comparison_plan_pause());
        match self.plan_at {
            // The time begins when the cluster is founded or upgraded. A replay also brings back keys that have left.
            None => {
                let is_first = self.dates.all().next().is_none();
                self.dates.confine(held(context));
                if is_first {
                    self.note(&self.dates.unknown().map(|span| (span, today)).collect());
                }
            }
            Some(plan_at) if now < plan_at => return self.ask_for_dates(context),
            Some(_) => {
                (self.hot, self.refused) = (hot::hottest(context, replicas), None);
                self.plan(context);
                self.ask_for_dates(context);
                self.has_news |= self.dates.guess(today - context.timing.comparison_due_age());
                if std::mem::take(&mut self.has_news) {
                    self.save(context);
                }
            }
        }
        self.plan_at = Some(now + pause);
    }

    /// It goes on asking about keys that have come from elsewhere. If nobody answers, a plan makes them due at the next.
    fn ask_for_dates(&mut self, context: &mut Context) {
        let (map, me) = (context.map.clone(), context.me);
        if std::mem::replace(&mut self.followed, map.epoch()) != map.epoch() {
            self.dates.confine(held(context));
        }
        for (range, span) in self.dates.unknown().flat_map(|gained| by_range(&map, &gained, usize::MAX)) {
            for &peer in range.replicas().iter().filter(|&&peer| peer != me) {
                context.send(peer, Message::AskCompared(Box::new(span.clone())));
            }
        }
    }

    /// Spans of one age are shuffled, so that the voters of a range seldom read the same page at once.
    fn plan(&mut self, context: &mut Context) {
        let mut due = Vec::from_iter(self.dates.all().filter_map(|dated| if_due(context, dated)));
        due.sort_by_key(|(_, age)| Reverse(*age));
        let cut = |(span, age): (Span, Duration)| {
            by_range(&context.map, &span, PLANNED_MAX).into_iter().map(move |(_, part)| (part, age))
        };
        let mut oldest = Vec::from_iter(due.into_iter().flat_map(cut).take(PLANNED_MAX));
        context.random.shuffle(&mut oldest);
        oldest.sort_by_key(|(_, age)| *age);
        self.planned = oldest.into_iter().map(|(span, _)| span).collect();
    }

    /// Begins the next page, if it is time and the disk is not busy. What cannot be compared now is left to the next plan.
    pub fn advance(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        bases: &Bases,
        comparer: &mut Comparer,
    ) {
        let is_free = self.under_way.is_none() && comparer.is_idle();
        if !is_free
            || self.vet(context, replicas, bases, comparer)
            || !context.disk_is_prompt()
            || context.scan_queue() > ScanQueue::Short
        {
            return;
        }
        self.hot.extend(
            self.refused.take_if(|(_, at)| context.now() >= *at).into_iter().flat_map(|(keys, _)| keys),
        );
        while let Some(key) = self.hot.pop() {
            let manner = self.manners.choose(context, &key);
            if comparer.begin_unasked(context, replicas, Asker::Scrubber, manner, &key) {
                self.under_way = Some(Page::Hot(manner));
                return;
            }
        }
        while let Some(rest) = self.planned.pop_if(|_| context.now() >= self.page_at) {
            let due = self.dates.within(&rest).find_map(|dated| if_due(context, dated));
            let Some((span, age)) = due else { continue };
            let manner = self.manners.choose(context, &span);
            if comparer.begin_unasked(context, replicas, Asker::Scrubber, manner, &span) {
                let rest = Span { start: span.start, ..rest };
                self.under_way = Some(Page::Planned { rest, age });
                return;
            }
        }
    }

    /// W9: whoever sees a difference has an attempt read the key, so that W1 settles it or stops the range.
    pub fn suspect(&mut self, context: &mut Context, key: Key) {
        self.suspect = Some(key);
        context.agenda.wake(context.now(), Timer::Scrub);
    }

    /// Returns whether it has begun a trial, or a page that a mark or a base waits for.
    fn vet(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        bases: &Bases,
        comparer: &mut Comparer,
    ) -> bool {
        // R8: each store drops an expired outcome when it likes.
        let has_expired =
            |key: &Key| RequestId::listed_at(key).is_some_and(|id| context.map.has_expired(id.uuid));
        if let Some(key) = self.suspect.take().filter(|key| !has_expired(key)) {
            self.under_way = Some(Page::Trial);
            comparer.begin_trial(context, &key);
            return true;
        }
        if context.now() < self.rests_until {
            return false;
        }
        let mut waiting = Vec::from_iter(replicas.unvetted(context).into_iter().map(|rest| (None, rest)));
        waiting.extend(bases.unchecked(context.now()).map(|(chunk, rest)| (Some(chunk), rest.clone())));
        context.random.shuffle(&mut waiting);
        self.under_way = waiting.iter().find_map(|(chunk, rest)| {
            let replica = replicas.find(context.map.range_of(&rest.start.home()).id);
            let asker = match chunk {
                Some(_) => Asker::Base,
                None if replica.is_some_and(|it| !it.broken().is_empty()) => Asker::Convicted,
                None => Asker::Secondhand,
            };
            let manner = self.manners.choose_urgent(context, rest);
            comparer
                .begin_unasked(context, replicas, asker, manner, rest)
                .then(|| Page::Own(context.now(), *chunk))
        });
        if self.under_way.is_none() && !waiting.is_empty() && context.now() >= self.look_at {
            self.look_at = context.now() + context.timing.quiet;
            context.agenda.wake(self.look_at, Timer::Scrub);
        }
        self.under_way.is_some()
    }

    pub fn on_compared(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        bases: &mut Bases,
        id: ShareId,
        comparison: &Comparison,
    ) {
        let is_judged = comparison.findings.iter().any(|(_, finding)| *finding != Finding::Unchecked);
        let (dispute, bytes) = (dispute_over(id, comparison), comparison.rows * ROW_BYTES);
        let (event, next_at) = match self.under_way.take().expect("the comparer ends only what was begun") {
            Page::Hot(manner) => {
                if !is_judged && !manner.insists {
                    let (keys, at) = self.refused.get_or_insert_default();
                    keys.push(comparison.span.clone());
                    *at = context.now() + context.timing.queue_wait();
                    context.agenda.wake(*at, Timer::Scrub);
                }
                (Event::HotKeyCompared, context.now() + context.timing.hot_key_pause())
            }
            Page::Trial => return context.agenda.wake(context.now(), Timer::Scrub),
            Page::Own(began_at, chunk) => {
                let own = comparison.findings.iter().find(|(node, _)| *node == context.me).map(|(_, it)| it);
                let is_sound = own == Some(&Finding::Sound);
                match chunk {
                    Some(chunk) => bases.on_compared(context, chunk, &comparison.span, is_sound),
                    None => replicas.on_vetted(context, began_at, &comparison.span, is_sound),
                }
                self.manners.note_urgent(context.now() - began_at, is_sound);
                if let Some(Finding::Disputed(key)) = own {
                    self.suspect = Some(key.clone());
                }
                // A range that lacks a witness is one fault from resting on the last. A learner does not make it lack one.
                let range = context.map.range_of(&comparison.span.start.home());
                let is_secondhand = replicas.find(range.id).is_some_and(|it| it.is_marked());
                let is_needed = chunk.is_none() && is_secondhand && range.replicas().contains(&context.me);
                let may_wait = !is_needed && range.replicas().iter().all(|&node| !context.is_down(node));
                let longest_rest =
                    if may_wait { context.timing.longest_chore_wait() } else { Duration::ZERO };
                self.rests_until = context.spend(Chore::Comparison, bytes, longest_rest);
                (Event::PageCompared, self.rests_until)
            }
            Page::Planned { rest, age } => {
                // One key in doubt must not keep the later ones from being compared.
                self.planned.extend(rest.without(&comparison.span));
                self.credit(context, comparison);
                let rested_at = context.spend(Chore::Comparison, bytes, context.timing.gossip);
                self.page_at = rested_at.max(context.now() + context.jitter(context.timing.page_pause(age)));
                (Event::PageCompared, self.page_at)
            }
        };
        context.agenda.wake(next_at, Timer::Scrub);
        self.manners.note(context.now(), &comparison.span, is_judged);
        if is_judged {
            context.count(event);
        }
        if let Some(dispute) = dispute {
            let voters = BTreeSet::from_iter(comparison.findings.iter().map(|(voter, _)| *voter));
            for holder in voters.union(&dispute.outvoted) {
                context
                    .send(*holder, Message::Range(id.generation, ToRange::Disputes(vec![dispute.clone()])));
            }
        }
    }

    fn credit(&mut self, context: &mut Context, comparison: &Comparison) {
        let Some(today) = today(context) else { return };
        for (voter, _) in comparison.findings.iter().filter(|(_, finding)| *finding == Finding::Sound) {
            context.send(*voter, Message::Compared(vec![(comparison.span.clone(), today)]));
        }
    }

    pub fn on_ask(&self, context: &mut Context, from: NodeId, span: &Span) {
        context.send(from, Message::Compared(self.dates.known_within(span).collect()));
    }

    pub fn on_told(&mut self, told: &Dated) {
        let held = told.iter().flat_map(|(span, date)| self.dates.held_of(span).map(|part| (part, *date)));
        self.note(&held.collect());
    }

    fn note(&mut self, dated: &Dated) {
        self.dates.set(dated);
        self.has_news |= !dated.is_empty();
    }

    /// Call it after each checkpoint.
    pub fn save(&self, context: &mut Context) {
        if self.dates.all().next().is_some() {
            context.write(Fact::Compared(self.dates.all().collect()));
        }
    }

    pub fn restore(&mut self, dated: &Dated) {
        self.dates.set(dated);
    }

    pub fn report(&self, context: &Context) -> ComparisonReport {
        let age = self.dates.all().map(|(_, date)| age(context, date)).max().unwrap_or_default();
        ComparisonReport { age, is_overdue: age > context.timing.compare_all }
    }
}

fn held(context: &Context) -> impl Iterator<Item = Span> {
    context.map.held_by(context.me).flat_map(|range| [range.span.clone(), range.span.listing()])
}

/// The alarm and the repair are those of W1. The dispute is closed from the start, since an open one would halt the range
/// for a row that no transaction has used.
fn dispute_over(id: ShareId, comparison: &Comparison) -> Option<Dispute> {
    let (mut keys, mut outvoted) = (BTreeSet::new(), BTreeSet::new());
    for (voter, finding) in &comparison.findings {
        match finding {
            Finding::Sound | Finding::Unchecked => {}
            Finding::Disputed(key) => _ = keys.insert(key.home()),
            Finding::Damaged(key) => _ = (keys.insert(key.home()), outvoted.insert(*voter)),
        }
    }
    let state = if outvoted.is_empty() { State::Inconclusive } else { State::Settled };
    let blank = Dispute::new(id, id.attempt.time, BTreeMap::new());
    (!keys.is_empty()).then(|| Dispute { keys: keys.into_iter().collect(), state, outvoted, ..blank })
}

/// Rounded down, so that neighbouring pages share one entry.
fn today(context: &Context) -> Option<Timestamp> {
    let now = context.clock.believed()?;
    let excess = u128::from(now.0) % context.timing.comparison_step().as_nanos();
    Some(now - Duration::from_nanos(excess as u64))
}

/// A date in the future comes from clocks that were wrong, and must not put a comparison off.
fn age(context: &Context, date: Timestamp) -> Duration {
    match context.clock.believed() {
        Some(now) if date > now + context.timing.comparison_step() => context.timing.comparison_due_age(),
        Some(now) => Duration::from_nanos(now.0.saturating_sub(date.0)),
        None => Duration::ZERO,
    }
}

fn if_due(context: &Context, (span, date): (Span, Timestamp)) -> Option<(Span, Duration)> {
    Some((span, age(context, date))).filter(|(_, age)| *age >= context.timing.comparison_due_age())
}

/// The first parts of a span of values or of outcomes, each within one range.
fn by_range<'a>(map: &'a Map, span: &Span, parts_max: usize) -> Vec<(&'a Range, Span)> {
    let (mut rest, mut parts) = (span.clone(), Vec::new());
    while !rest.is_empty() && parts.len() < parts_max {
        let range = map.range_of(&rest.start.home());
        let part = within(&rest, &range.span);
        if part.is_empty() {
            break;
        }
        rest.start = part.end.clone();
        parts.push((&**range, part));
    }
    parts
}
