//! Requests that wait for room. Each is refused only once its answer would come too late, or to make room for a newer one.
//!
//! What gathers in a short stall goes through in order. But a line that does not clear would make everyone wait for as long
//! as they can. So such a *standing* line serves its newest first, and the others get the room that those leave.
//!
//! Callers that wait for seconds would so fill a line that no other came to its head in time. So callers take turns, and
//! so do the *classes* of each. A connection has three: long timeouts, short ones, and requests that have named none. Each class
//! stands by itself, and the caller who has most in a full line pays for it.

#[cfg(test)]
mod tests;
mod turns;

use std::collections::VecDeque;
use std::time::Duration;

use tessera_model::Instant;

use self::turns::{Queue, Turns};

/// How often the requests in a line are looked at, to refuse those that are late.
pub const SWEEP_PERIOD: Duration = Duration::from_millis(10);
const SHORT_TIMEOUT: Duration = Duration::from_secs(1);
/// A refusal leaves this share of a timeout, so that its caller still learns that nothing was applied.
const RESERVE_DIVISOR: u32 = 8;
/// Most requests take less than so many times the mean.
const SERVICE_MARGIN: u32 = 2;
/// A class stands once its oldest has waited this long, and for as long after it has refused a request.
const STANDING_WAIT: Duration = Duration::from_millis(250);
/// For as long after a refusal, requests without a timeout wait no longer than this. Newer ones go first, so their turn
/// would hardly come, and meanwhile they would keep the places that their connections have for answers.
const STANDING_PATIENCE: Duration = Duration::from_millis(40);
/// So many bytes of a request count as another request.
const BYTES_PER_COST: usize = 4 << 10;

/// One or more requests that begin, or are refused, together.
pub struct Waiting<T> {
    pub requests: T,
    pub party: Party,
    pub count: usize,
    pub bytes: usize,
    pub arrived: Instant,
    /// For how long after that their callers will wait.
    pub timeout: Option<Duration>,
}

/// Whose a request is. The numbers mean nothing, and are only compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Party {
    pub caller: u64,
    pub connection: u64,
}

pub(super) struct Line<T> {
    /// By caller, and then by connection and kind of timeout.
    classes: Turns<u64, Turns<(u64, u8), Class<T>>>,
    /// How long a request without a timeout may wait.
    patience: Duration,
    requests: usize,
    bytes: usize,
}

struct Class<T> {
    waiting: VecDeque<Waiting<T>>,
    /// The costs of all of them.
    cost: usize,
    stands_until: Option<Instant>,
}

impl<T> Line<T> {
    pub fn new(patience: Duration) -> Self {
        Self { classes: Turns::default(), patience, requests: 0, bytes: 0 }
    }

    pub fn requests(&self) -> usize {
        self.requests
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.classes.is_empty()
    }

    /// It is empty, and none of its classes has lately stood.
    pub fn is_blank(&self) -> bool {
        self.classes.is_blank()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        let classes = self.classes.queues().flat_map(Turns::queues);
        classes.flat_map(|class| &class.waiting).map(|waiting| &waiting.requests)
    }

    pub fn push(&mut self, waiting: Waiting<T>) {
        let kind = waiting.timeout.map_or(0, |it| 1 + u8::from(it > SHORT_TIMEOUT));
        (self.requests, self.bytes) = (self.requests + waiting.count, self.bytes + waiting.bytes);
        self.classes.fill(waiting.party.caller).fill((waiting.party.connection, kind)).push(waiting);
    }

    /// The requests whose turn it is. Those before them that would be answered too late go to `late`.
    pub fn next(
        &mut self,
        now: Instant,
        service_time: Duration,
        late: &mut Vec<Waiting<T>>,
    ) -> Option<Waiting<T>> {
        let (mut next, earlier) = (None, late.len());
        while next.is_none() && !self.is_empty() {
            let take = |class: &mut Class<T>| {
                let stands = class.has_refused(now) || now - class.waiting[0].arrived >= STANDING_WAIT;
                let next = class.take(if stands { VecDeque::pop_back } else { VecDeque::pop_front })?;
                if next.is_late(now, service_time, self.patience) {
                    class.refuse(now, next, late);
                    return None;
                }
                let cost = next.cost() as u64;
                Some((next, cost))
            };
            next = self.classes.serve(|caller| caller.serve(take)).map(|(next, _)| next);
        }
        self.note_gone(late[earlier..].iter().chain(&next));
        next
    }

