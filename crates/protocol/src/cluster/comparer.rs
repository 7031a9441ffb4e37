//! Having all voters of a range read the same page, to see whether they hold the same.
//!
//! The page is an ordinary read-only attempt, so every voter evaluates it at the same point of the
//! order. Only the waiting differs: a coordinator takes the first results, and a comparer wants all.
//!
//! While a scan is in flight, later writes anywhere in its span wait for it. So the comparer first
//! looks in its own store, outside the order, for a span that holds about one page. For the same reason it does not wait
//! behind a write that is stuck: such a page is not asked for, or is given up, and comes to nothing.
//!
//! Writers can append faster than pages are compared, and adds can keep a key too busy for a read. So the scrubber may
//! ask for a page from the far end of a span, and may insist on it.
//!
//! Outcomes are compared in the same way, by a scan of their [listing](Span::listing).

use tessera_map::{Electorate, Generation, Nodes, Range};
use tessera_model::{Instant, Key, NodeId, OperationResult, RangeId, RequestId, Scan, Span, Ticket};

use crate::context::{Context, Reading, Task, Timer};
use crate::coordinator::new_attempt;
use crate::format::attempt::{Decision, Route, Share, ShareId};
use crate::format::body::{Action, Body, Claim, Intent, KeyedStep};
use crate::format::comparison::within;
use crate::format::disk::{Page, ReadId, ScanBudget, ScanRead, StoreWork};
use crate::format::message::{Message, ToProposer, ToShare};
use crate::format::results::Results;
use crate::format::voice::Voice;
use crate::order::proposer::{Confirmation, Milestone, Proposer};
use crate::replica::Replicas;
use crate::{Comparison, HashMap};

const PAGE_ROWS: usize = 512;
const PAGE_BYTES: usize = 128 << 10;

/// Compares one page at a time.
#[derive(Default)]
pub(crate) enum Comparer {
    #[default]
    Idle,
    Sizing(Asker, Manner, ReadId, Span),
    Asking(Box<Inquiry>),
}

#[derive(Clone, Copy)]
pub(crate) enum Asker {
    Operator(Ticket),
    Scrubber,
    /// This node's replica, which is second-hand or in doubt. It does not wait for a slow voter once it is borne out.
    Secondhand,
    /// The same if it is convicted. Two witnesses will do unless anybody differs, since the others may need its copy (W12).
    Convicted,
    /// A chunk of a base that this node's replica has read. Like an answer, it does without voters that are absent.
    Base,
    /// Nobody: the attempt reads one cell, so that W1 compares it.
    Trial,
}

