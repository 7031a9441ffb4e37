//! W7: a replica abstains only once its fellows have proved the rows of the attempt.
//!
//! An abstention lets one witness be believed, and nobody would contradict a wrong row there. So the abstainer first has
//! every current fellow that answers add those rows up (W12), with one question for all the attempts that wait. If they
//! are too many it asks about the whole range, and that answer holds until another voter leaves or returns.

use std::collections::{BTreeMap, BTreeSet};

use tessera_map::Nodes;
use tessera_model::{Instant, NodeId, Span};

use crate::context::Context;
use crate::format::attempt::ShareId;
use crate::format::message::{Opinion, ToRange};

/// Of spans in one question. Each may cost a whole stretch.
const SPANS_MAX: usize = 256;
/// Of the spans that are kept for one attempt. A larger one takes a proof of the whole range.
const BYTES_MAX: usize = 256 << 10;
/// Of attempts that wait, and of those that are proved. Whoever waits for another one asks again.
const ATTEMPTS_MAX: usize = 16_384;
/// Of answers in a row that came after their attempts were forgotten. Each retry would then wait for a new one, for ever.
const LATE_ANSWERS_MAX: u32 = 4;

#[derive(Default)]
pub(crate) struct FellowProofs {
    /// The voters that have been absent since all of this began.
    absent: Nodes,
    /// With their rows, if those are known.
    waiting: BTreeMap<ShareId, Option<Vec<Span>>>,
    question: Option<Question>,
    proved: BTreeSet<ShareId>,
    is_all_proved: bool,
    late_answers: u32,
}

struct Question {
    nonce: u64,
    /// `None` for the whole range.
    attempts: Option<Vec<ShareId>>,
    spans: Vec<Span>,
    opinions: BTreeMap<NodeId, Opinion>,
    ask_at: Instant,
}

impl FellowProofs {
    /// A witness that has just been left alone must prove its rows anew.
    pub fn follow(&mut self, absent: Nodes) {
        if absent != self.absent {
            *self = Self { absent, waiting: std::mem::take(&mut self.waiting), ..Self::default() };
        }
    }

    pub fn cover_all(&self) -> bool {
        self.is_all_proved
    }

    pub fn cover(&self, id: ShareId) -> bool {
        self.is_all_proved || self.proved.contains(&id)
    }

    pub fn want(&mut self, id: ShareId, rows: impl FnOnce() -> Option<Vec<Span>>) {
        if self.waiting.len() == ATTEMPTS_MAX {
            self.waiting.pop_first();
        }
        let has_room = self.waiting.len() < 2 * SPANS_MAX;
        let weight = |span: &Span| size_of::<Span>() + span.start.len() + span.end.len();
        let known = self.waiting.entry(id).or_default();
        if known.is_none() && has_room {
            *known = rows().filter(|spans| spans.iter().map(weight).sum::<usize>() <= BYTES_MAX);
        }
    }

    pub fn hear(&mut self, from: NodeId, nonce: u64, opinion: Opinion) {
        if let Some(question) = self.question.as_mut().filter(|it| it.nonce == nonce) {
            question.opinions.insert(from, opinion);
        }
    }

    /// Ends the question if these voters, who are not absent, have answered it well. Returns the attempts that have waited for it.
    pub fn conclude(&mut self, present: &[NodeId]) -> Vec<ShareId> {
        let has_passed = |question: &mut Question| {
            let mut current = present.iter().map(|node| question.opinions.get(node));
            current.clone().any(|it| it == Some(&Opinion::Passed))
                && current.all(|it| matches!(it, Some(Opinion::Passed | Opinion::NotCurrent)))
        };
        let Some(question) = self.question.take_if(has_passed) else { return vec![] };
        let Some(attempts) = question.attempts else {
            self.is_all_proved = true;
            return std::mem::take(&mut self.waiting).into_keys().collect();
        };
        if self.proved.len() >= ATTEMPTS_MAX {
            self.proved.clear();
        }
        self.proved.extend(&attempts);
        attempts.iter().for_each(|id| _ = self.waiting.remove(id));
        attempts
    }

    /// Call it for each question that has ended. Once too many were late, the next is about the whole range.
    pub fn note_answer(&mut self, is_late: bool) {
        self.late_answers = if is_late { self.late_answers + 1 } else { 0 };
    }

    /// What to send each fellow, if it is time.
    pub fn ask(&mut self, context: &mut Context, range: &Span) -> Option<ToRange> {
        if self.question.is_none() {
            self.question = self.next_question(context, range);
        }
        let question = self.question.as_mut().filter(|it| context.now() >= it.ask_at)?;
        question.ask_at = context.now() + context.timing.fence;
        Some(ToRange::WantProof(question.nonce, question.spans.clone().into()))
    }

    fn next_question(&mut self, context: &mut Context, range: &Span) -> Option<Question> {
        let (mut attempts, mut spans) = (vec![], vec![]);
        for (id, rows) in self.waiting.iter().filter_map(|(id, rows)| Some((*id, rows.as_ref()?))) {
            if spans.len() >= SPANS_MAX {
                break;
            }
            attempts.push(id);
            spans.extend(rows.iter().cloned());
        }
        // With all voters there, an attempt that is merely slow is not worth a proof of everything.
        let is_stuck =
            |id: &ShareId| id.attempt.time + context.timing.stranded_after() < context.clock.time();
        let needs_all = attempts.len() < self.waiting.len()
            && (!self.absent.is_empty() || attempts.is_empty() && self.waiting.keys().any(is_stuck))
            || self.late_answers >= LATE_ANSWERS_MAX && !self.waiting.is_empty();
        let (attempts, spans) = match needs_all {
            true => (None, vec![range.clone(), range.listing()]),
            false if attempts.is_empty() => return None,
            false => (Some(attempts), spans),
        };
        let (nonce, ask_at) = (context.random.u64(..), context.now());
        Some(Question { nonce, attempts, spans, opinions: BTreeMap::new(), ask_at })
    }
}
