//! What has happened so far to each request that is under way, and how its time divides into stages.

use std::collections::hash_map::Entry;
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;
use strum::{EnumCount, EnumIter, IntoStaticStr};
use tessera_model::{AttemptId, Instant, Ticket};
use tessera_protocol::Body;
use tessera_protocol::trace::{Heard, Phase};

/// Of a wide attempt's answers only the last are kept, since those were waited for.
const ANSWERS_MAX: usize = 64;
/// The votes and parts of two ranges.
const USUAL_ANSWERS: usize = 10;

/// In the order in which a request goes through them. Those from `Quorum` to `Parts` are of its last attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Stage {
    /// Until a turn takes it.
    Inbox,
    /// Until its ranges and keys have room for its first attempt.
    Line,
    /// It had no attempt: it read one key, waited for a request that it repeats, or was refused in a line.
    NoAttempt,
    EarlierAttempts,
    Quorum,
    LastVote,
    SecondRound,
    Parts,
    /// The turn that made the answer.
    Answer,
}

#[derive(Clone, Debug)]
pub struct Attempt {
    pub id: AttemptId,
    pub began: Instant,
    pub quorum: Option<Instant>,
    pub second_round: Option<Instant>,
    pub decided: Option<Instant>,
    pub has_committed: bool,
    pub answers: Vec<(Instant, Heard)>,
    /// How many shared it.
    pub requests: u32,
    unanswered: u32,
}

struct Request {
    body: Body,
    arrived: Instant,
    taken: Instant,
    attempts: SmallVec<[AttemptId; 1]>,
}

/// An attempt is kept for as long as one of its requests is, so the limits on requests bound this too.
#[derive(Default)]
pub struct Timelines {
    requests: HashMap<Ticket, Request>,
    attempts: HashMap<AttemptId, Attempt>,
}

/// Of a request that has just been answered.
#[derive(Clone, Copy)]
pub struct Timeline<'a> {
    request: &'a Request,
    attempts: &'a HashMap<AttemptId, Attempt>,
    ended: Instant,
}

impl Timelines {
    pub fn open(&mut self, ticket: Ticket, body: Body, arrived: Instant, taken: Instant) {
        self.requests.insert(ticket, Request { body, arrived, taken, attempts: SmallVec::new() });
    }

    pub fn begin(&mut self, id: AttemptId, ticket: Ticket, now: Instant) {
        let Some(request) = self.requests.get_mut(&ticket) else { return };
        request.attempts.push(id);
        let attempt = self.attempts.entry(id).or_insert_with(|| Attempt {
            id,
            began: now,
            quorum: None,
            second_round: None,
            decided: None,
            has_committed: false,
            answers: Vec::with_capacity(USUAL_ANSWERS),
            requests: 0,
            unanswered: 0,
        });
        attempt.requests += 1;
        attempt.unanswered += 1;
    }

    pub fn hear(&mut self, id: AttemptId, heard: Heard, now: Instant) {
        let Some(Attempt { answers, .. }) = self.attempts.get_mut(&id) else { return };
        if answers.len() == ANSWERS_MAX {
            answers.drain(..ANSWERS_MAX / 2);
        }
        answers.push((now, heard));
    }

    pub fn reach(&mut self, id: AttemptId, phase: Phase, now: Instant) {
        let Some(attempt) = self.attempts.get_mut(&id) else { return };
        attempt.has_committed |= phase == Phase::Committed;
        let reached = match phase {
            Phase::Quorum => &mut attempt.quorum,
            Phase::SecondRound => &mut attempt.second_round,
            Phase::Committed | Phase::Aborted => &mut attempt.decided,
        };
        reached.get_or_insert(now);
    }

    pub fn close(&mut self, ticket: Ticket, ended: Instant, look: impl FnOnce(Timeline)) {
        let Some(request) = self.requests.remove(&ticket) else { return };
        look(Timeline { request: &request, attempts: &self.attempts, ended });
        for id in request.attempts {
            if let Entry::Occupied(mut attempt) = self.attempts.entry(id) {
                attempt.get_mut().unanswered -= 1;
                if attempt.get().unanswered == 0 {
                    attempt.remove();
                }
            }
        }
    }
}

