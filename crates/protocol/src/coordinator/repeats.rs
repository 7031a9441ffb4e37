//! A resend, or a question about its outcome, waits for the attempt that it repeats.
//!
//! An attempt of its own would only line up behind that one, and read the outcome that it leaves (R8). An outcome never
//! changes, so it may be told to all who ask meanwhile. A failure speaks only for its own call: each of the others then
//! begins as it would have.

use std::collections::hash_map::Entry;
use std::time::Duration;

use tessera_model::{Answer, Reply, Uuid};

use super::Coordinator;
use crate::context::Context;
use crate::format::body::Intent;
use crate::{Body, CallId, KeyMap};

/// They wait whether or not they were admitted, so they need a bound of their own.
const REPEATS_MAX: usize = 4;

/// For the UUID of each transaction that is running, its call and those that wait for it.
#[derive(Default)]
pub(super) struct Repeats(KeyMap<Uuid, (CallId, Vec<CallId>)>);

impl Repeats {
    /// No other call with that UUID is.
    pub fn is_first(&self, uuid: Uuid, id: CallId) -> bool {
        self.0.get(&uuid).is_some_and(|(first, _)| *first == id)
    }

    pub fn knows(&self, request: &Body) -> bool {
        request.claim().is_some_and(|claim| self.0.contains_key(&claim.uuid))
    }
}

impl Coordinator {
    /// Whether the new call waits for another. If not, later ones may wait for it.
    pub(super) fn joins(&mut self, context: &mut Context, id: CallId) -> bool {
        let call = &self.calls[id];
        let Some(claim) = call.request.claim() else { return false };
        let (first, repeats) = match self.repeats.0.entry(claim.uuid) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                if let Intent::Run(_) = claim.intent {
                    entry.insert((id, Vec::new()));
                }
                return false;
            }
        };
        let original = self.calls[*first].request.claim().expect("it was found by its claim");
        let is_repeat = claim.home == original.home
            && match claim.intent {
                Intent::Run(_) => claim.intent == original.intent,
                Intent::Close | Intent::Peek => true,
                Intent::Recall(_) => false,
            };
        let has_place = repeats.len() < REPEATS_MAX
            && (call.is_admitted || call.request.weight() <= context.limits.light_bytes());
        if !is_repeat
            || !has_place
            || self.calls[*first].attempt.is_none() && !self.calls[*first].is_riding
            || context.map.has_expired(claim.uuid)
        {
            return false;
        }
        repeats.push(id);
        self.calls[id].wake(context, id, context.timing.repeat_patience());
        true
    }

    /// The call is about to get this reply.
    pub(super) fn end_repeats(&mut self, context: &mut Context, id: CallId, request: &Body, reply: &Reply) {
        let Some(Entry::Occupied(entry)) = request.claim().map(|claim| self.repeats.0.entry(claim.uuid))
        else {
            return;
        };
        if entry.get().0 != id {
            return;
        }
        for repeat in entry.remove().1 {
            let Some(call) = self.calls.get_mut(repeat).filter(|call| call.attempts == 0) else { continue };
            match reply {
                Ok(Answer::Ran { outcome, .. } | Answer::Recorded(outcome)) => {
                    self.finish(context, repeat, Ok(Answer::Recorded(*outcome)))
                }
                Ok(Answer::NotSeen) | Err(_) => call.wake(context, repeat, Duration::ZERO),
            }
        }
    }
}