    /// Moves all that would be answered too late to `late`, wherever they stand.
    pub fn sweep(&mut self, now: Instant, service_time: Duration, late: &mut Vec<Waiting<T>>) {
        let earlier = late.len();
        let mut sweep = |class: &mut Class<T>| {
            class.stands_until.take_if(|until| *until <= now);
            let patience =
                if class.has_refused(now) { self.patience.min(STANDING_PATIENCE) } else { self.patience };
            let is_late = |waiting: &Waiting<T>| waiting.is_late(now, service_time, patience);
            if class.waiting.iter().any(is_late) {
                for _ in 0..class.waiting.len() {
                    let next = class.take(VecDeque::pop_front).expect("it is counted");
                    if is_late(&next) { class.refuse(now, next, late) } else { class.push(next) }
                }
            }
        };
        self.classes.sweep(|caller| caller.sweep(&mut sweep));
        self.note_gone(&late[earlier..]);
    }

    /// Moves the oldest of the largest caller's largest class to `late`. Returns false if the line is empty.
    pub fn shed(&mut self, now: Instant, late: &mut Vec<Waiting<T>>) -> bool {
        let earlier = late.len();
        let shed = |class: &mut Class<T>| {
            class.take(VecDeque::pop_front).map(|oldest| class.refuse(now, oldest, late))
        };
        self.classes.take_from_largest(
            |caller| caller.queues().map(|class| class.cost).sum(),
            |caller| caller.take_from_largest(|class| class.cost, shed),
        );
        self.note_gone(&late[earlier..]);
        late.len() > earlier
    }

    fn note_gone<'a>(&mut self, gone: impl IntoIterator<Item = &'a Waiting<T>>)
    where
        T: 'a,
    {
        for waiting in gone {
            (self.requests, self.bytes) = (self.requests - waiting.count, self.bytes - waiting.bytes);
        }
    }
}

impl<T> Waiting<T> {
    /// How much longer their callers will wait.
    pub fn time_left(&self, now: Instant) -> Option<Duration> {
        self.timeout.map(|timeout| timeout.saturating_sub(now - self.arrived))
    }

    fn cost(&self) -> usize {
        self.count + self.bytes / BYTES_PER_COST
    }

    pub(super) fn is_late(&self, now: Instant, service_time: Duration, patience: Duration) -> bool {
        let longest_wait = |timeout: Duration| {
            timeout.saturating_sub((service_time * SERVICE_MARGIN).max(timeout / RESERVE_DIVISOR))
        };
        now - self.arrived >= self.timeout.map_or(patience, longest_wait)
    }
}

impl<T> Default for Class<T> {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), cost: 0, stands_until: None }
    }
}

impl<T> Queue for Class<T> {
    fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    fn is_blank(&self) -> bool {
        self.is_empty() && self.stands_until.is_none()
    }
}

impl<T> Class<T> {
    fn push(&mut self, waiting: Waiting<T>) {
        self.cost += waiting.cost();
        self.waiting.push_back(waiting);
    }

    fn take(&mut self, pop: fn(&mut VecDeque<Waiting<T>>) -> Option<Waiting<T>>) -> Option<Waiting<T>> {
        let waiting = pop(&mut self.waiting)?;
        self.cost -= waiting.cost();
        Some(waiting)
    }

    fn has_refused(&self, now: Instant) -> bool {
        Some(now) < self.stands_until
    }

    fn refuse(&mut self, now: Instant, waiting: Waiting<T>, late: &mut Vec<Waiting<T>>) {
        // One that came with too little time says nothing about the line.
        if waiting.timeout.is_none_or(|timeout| now - waiting.arrived >= SWEEP_PERIOD.min(timeout)) {
            self.stands_until = Some(now + STANDING_WAIT);
        }
        late.push(waiting);
    }
}
