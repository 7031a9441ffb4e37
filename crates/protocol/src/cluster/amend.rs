//! Writing the next epoch.
//!
//! There is no second consensus protocol. The next epoch is an ordinary transaction on the system
//! range, guarded by the number of the last. The replicas that apply it adopt the new map and spread
//! it, so the proposer may die at any point. It learns whether it won by seeing which delta came next.
//!
//! An operator may know of an epoch that is still on its way here. So a change is refused only once that
//! same guard has held, with or without a delta behind it: the map that refused it was the newest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tessera_map::{Address, Change, Delta, Map, Nodes, Range, Refusal};
use tessera_model::{
    Answer, Epoch, Guard, Instant, Key, NodeId, Operation, Reply, Request, Span, Test, Ticket, Transaction,
    Value, Verdict,
};

use crate::Envelope;
use crate::context::{Context, Timer};
use crate::format::delta_row::DELTA_KEY;
use crate::format::envelope::Contents;
use crate::format::message::Message;

/// Holds the number of epochs after the first.
const COUNT_KEY: &[u8] = b"\xffcount";
const HASH_PREFIX: &[u8] = b"\xffhash";
const PENDING_MAX: usize = 4096;
/// Every member pays for every epoch, so a large cluster gathers more steps into fewer of them.
const REST_PER_MEMBER: Duration = Duration::from_micros(200);

/// The row with the hash of that epoch's map, which is written together with the next epoch.
pub(crate) fn hash_key(epoch: Epoch) -> Key {
    Key::new([HASH_PREFIX, &epoch.0.to_be_bytes()].concat())
}

pub(crate) fn hash_in(value: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(value.try_into().ok()?))
}

/// Commits only while the map is the newest, and then makes the delta the next.
fn amendment(map: &Map, delta: Option<&Delta>) -> Transaction {
    let (key, count) = (Key::new(COUNT_KEY), map.epoch().0 as i64 - 1);
    let guards = [Test::AtLeast(count), Test::AtMost(count)].map(|test| Guard { key: key.clone(), test });
    let operations = delta.map_or_else(Vec::new, |delta| {
        let encoded = Value::new(postcard::to_stdvec(delta).expect("a delta can be encoded"));
        let hash = Value::new(map.hash().to_be_bytes());
        vec![
            Operation::Add(key, 1),
            Operation::Put(Key::new(DELTA_KEY), encoded),
            Operation::Put(hash_key(map.epoch()), hash),
        ]
    });
    Transaction { id: None, guards: guards.into(), operations }
}

/// Gathers all the changes that a node wants into one epoch at a time.
#[derive(Default)]
pub(crate) struct Amender {
    pending: Vec<Wish>,
    /// Those that would take a vote from some range, and until when they wait to hear from its other replicas.
    checking: Vec<(Wish, Instant)>,
    fitness: Fitness,
    /// Refused by the map that the submitted transaction is guarded by, which may be old.
    doubted: Vec<(Wish, Refusal)>,
    /// The candidates that this map refuses, by their tokens.
    unwelcome: BTreeMap<u64, (Address, Refusal)>,
    referred: Vec<Referral>,
    /// The delta for the next epoch, and the wishes that are in it.
    drafted: Option<(Arc<Delta>, Vec<Wish>)>,
    submitted: Option<Submission>,
    resume_at: Instant,
    /// A node that wrote epoch after epoch would always know the newest first, and shut operators at
    /// other nodes out. So its own wishes wait at least as long as its last epoch took.
    yield_until: Instant,
}

/// The nodes that have answered since they were last asked, with the spans in which they are not fit.
#[derive(Default)]
struct Fitness(BTreeMap<NodeId, Vec<Span>>);

impl Fitness {
    fn is_fit(&self, node: NodeId, range: &Range) -> bool {
        self.0.get(&node).is_some_and(|unfit| !unfit.iter().any(|span| span.overlaps(&range.span)))
    }
}

/// What the coordinator is working on.
struct Submission {
    /// It may be for an epoch that is past. Without one, the transaction only tests the epoch.
    delta: Option<Arc<Delta>>,
    at: Instant,
    /// They are told if it commits. Otherwise they ask again.
    unwelcome: BTreeMap<u64, (Address, Refusal)>,
}

#[derive(Clone, Copy)]
pub(crate) enum Asker {
    Operator(Ticket),
    /// For an operator of its own, under this nonce.
    Member(NodeId, u64),
}

/// An operator's change that another node is writing.
struct Referral {
    nonce: u64,
    ticket: Ticket,
    deadline: Instant,
}

struct Wish {
    change: Change,
    /// `None` for the node's own wishes, which it repeats for as long as it has them.
    asker: Option<Asker>,
    deadline: Instant,
    /// Those who were asked for its sake whether they are fit.
    guarantors: Nodes,
    /// It lapses unless these members are present.
    keepers: Vec<NodeId>,
}

