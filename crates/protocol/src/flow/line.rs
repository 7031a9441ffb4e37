//! Requests that wait for room. Each is refused only once its answer would come too late, or to make room for a newer one.
//!
//! What gathers in a short stall goes through in order. But a line that does not clear would make everyone wait for as long
//! as they can. So such a *standing* line serves its newest first, and the others get the room that those leave.
//!
//! Callers that wait for seconds would so fill a line that no other came to its head in time. So it has three classes,
//! which take turns: long timeouts, short ones, and callers that have named none.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use tessera_model::Instant;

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

/// One or more requests that begin, or are refused, together.
pub struct Waiting<T> {
    pub requests: T,
    pub count: usize,
    pub bytes: usize,
    pub arrived: Instant,
    /// For how long after that their callers will wait.
    pub timeout: Option<Duration>,
}

pub(super) struct Line<T> {
    classes: [Class<T>; 3],
    /// How long a request without a timeout may wait.
    patience: Duration,
    /// How many had begun in the class that was last served.
    round: u64,
}

struct Class<T> {
    waiting: VecDeque<Waiting<T>>,
    requests: usize,
    bytes: usize,
    /// The class with the fewest is next. One that was empty saves up no turns.
    begun: u64,
    stands_until: Instant,
}

impl<T> Line<T> {
    pub fn new(patience: Duration) -> Self {
        let class = |()| Class {
            waiting: VecDeque::new(),
            requests: 0,
            bytes: 0,
            begun: 0,
            stands_until: Instant::default(),
        };
        Self { classes: [(); 3].map(class), patience, round: 0 }
    }

    pub fn requests(&self) -> usize {
        self.classes.iter().map(|class| class.requests).sum()
    }

    pub fn bytes(&self) -> usize {
        self.classes.iter().map(|class| class.bytes).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.classes.iter().all(|class| class.waiting.is_empty())
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.classes.iter().flat_map(|class| &class.waiting).map(|waiting| &waiting.requests)
    }

    pub fn push(&mut self, waiting: Waiting<T>) {
        let class = &mut self.classes[waiting.timeout.map_or(0, |it| 1 + usize::from(it > SHORT_TIMEOUT))];
        class.begun = class.begun.max(self.round);
        class.push(waiting);
    }

    /// The requests whose turn it is. Those before them that would be answered too late go to `late`.
    pub fn next(
        &mut self,
        now: Instant,
        service_time: Duration,
        late: &mut Vec<Waiting<T>>,
    ) -> Option<Waiting<T>> {
        loop {
            let filled = self.classes.iter_mut().filter(|class| !class.waiting.is_empty());
            let class = filled.min_by_key(|class| class.begun)?;
            let stands = now < class.stands_until || now - class.waiting[0].arrived >= STANDING_WAIT;
            let next = class.take(if stands { VecDeque::pop_back } else { VecDeque::pop_front })?;
            if !next.is_late(now, service_time, self.patience) {
                self.round = class.begun;
                class.begun += next.count as u64;
                return Some(next);
            }
            class.refuse(now, next, late);
        }
    }

    /// Moves all that would be answered too late to `late`, wherever they stand.
    pub fn sweep(&mut self, now: Instant, service_time: Duration, late: &mut Vec<Waiting<T>>) {
        let has_refused = now < self.classes[0].stands_until;
        let patience = if has_refused { self.patience.min(STANDING_PATIENCE) } else { self.patience };
        let is_late = |waiting: &Waiting<T>| waiting.is_late(now, service_time, patience);
        for class in self.classes.iter_mut().filter(|class| class.waiting.iter().any(is_late)) {
            for _ in 0..class.waiting.len() {
                let next = class.take(VecDeque::pop_front).expect("it is counted");
                if is_late(&next) { class.refuse(now, next, late) } else { class.push(next) }
            }
        }
    }

    /// Moves the oldest of the longest class to `late`. Returns false if the line is empty.
    pub fn shed(&mut self, now: Instant, late: &mut Vec<Waiting<T>>) -> bool {
        let filled = self.classes.iter_mut().filter(|class| !class.waiting.is_empty());
        let Some(class) = filled.max_by_key(|class| class.requests) else { return false };
        let oldest = class.take(VecDeque::pop_front).expect("it is not empty");
        class.refuse(now, oldest, late);
        true
    }
}

impl<T> Waiting<T> {
    /// How much longer their callers will wait.
    pub fn time_left(&self, now: Instant) -> Option<Duration> {
        self.timeout.map(|timeout| timeout.saturating_sub(now - self.arrived))
    }

    fn is_late(&self, now: Instant, service_time: Duration, patience: Duration) -> bool {
        let longest_wait = |timeout: Duration| {
            timeout.saturating_sub((service_time * SERVICE_MARGIN).max(timeout / RESERVE_DIVISOR))
        };
        now - self.arrived >= self.timeout.map_or(patience, longest_wait)
    }
}

impl<T> Class<T> {
    fn push(&mut self, waiting: Waiting<T>) {
        (self.requests, self.bytes) = (self.requests + waiting.count, self.bytes + waiting.bytes);
        self.waiting.push_back(waiting);
    }

    fn take(&mut self, pop: fn(&mut VecDeque<Waiting<T>>) -> Option<Waiting<T>>) -> Option<Waiting<T>> {
        let waiting = pop(&mut self.waiting)?;
        (self.requests, self.bytes) = (self.requests - waiting.count, self.bytes - waiting.bytes);
        Some(waiting)
    }

    fn refuse(&mut self, now: Instant, waiting: Waiting<T>, late: &mut Vec<Waiting<T>>) {
        // One that came with too little time says nothing about the line.
        if waiting.timeout.is_none_or(|timeout| now - waiting.arrived >= SWEEP_PERIOD.min(timeout)) {
            self.stands_until = now + STANDING_WAIT;
        }
        late.push(waiting);
    }
}
