//! The keys that many of a coordinator's requests add to, and the requests that wait for each key's next bundle.
//!
//! In a large cluster one turn seldom has several requests for a key, however busy that is. So a key's bundles are spaced out,
//! as the syncs of a journal are, by what its last attempts took. A range that falls behind is thus sent fewer and fuller ones.
//! Waiting that nothing calls for soon stops. None of this carries safety.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::fast::FixedState;
use smallvec::SmallVec;
use tessera_model::{Instant, Key};

use crate::context::{Context, Timer};
use crate::format::body::Action;
use crate::{Body, CallId};

/// A new key takes the place of the least busy, and so must come again within about so many adds.
const KEYS_MAX: usize = 16;
/// A key counts for no more than so many times the adds that make it busy, so that it soon cools.
const HEAT_MAX: u32 = 4;
/// So many calls do not wait for more.
const ENOUGH_CALLS: usize = 24;

#[derive(Default)]
pub(super) struct BusyKeys {
    keys: [Counted; KEYS_MAX],
    waiting: Vec<Waiting>,
}

#[derive(Clone, Copy, Default)]
struct Counted {
    hash: u64,
    /// All keys' are halved together.
    adds: u8,
    /// Each add puts this off. It runs ahead of the clock only while the key is busy.
    cold_at: Instant,
    /// It shrinks each time that calls leave, unless it is set anew.
    spacing: Duration,
    next_at: Instant,
}

struct Waiting {
    key: Key,
    calls: Vec<CallId>,
    due: Instant,
}

impl BusyKeys {
    /// Counts an add to the key. If those come more often than once in the `period`, it returns the key's rank.
    pub fn count(&mut self, context: &Context, key: &[u8], period: Duration) -> Option<u8> {
        if self.keys.iter().any(|counted| counted.adds == u8::MAX) {
            self.keys.iter_mut().for_each(|counted| counted.adds /= 2);
        }
        let (hash, busy) = (hash(key), period * context.limits.busy_adds as u32);
        let counted = self.keys.iter_mut().min_by_key(|counted| (counted.hash != hash, counted.cold_at))?;
        if counted.hash != hash || counted.cold_at < context.now() {
            *counted = Counted { hash, cold_at: context.now(), ..Counted::default() };
        }
        counted.adds += 1;
        counted.cold_at = (counted.cold_at + period).min(context.now() + busy * HEAT_MAX);
        (counted.cold_at >= context.now() + busy).then_some(counted.adds)
    }

    /// The calls come out of [`Self::take_due`], which may be in this same turn.
    pub fn hold(&mut self, context: &mut Context, key: &[u8], calls: &[CallId]) {
        if let Some(waiting) = self.waiting.iter_mut().find(|waiting| *waiting.key == *key) {
            return waiting.calls.extend(calls);
        }
        let due = self.find(key).map_or(context.now(), |counted| counted.next_at);
        if due > context.now() {
            context.agenda.wake(due, Timer::Riders);
        }
        self.waiting.push(Waiting { key: Key::new(key), calls: calls.to_vec(), due });
    }

    /// The calls of one key that have waited long enough, or are enough.
    pub fn take_due(&mut self, context: &Context) -> Option<(Key, Vec<CallId>)> {
        let is_due = |waiting: &Waiting| waiting.due <= context.now() || waiting.calls.len() >= ENOUGH_CALLS;
        let Waiting { key, calls, .. } = self.waiting.remove(self.waiting.iter().position(is_due)?);
        let range = context.map.electorate(context.map.range_of(&key).current_for(&key).id);
        if let Some((counted, range)) = self.find(&key).zip(range) {
            let least = context.timing.star_spacing(context.quorum_lag(range) * 2);
            let least = least.max(context.timing.sparing_star_spacing(context.worst_lag(range)));
            // A gatherer's first calls would otherwise leave one by one, and no star would ever set the spacing.
            let least =
                if context.map.gatherers_of(&key) > 0 { least.max(context.timing.round) } else { least };
            counted.next_at = context.now() + counted.spacing.max(least);
            counted.spacing = counted.spacing * 3 / 4;
        }
        Some((key, calls))
    }

    pub fn spacing(&mut self, key: &[u8]) -> Duration {
        self.find(key).map_or(Duration::ZERO, |counted| counted.spacing)
    }

    pub fn set_spacing(&mut self, key: &[u8], spacing: Duration) {
        self.find(key).into_iter().for_each(|counted| counted.spacing = spacing);
    }

    /// For a node that answers all its calls.
    pub fn clear(&mut self) {
        self.waiting.clear();
    }

    fn find(&mut self, key: &[u8]) -> Option<&mut Counted> {
        let hash = hash(key);
        self.keys.iter_mut().find(|counted| counted.hash == hash)
    }
}

/// The keys of the request's operations of one kind.
pub(super) fn keys_with(request: &Body, is_kind: fn(Action) -> bool) -> impl Iterator<Item = &[u8]> {
    let keys: SmallVec<[_; 8]> = request.keys().collect();
    let steps = request.operations().filter(move |step| is_kind(step.action));
    steps.filter_map(move |step| Some(keys[usize::from(step.cell?)]))
}

/// Keys that collide are only taken for busier than they are.
fn hash(key: &[u8]) -> u64 {
    FixedState::default().hash_one(key)
}