impl Wish {
    fn answer(&self, context: &mut Context, result: Result<Epoch, Refusal>) {
        match self.asker {
            Some(Asker::Operator(ticket)) => context.output.changes.push((ticket, result)),
            Some(Asker::Member(node, nonce)) => context.send(node, Message::Ruled(nonce, Box::new(result))),
            None => {}
        }
    }
}

impl Amender {
    pub fn wish(&mut self, context: &mut Context, asker: Option<Asker>, change: Change) {
        self.wish_beside(context, asker, change, vec![]);
    }

    pub fn wish_beside(
        &mut self,
        context: &mut Context,
        asker: Option<Asker>,
        change: Change,
        keepers: Vec<NodeId>,
    ) {
        let wish = Wish {
            change,
            asker,
            deadline: context.now() + context.timing.request,
            guarantors: Nodes::new(),
            keepers,
        };
        let drafted = self.drafted.iter().flat_map(|(_, wishes)| wishes);
        let mut known = self.pending.iter().chain(drafted).chain(self.checking.iter().map(|(wish, _)| wish));
        if self.pending.len() + self.checking.len() + self.doubted.len() >= PENDING_MAX {
            wish.answer(context, Err(Refusal::Unknown));
        } else if asker.is_some() || !known.any(|other| other.change == wish.change) {
            self.check(context, wish);
        }
    }

    /// Tells a candidate of its refusal, once the map is known to be the newest.
    pub fn refuse(&mut self, address: Address, token: u64, refusal: Refusal) {
        if self.unwelcome.len() < PENDING_MAX {
            self.unwelcome.insert(token, (address, refusal));
        }
    }

    fn check(&mut self, context: &mut Context, mut wish: Wish) {
        wish.guarantors = context.map.guarantors(&wish.change);
        if wish.guarantors.is_empty() {
            return self.pending.push(wish);
        }
        for &node in &wish.guarantors {
            self.fitness.0.remove(&node);
            context.send(node, Message::AskFitness);
            context.suspect(node);
        }
        let until = context.now() + context.timing.fitness_patience();
        self.checking.push((wish, until));
        context.agenda.wake(until, Timer::Amend);
    }

    pub fn on_fitness(&mut self, context: &Context, node: NodeId, unfit: Vec<Span>) {
        self.fitness.0.insert(node, unfit);
        let is_fit = |node, range: &Range| self.fitness.is_fit(node, range);
        let passes = |(wish, _): &mut (Wish, _)| context.map.check_majorities(&wish.change, &is_fit).is_ok();
        self.pending.extend(self.checking.extract_if(.., passes).map(|(wish, _)| wish));
    }

    pub fn refer(&mut self, context: &mut Context, writer: NodeId, ticket: Ticket, change: Change) {
        if self.referred.len() >= PENDING_MAX {
            return context.output.changes.push((ticket, Err(Refusal::Unknown)));
        }
        let (nonce, deadline) = (context.random.u64(..), context.now() + context.timing.request);
        self.referred.push(Referral { nonce, ticket, deadline });
        context.send(writer, Message::Refer(nonce, Box::new(change)));
        context.agenda.wake(deadline, Timer::Amend);
    }

    pub fn on_ruled(&mut self, context: &mut Context, nonce: u64, result: Result<Epoch, Refusal>) {
        if let Some(index) = self.referred.iter().position(|referral| referral.nonce == nonce) {
            context.output.changes.push((self.referred.remove(index).ticket, result));
        }
    }

    /// Stops waiting for the answers that were due by then.
    pub fn expire(&mut self, context: &mut Context, time: Instant) {
        self.pending.extend(self.checking.extract_if(.., |(_, until)| *until <= time).map(|(wish, _)| wish));
        let overdue = self.referred.extract_if(.., |referral| referral.deadline <= time);
        context.output.changes.extend(overdue.map(|referral| (referral.ticket, Err(Refusal::Unknown))));
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty() && self.drafted.is_none()
    }

    /// The transaction to run now, if any.
    pub fn next_request(&mut self, context: &mut Context) -> Option<Request> {
        let now = context.now();
        if self.is_idle() && self.unwelcome.is_empty() || self.submitted.is_some() || now < self.resume_at {
            return None;
        }
        if self.drafted.is_none()
            && now < self.yield_until
            && self.pending.iter().all(|wish| wish.asker.is_none())
        {
            return None;
        }
        if self.drafted.as_ref().is_some_and(|(_, wishes)| wishes.iter().any(|wish| wish.deadline <= now)) {
            self.resolve(context, |wish, context| wish.answer(context, Err(Refusal::Unknown)));
        }
        if self.drafted.is_none() {
            // R16: what the other replicas said is no older than the wish.
            for late in self.pending.extract_if(.., |wish| wish.deadline <= now) {
                late.answer(context, Err(Refusal::Unknown));
            }
            // Under a later map, a change may need the word of others.
            let lacks_word = |wish: &mut Wish| {
                context.map.guarantors(&wish.change).iter().any(|node| !wish.guarantors.contains(node))
            };
            for wish in Vec::from_iter(self.pending.extract_if(.., lacks_word)) {
                self.check(context, wish);
            }
            self.draft(context);
        }
        let delta = self.drafted.as_ref().map(|(delta, _)| delta.clone());
        if delta.is_none() && self.doubted.is_empty() && self.unwelcome.is_empty() {
            return None;
        }
        let transaction = amendment(&context.map, delta.as_deref());
        self.submitted = Some(Submission { delta, at: now, unwelcome: std::mem::take(&mut self.unwelcome) });
        Some(Request::Transact(transaction))
    }