impl Asker {
    fn is_own_replica(self) -> bool {
        matches!(self, Self::Secondhand | Self::Convicted | Self::Base)
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Manner {
    /// The page is the last of the span, and not the first.
    pub is_from_the_end: bool,
    /// It [does not give way](crate::flow::admission::insists) to adds that are merely slow.
    pub insists: bool,
    /// An earlier attempt at the page was too late, as on a node whose clock is slow.
    pub is_repeated: bool,
    /// Of the usual size.
    pub doublings: u32,
}

pub(crate) struct Inquiry {
    asker: Asker,
    manner: Manner,
    /// A voter had already fenced its id.
    is_late: bool,
    scan: Scan,
    generation: Generation,
    share: [(Electorate, Share); 1],
    proposer: Proposer,
    started_at: Instant,
    /// When its timer is due. Earlier timers are stale.
    due: Instant,
    pages: HashMap<NodeId, OperationResult>,
    /// Those whose pages second nothing (W6).
    secondhand: Nodes,
    /// Once it has begun, no more pages count.
    confirmation: Option<Confirmation>,
}

impl Inquiry {
    fn id(&self) -> ShareId {
        self.share[0].1.id
    }

    /// W7: they are a quorum with two witnesses, or else no voter is left who could know better.
    fn bear_out(&self, context: &Context, agrees: &dyn Fn(NodeId) -> bool) -> bool {
        let (electorate, voters) = (&self.share[0].0, self.generation.voters());
        let witnesses =
            || voters.iter().copied().filter(|node| agrees(*node) && !self.secondhand.contains(node));
        let is_excused = |node| {
            !context.map.is_present(node)
                || matches!(self.asker, Asker::Base)
                    && !self.pages.contains_key(&node)
                    && context.is_absent_since(node, self.started_at)
        };
        let has_two = witnesses().any(|one| witnesses().any(|other| electorate.has_in_one_set(one, other)));
        let is_unopposed =
            matches!(self.asker, Asker::Convicted) && self.pages.keys().all(|&node| agrees(node));
        has_two && is_unopposed
            || self.generation.quorum(agrees)
                && (has_two || voters.iter().all(|&node| agrees(node) || is_excused(node)))
    }

    /// Whether the page that the asker cares about is.
    fn is_borne_out(&self, context: &Context) -> bool {
        let page = match self.asker {
            Asker::Secondhand | Asker::Convicted | Asker::Base => self.pages.get(&context.me),
            Asker::Operator(_) | Asker::Scrubber | Asker::Trial => None,
        };
        page.is_some() && self.bear_out(context, &|node| self.pages.get(&node) == page)
    }

    /// The voters, and a learner that asks for its own sake.
    fn readers(&self, context: &Context) -> Nodes {
        let mut readers = self.generation.voters();
        if self.asker.is_own_replica() && !readers.contains(&context.me) {
            readers.push(context.me);
        }
        readers
    }

    fn is_in_the_way(&self, context: &Context, replicas: &Replicas) -> bool {
        self.proposer.has_ended()
            && self.pages.is_empty()
            && has_stuck_write(context, replicas, &self.scan.span, self.manner)
    }

    /// Lets writers pass the scan. No page may be taken after this.
    fn release(&self, context: &mut Context) {
        for &node in self.share[0].0.holders() {
            context.send(node, Message::Share(self.id(), ToShare::Scanned));
        }
    }

    fn wake(&mut self, context: &mut Context, due: Instant) {
        self.due = due;
        context.agenda.wake(due, Timer::Compare);
    }
}

impl Comparer {
    pub fn begin(&mut self, context: &mut Context, replicas: &Replicas, ticket: Ticket, span: Span) {
        let range = context.map.range_of(&span.start.home()).clone();
        let span = within(&span, &range.span);
        if !matches!(self, Self::Idle) || span.is_empty() {
            context.output.comparisons.push((ticket, None));
        } else if context.disk_is_prompt()
            && replicas.is_prompt(context, range.id)
            && has_its_rows(context, replicas, &range)
        {
            self.size(context, Asker::Operator(ticket), Manner::default(), range.id, span);
        } else {
            self.ask(context, Asker::Operator(ticket), Manner::default(), &span);
        }
    }

    pub fn is_idle(&self) -> bool {
        matches!(self, Self::Idle)
    }

    /// For the scrubber, while idle. Returns whether it has begun, which only a holder does that can keep the page short.
    pub fn begin_unasked(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        asker: Asker,
        manner: Manner,
        span: &Span,
    ) -> bool {
        let range = context.map.range_of(&span.start.home()).clone();
        let span = within(span, &range.span);
        let begins = !span.is_empty()
            && (range.replicas().contains(&context.me) || asker.is_own_replica())
            && replicas.find(range.id).is_some_and(|replica| replica.is_current())
            && has_its_rows(context, replicas, &range);
        if begins {
            self.size(context, asker, manner, range.id, span);
        }
        begins
    }

    /// Call it while idle, with a key on which replicas seem to differ. Any outcome is [listed](Span::listing).
    pub fn begin_trial(&mut self, context: &mut Context, key: &Key) {
        let span = Span::only(key);
        // What could be withdrawn has no check of a missing row, or of an outcome.
        self.ask(context, Asker::Trial, Manner { insists: true, ..Manner::default() }, &span);
    }

    fn size(&mut self, context: &mut Context, asker: Asker, manner: Manner, range: RangeId, span: Span) {
        let read = context.reads.begin(range, Reading::PageEnd);
        let scan = ScanRead {
            span: span.clone(),
            reverse: manner.is_from_the_end,
            rows_max: PAGE_ROWS << manner.doublings,
            unstored: vec![],
            age: context.map.age_at(context.clock.time()),
        };
        let budget = ScanBudget { rows: scan.rows_max, bytes: PAGE_BYTES << manner.doublings };
        context.output.store.push(StoreWork::Scan(read, vec![scan], budget));
        *self = Self::Sizing(asker, manner, read, span);
    }

    pub fn is_sizing_by(&self, read: ReadId) -> bool {
        matches!(self, Self::Sizing(_, _, awaited, _) if *awaited == read)
    }

    pub fn on_sized(&mut self, context: &mut Context, replicas: &Replicas, pages: Vec<Page>) {
        let Self::Sizing(asker, manner, read, mut span) = std::mem::take(self) else { return };
        context.reads.end(read);
        match pages.into_iter().find_map(|page| page.next) {
            Some(next) if manner.is_from_the_end => span.start = Key::new([&next[..], &[0]].concat()),
            Some(next) => span.end = next,
            None => {}
        }
        // The write may be stuck only here, and an operator would still want the others' pages.
        if !matches!(asker, Asker::Operator(_)) && has_stuck_write(context, replicas, &span, manner) {
            pass_over(context, span);
        } else {
            self.ask(context, asker, manner, &span);
        }
    }

    fn ask(&mut self, context: &mut Context, asker: Asker, manner: Manner, span: &Span) {
        let home = span.start.home();
        let range = context.map.range_of(&home).clone();
        let generation = range.current_for(&home);
        let span = within(span, &generation.span);
        let attempt = new_attempt(context);
        let limit = (2 * PAGE_ROWS as u32) << manner.doublings;
        let scan = Scan { span: span.clone(), limit, reverse: manner.is_from_the_end };
        let step = |key, action| Body::build(None, [KeyedStep { index: 0, key, action }].into_iter());
        let body = match (asker, RequestId::listed_at(&span.start)) {
            (Asker::Trial, Some(RequestId { home, uuid })) => Body::build(
                Some(Claim { home: &home, uuid, intent: Intent::Peek, keys_written: None }),
                std::iter::empty(),
            ),
            (Asker::Trial, None) => step(&span.start, Action::Get),
            _ => step(&[], (&scan).into()),
        };
        let share = Share {
            id: ShareId { generation: generation.id, attempt },
            epoch: context.map.epoch(),
            route: Route::new([generation.id].into_iter(), context.limits.direct_ranges),
            local: false,
            read_only: !manner.insists,
            ageing: context.map.ageing_at(attempt.time),
            body,
        };
        let (share, now) = ([(Electorate::of(&range, generation), share)], context.now());
        let proposer = Proposer::coordinate(context, &share, false);
        let pages = HashMap::default();
        let mut inquiry = Inquiry {
            asker,
            manner,
            is_late: false,
            scan,
            generation: generation.clone(),
            share,
            proposer,
            started_at: now,
            due: now,
            pages,
            secondhand: Nodes::new(),
            confirmation: None,
        };
        inquiry.wake(context, now + context.timing.vote_patience());
        *self = Self::Asking(Box::new(inquiry));
    }

    pub fn is_asking(&self, id: ShareId) -> bool {
        matches!(self, Self::Asking(inquiry) if inquiry.id() == id)
    }

    pub fn on_reply(&mut self, context: &mut Context, from: NodeId, reply: &ToProposer) {
        if let ToProposer::SecondhandPart(found) = reply {
            return self.on_evaluated(context, from, Voice::Secondhand, found.1.clone());
        }
        let Self::Asking(inquiry) = self else { return };
        let id = inquiry.id();
        if let (Some(confirmation), &ToProposer::Confirmed(is_confirmed)) = (&mut inquiry.confirmation, reply)
        {
            let verdict = confirmation.on_answer(from, id, is_confirmed);
            return verdict.into_iter().for_each(|is_confirmed| self.finish(context, is_confirmed));
        }
        // The page has been withdrawn (Q6).
        if matches!(reply, ToProposer::Confirmed(false)) {
            return self.finish(context, false);
        }
        if let ToProposer::Vote(time) | ToProposer::Late(time) | ToProposer::Gone(time) = *reply {
            context.clock.observe(time);
        }
        inquiry.is_late |= matches!(reply, ToProposer::Late(_) | ToProposer::Gone(_));
        match inquiry.proposer.on_reply(context, from, id, reply) {
            Some(Milestone::AwaitsLastVote) => {
                inquiry.wake(context, context.now() + context.timing.last_vote)
            }
            // Behind adds, voters take only a read that can be withdrawn. The adds leave no row missing.
            Some(Milestone::Decided(Decision::Invalid))
                if matches!(inquiry.asker, Asker::Trial)
                    && inquiry.manner.insists
                    && !inquiry.scan.span.is_listing() =>
            {
                let span = inquiry.scan.span.clone();
                self.ask(context, Asker::Trial, Manner::default(), &span)
            }
            Some(Milestone::Decided(_) | Milestone::Lost) if matches!(inquiry.asker, Asker::Trial) => {
                self.finish(context, false)
            }
            Some(Milestone::Decided(Decision::Invalid) | Milestone::Lost) => self.confirm(context),
            _ => {}
        }
    }

    pub fn on_evaluated(&mut self, context: &mut Context, from: NodeId, voice: Voice, results: Results) {
        let Self::Asking(inquiry) = self else { return };
        let is_own = from == context.me && inquiry.asker.is_own_replica();
        if (inquiry.generation.has_voter(from) || is_own) && inquiry.confirmation.is_none() {
            inquiry.secondhand.extend((voice != Voice::Witness).then_some(from));
            inquiry.pages.extend(results.into_iter().map(|(_, page)| (from, page)));
            self.finish_if_heard(context);
        }
    }

    pub fn on_timer(&mut self, context: &mut Context, replicas: &Replicas) {
        let now = context.now();
        let Self::Asking(inquiry) = self else { return };
        let age = now - inquiry.started_at;
        if age >= context.timing.comparison_lifetime() || inquiry.is_in_the_way(context, replicas) {
            self.finish(context, false);
        } else if inquiry.due <= now {
            inquiry.proposer.on_timeout(context, &inquiry.share, age >= context.timing.resend_age());
            inquiry.confirmation.iter().for_each(|confirmation| confirmation.ask(context));
            inquiry.generation.voters().into_iter().for_each(|node| context.suspect(node));
            inquiry.wake(context, now + context.timing.vote_patience());
            if age >= context.timing.comparison_patience() {
                self.confirm(context);
            }
            self.finish_if_heard(context);
        }
    }

    fn finish_if_heard(&mut self, context: &mut Context) {
        let Self::Asking(inquiry) = self else { return };
        let is_borne_out = inquiry.is_borne_out(context);
        let done = |node| is_borne_out || inquiry.pages.contains_key(&node) || context.is_down(node);
        if inquiry.proposer.has_ended() && inquiry.readers(context).into_iter().all(done) {
            self.confirm(context);
        }
    }

    /// Had a writer passed the scan, healthy replicas might have given different pages.
    fn confirm(&mut self, context: &mut Context) {
        let Self::Asking(inquiry) = self else { return };
        if inquiry.pages.is_empty() || matches!(inquiry.asker, Asker::Trial) {
            self.finish(context, false);
        } else if inquiry.confirmation.is_none() {
            inquiry.confirmation = Confirmation::begin(context, &inquiry.share);
        }
    }

    fn finish(&mut self, context: &mut Context, is_confirmed: bool) {
        let Self::Asking(mut inquiry) = std::mem::take(self) else { return };
        if inquiry.pages.is_empty() && !matches!(inquiry.asker, Asker::Trial) {
            inquiry.release(context);
        }
        if !is_confirmed {
            // The refusal has set the clock ahead, which would not outlast the asker's pause.
            if inquiry.is_late && !inquiry.manner.is_repeated && !matches!(inquiry.asker, Asker::Trial) {
                let manner = Manner { is_repeated: true, ..inquiry.manner };
                return self.ask(context, inquiry.asker, manner, &inquiry.scan.span);
            }
            inquiry.pages.clear();
        }
        // Each store drops expired outcomes when it likes, but none by a later map than this one.
        let has_expired =
            |key: &Key| RequestId::listed_at(key).is_some_and(|id| context.map.has_expired(id.uuid));
        let bear_out = |agrees: &dyn Fn(NodeId) -> bool| inquiry.bear_out(context, agrees);
        let comparison = Comparison::of(
            inquiry.readers(context),
            bear_out,
            inquiry.scan.clone(),
            &inquiry.pages,
            has_expired,
        );
        match inquiry.asker {
            Asker::Operator(ticket) => context.output.comparisons.push((ticket, Some(comparison))),
            Asker::Scrubber | Asker::Secondhand | Asker::Convicted | Asker::Base | Asker::Trial => {
                context.agenda.add(Task::Compared(inquiry.id(), Box::new(comparison)))
            }
        }
    }
}

/// As far as this node's replica knows. Under overload all writes seem stuck, so a page that insists is more patient.
fn has_stuck_write(context: &Context, replicas: &Replicas, span: &Span, manner: Manner) -> bool {
    let patience = if manner.insists { context.timing.queue_wait() } else { context.timing.stall_age() };
    replicas.has_stuck_write(context, span, patience)
}

/// Tells the scrubber that the page has come to nothing.
fn pass_over(context: &mut Context, span: Span) {
    let home = span.start.home();
    let generation = context.map.range_of(&home).current_for(&home).clone();
    let id = ShareId { generation: generation.id, attempt: new_attempt(context) };
    let scan = Scan { span, limit: 0, reverse: false };
    let nothing = Comparison::of(generation.voters(), |_| false, scan, &HashMap::default(), |_| false);
    context.agenda.add(Task::Compared(id, Box::new(nothing)));
}

/// The store has installed the last copy of the range.
fn has_its_rows(context: &Context, replicas: &Replicas, range: &Range) -> bool {
    replicas.get(range.id).is_readable(context)
}