impl<'a> Timeline<'a> {
    pub fn body(self) -> &'a Body {
        &self.request.body
    }

    pub fn arrived(self) -> Instant {
        self.request.arrived
    }

    pub fn took(self) -> Duration {
        self.ended - self.request.arrived
    }

    pub fn attempts(self) -> impl DoubleEndedIterator<Item = &'a Attempt> {
        self.request.attempts.iter().map(move |id| &self.attempts[id])
    }

    /// They add up to all that it [took](Self::took). `last_turn` is when the turn began that answered it.
    pub fn stages(self, last_turn: Instant) -> [Duration; Stage::COUNT] {
        let Request { arrived, taken, .. } = *self.request;
        let mut ends = [last_turn; Stage::COUNT];
        let mut end = |stage: Stage, at| ends[stage as usize] = at;
        end(Stage::Inbox, taken);
        end(Stage::Line, taken);
        if let Some((first, last)) = self.attempts().next().zip(self.attempts().next_back()) {
            let decided = last.decided.unwrap_or(last_turn);
            let voted = last.second_round.unwrap_or(decided).min(decided);
            end(Stage::Line, first.began);
            end(Stage::NoAttempt, first.began);
            end(Stage::EarlierAttempts, last.began);
            end(Stage::Quorum, last.quorum.unwrap_or(voted).min(voted));
            end(Stage::LastVote, voted);
            end(Stage::SecondRound, decided);
        }
        end(Stage::Answer, self.ended);
        let mut start = arrived;
        ends.map(|end| end - std::mem::replace(&mut start, end))
    }
}

#[cfg(test)]
pub mod tests {
    use tessera_model::{GenerationId, Key, NodeId, RequestId, Timestamp, Uuid};
    use tessera_protocol::trace::Said;

    use super::*;

    pub fn body() -> Body {
        tessera_model::Request::Close(RequestId { home: Key::new("k"), uuid: Uuid([7; 16]) }).into()
    }

    fn attempt(number: u64) -> AttemptId {
        AttemptId { time: Timestamp(number), ..AttemptId::default() }
    }

    fn close(timelines: &mut Timelines, ticket: u64, at: u64) -> [u128; Stage::COUNT] {
        let mut stages = None;
        timelines.close(Ticket(ticket), Instant(at + 1), |one| stages = Some(one.stages(Instant(at))));
        stages.unwrap().map(|stage| stage.as_nanos())
    }

    #[test]
    fn requests_that_share_an_attempt_each_get_their_own_stages_and_leave_nothing_behind() {
        let mut timelines = Timelines::default();
        (1..=3).for_each(|ticket| timelines.open(Ticket(ticket), body(), Instant(ticket), Instant(10)));
        (1..=2).for_each(|ticket| timelines.begin(attempt(1), Ticket(ticket), Instant(12)));
        for (phase, at) in [(Phase::Quorum, 15), (Phase::Quorum, 19), (Phase::Committed, 19)] {
            timelines.reach(attempt(1), phase, Instant(at));
        }
        assert_eq!(close(&mut timelines, 1, 24), [9, 2, 0, 0, 3, 4, 0, 5, 1]);

        timelines.begin(attempt(2), Ticket(2), Instant(24));
        for (phase, at) in [(Phase::Quorum, 30), (Phase::SecondRound, 37), (Phase::Committed, 40)] {
            timelines.reach(attempt(2), phase, Instant(at));
        }
        assert_eq!(close(&mut timelines, 2, 50), [8, 2, 0, 12, 6, 7, 3, 10, 1]);
        assert_eq!(close(&mut timelines, 3, 50), [7, 0, 40, 0, 0, 0, 0, 0, 1]);
        timelines.reach(attempt(2), Phase::Committed, Instant(60));
        assert!(timelines.requests.is_empty() && timelines.attempts.is_empty());
    }

    #[test]
    fn a_wide_attempt_keeps_its_last_answers() {
        let mut timelines = Timelines::default();
        timelines.open(Ticket(1), body(), Instant(0), Instant(0));
        timelines.begin(attempt(1), Ticket(1), Instant(0));
        let heard = Heard { from: NodeId(1), generation: GenerationId(1), said: Said::Vote };
        (0..1000).for_each(|at| timelines.hear(attempt(1), heard, Instant(at)));
        let answers = &timelines.attempts[&attempt(1)].answers;
        assert!(answers.len() <= ANSWERS_MAX && answers.last().unwrap().0 == Instant(999));
        assert_eq!(close(&mut timelines, 1, 1000), [0, 0, 0, 0, 1000, 0, 0, 0, 1]);
    }
}