    fn draft(&mut self, context: &Context) {
        let has_lapsed = |wish: &mut Wish| !wish.keepers.iter().all(|&node| context.map.is_present(node));
        self.doubted.extend(self.pending.extract_if(.., has_lapsed).map(|wish| (wish, Refusal::Outdated)));
        // A wish with keepers comes first in its epoch, since an earlier change might give one of them up.
        let later = (1..self.pending.len()).find(|&index| !self.pending[index].keepers.is_empty());
        let count = later.unwrap_or(self.pending.len());
        let changes = self.pending[..count].iter().map(|wish| &wish.change);
        let (delta, results) =
            context.map.draft_knowing(changes, &|node, range| self.fitness.is_fit(node, range));
        let mut wishes = Vec::new();
        for (wish, result) in self.pending.drain(..count).zip(results) {
            match result {
                Ok(()) => wishes.push(wish),
                Err(refusal) if wish.asker.is_some() => self.doubted.push((wish, refusal)),
                Err(_) => {}
            }
        }
        self.drafted = delta.map(|delta| (Arc::new(delta), wishes));
    }

    /// Returns the delta if it is now known to be the next epoch.
    pub fn on_reply(&mut self, context: &mut Context, reply: &Reply) -> Option<Arc<Delta>> {
        let Submission { delta, at, unwelcome } = self.submitted.take()?;
        let committed =
            matches!(reply, Ok(Answer::Ran { outcome, .. }) if outcome.verdict == Verdict::Committed);
        for (wish, refusal) in self.doubted.drain(..) {
            // With no word from the system range, this node's own map is the best reason to be had.
            if committed || wish.deadline <= context.now() {
                wish.answer(context, Err(refusal));
            } else {
                self.pending.push(wish);
            }
        }
        if committed {
            for (token, (address, refusal)) in unwelcome {
                context.output.envelopes.push((address, Envelope(Contents::Refuse(token, refusal))));
            }
            let delta = delta?;
            let took = context.timing.amendment_rest(context.now() - at);
            self.yield_until = context.now() + took.max(REST_PER_MEMBER * context.map.member_count() as u32);
            context.agenda.wake(self.yield_until, Timer::Amend);
            return Some(delta);
        }
        let pause = if reply.is_ok() {
            context.timing.amendment_conflict_pause()
        } else {
            context.timing.amendment_failure_pause()
        };
        self.resume_at = context.now() + context.jitter(pause);
        context.agenda.wake(self.resume_at, Timer::Amend);
        None
    }

    /// The map has moved on: by this delta, or by a leap that hides who won.
    pub fn on_epoch(&mut self, context: &mut Context, delta: Option<&Arc<Delta>>) {
        self.unwelcome.clear();
        match (delta, &self.drafted) {
            (Some(next), Some((ours, _))) if next == ours => {
                self.resolve(context, |wish, context| wish.answer(context, Ok(next.epoch())));
            }
            (Some(_), _) => {
                drop(self.pending.splice(..0, self.drafted.take().into_iter().flat_map(|(_, wishes)| wishes)))
            }
            (None, _) => self.resolve(context, |wish, context| wish.answer(context, Err(Refusal::Unknown))),
        }
    }

    /// A node has been removed, and what it asked for while this one did not know that must not be done.
    pub fn drop_peers_wishes(&mut self, context: &mut Context) {
        let is_peers = |wish: &Wish| !matches!(wish.asker, Some(Asker::Operator(_)));
        let pending = self.pending.extract_if(.., |wish| is_peers(wish));
        let checking = self.checking.extract_if(.., |(wish, _)| is_peers(wish)).map(|(wish, _)| wish);
        let doubted = self.doubted.extract_if(.., |(wish, _)| is_peers(wish)).map(|(wish, _)| wish);
        pending.chain(checking).chain(doubted).for_each(|wish| wish.answer(context, Err(Refusal::Unknown)));
    }

    /// Answers every wish, for a node that is ending.
    pub fn abandon(&mut self, context: &mut Context) {
        self.on_epoch(context, None);
        self.expire(context, Instant(u64::MAX));
        self.pending.extend(self.doubted.drain(..).map(|(wish, _)| wish));
        self.pending.drain(..).for_each(|wish| wish.answer(context, Err(Refusal::Unknown)));
    }

    fn resolve(&mut self, context: &mut Context, answer: impl Fn(&Wish, &mut Context)) {
        self.drafted
            .take()
            .into_iter()
            .flat_map(|(_, wishes)| wishes)
            .for_each(|wish| answer(&wish, context));
    }
}
