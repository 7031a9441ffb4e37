//! Coordinating the requests that other nodes [forward](super::forwarding), which so share stars.
//!
//! They wait for room as those of this node's own clients do, but in a line of their own, and take at most half of its window.

use std::time::Duration;

use tessera_model::{Failure, NodeId};

use super::Coordinator;
use super::forwarding::{is_fit_to_forward, ranges_of};
use crate::context::{Asker, Context};
use crate::flow::{Capacity, Intake, Party, Taken, Waiting};
use crate::format::forward::{CallName, Forward};
use crate::replica::Replicas;
use crate::{Body, Limits};

pub(super) struct Gathering {
    line: Intake<(NodeId, CallName, Body)>,
    /// The forwarded calls that have begun, and are not answered.
    pub under_way: usize,
}

impl Gathering {
    pub fn new(limits: &Limits) -> Self {
        Self { line: Intake::new(limits), under_way: 0 }
    }
}

impl Coordinator {
    pub fn on_forward(&mut self, context: &mut Context, origin: NodeId, forward: Forward) {
        let Forward { call, timeout_ms, request } = forward;
        if !is_fit_to_forward(&request) || ranges_of(&request, &context.map).is_none() {
            return context.answer(Asker::Origin(origin, call), Err(Failure::NotServing));
        }
        let (bytes, timeout) = (request.weight(), Some(Duration::from_millis(timeout_ms.into())));
        let waiting = Waiting {
            requests: (origin, call, request),
            party: Party::default(),
            count: 1,
            bytes,
            arrived: context.now(),
            timeout,
        };
        refuse(context, self.gathering.line.push(waiting));
    }

    pub fn has_forwarded_requests(&self) -> bool {
        !self.gathering.line.is_empty()
    }

    /// Gathers those whose turn has come.
    pub fn release_forwarded(&mut self, context: &mut Context, replicas: &mut Replicas) {
        loop {
            let capacity = self.admission.capacity(context);
            let share = self.admission.window_size().div_ceil(2).saturating_sub(self.gathering.under_way);
            let capacity = Capacity { room: capacity.room.min(share), ..capacity };
            let Taken { begun, late, more } = self.gathering.line.take(context.now(), capacity);
            refuse(context, late);
            for waiting in begun {
                let (timeout, (origin, call, request)) = (waiting.time_left(context.now()), waiting.requests);
                self.offer(
                    context,
                    replicas,
                    Asker::Origin(origin, call),
                    Party::default(),
                    request,
                    timeout,
                );
            }
            if !more {
                return;
            }
        }
    }

    pub fn decline_forwarded(&mut self, context: &mut Context) {
        for (origin, call, _) in self.gathering.line.drain() {
            context.answer(Asker::Origin(origin, call), Err(Failure::NotServing));
        }
    }
}

fn refuse(context: &mut Context, all: Vec<Waiting<(NodeId, CallName, Body)>>) {
    for Waiting { requests: (origin, call, _), .. } in all {
        context.answer(Asker::Origin(origin, call), Err(Failure::Overloaded));
    }
}
