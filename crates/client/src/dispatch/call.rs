//! One request, from when the client takes it until it has a verdict or is given up.

use std::time::{Duration, Instant};

use smallvec::SmallVec;
use tessera_api::pb;
use tokio::sync::oneshot;
use tonic::Code;

use super::pace::Resend;
use crate::error::is_rejection;
use crate::transaction::Body;
use crate::wire::LinkId;
use crate::{Cause, Error, Outcome, RequestId};

/// A socket does not show when bytes have left, so a request is given the time that it takes at 2 Mbit/s.
const TIME_PER_BYTE: Duration = Duration::from_micros(4);

pub(crate) struct Request {
    pub body: Body,
    /// Without an id, it only reads.
    pub has_id: bool,
    pub deadline: Instant,
    pub reply: oneshot::Sender<Result<(Outcome, pb::TransactResponse), Undecided>>,
}

#[derive(Debug, PartialEq)]
pub(crate) struct Undecided {
    /// Some sending may have run.
    pub in_doubt: bool,
    pub cause: Cause,
}

impl Undecided {
    /// If the id is `resumed`, an earlier call may have sent the same request.
    pub fn into_error(self, id: Option<RequestId>, resumed: bool) -> Error {
        let may_have_run = match self.cause {
            // The id has another transaction's outcome, so no sending of this one can run.
            Cause::Refused { code: Code::AlreadyExists, .. } => false,
            // A node that knows all of a request's steps finds the faults that an earlier call's node would have.
            Cause::Refused { code: Code::InvalidArgument, .. } => self.in_doubt,
            _ => self.in_doubt || resumed,
        };
        match (id.filter(|_| may_have_run), self.cause) {
            (Some(id), cause) => Error::Unknown { id, cause },
            (None, Cause::Refused { code, message }) if is_rejection(code) => {
                Error::Rejected { code, message }
            }
            (None, cause) => Error::NotApplied(cause),
        }
    }
}

slotmap::new_key_type! {
    /// Doubles as the tag on the wire. Its upper half is never zero, which leaves those tags to probes.
    pub(super) struct CallId;
}

pub(super) struct Call {
    pub request: Request,
    pub began: Instant,
    /// The index of its home range when it began.
    pub range: usize,
    /// The sendings that have not been answered.
    pub open: SmallVec<[(LinkId, Instant); 2]>,
    /// When to hedge or retry.
    pub due: Instant,
    /// When to look again for a node, after none would do. Keeps sweeps cheap in an outage.
    pub rests_until: Instant,
    /// A sending ended in a way that leaves its fate unknown.
    pub in_doubt: bool,
    pub failures: u32,
    pub last_failure: Option<Box<(LinkId, Cause)>>,
}

impl Call {
    pub fn new(request: Request, range: usize, now: Instant) -> Self {
        let open = SmallVec::new();
        Self {
            request,
            began: now,
            range,
            open,
            due: now,
            rests_until: now,
            in_doubt: false,
            failures: 0,
            last_failure: None,
        }
    }

    pub fn may_have_run(&self) -> bool {
        self.in_doubt || !self.open.is_empty()
    }

    /// Whether its request or its answer may still be on a narrow link, which another copy would have to share.
    /// That link may be one node's alone, so each sending leaves half of its time to others.
    pub fn is_in_transit(&self, now: Instant, is_sending: impl Fn(LinkId) -> bool) -> bool {
        let Request { body, deadline, .. } = &self.request;
        self.open.iter().any(|&(link, sent)| {
            (now - sent < TIME_PER_BYTE * body.bytes.len() as u32 || body.has_reads && is_sending(link))
                && now - sent < *deadline - now
        })
    }

    pub fn give_up(self) {
        let in_doubt = self.may_have_run();
        let cause = self.last_failure.map_or(Cause::Silence, |failure| failure.1);
        let _ = self.request.reply.send(Err(Undecided { in_doubt, cause }));
    }

    pub fn met_overload(&self) -> bool {
        matches!(
            self.last_failure.as_deref(),
            Some((_, Cause::Refused { code: Code::ResourceExhausted, .. }))
        )
    }

    pub fn next_resend(&self) -> Resend {
        if self.open.is_empty() { Resend::Retry } else { Resend::Hedge }
    }

    /// Sent again, it would have no time to get through the same line and then be `served`.
    pub fn is_out_of_time(&self, link: LinkId, now: Instant, served: Duration) -> bool {
        let left = self.request.deadline - now;
        self.open.iter().any(|&(asked, sent)| asked == link && left < now - sent + served)
    }

    pub fn is_open_on(&self, link: LinkId) -> bool {
        self.open.iter().any(|&(asked, _)| asked == link)
    }

    /// It waits only for quiet nodes, and has not been failing elsewhere too.
    pub fn is_stranded(&self, is_quiet: impl Fn(LinkId) -> bool) -> bool {
        !self.open.is_empty() && self.failures <= 1 && self.open.iter().all(|&(link, _)| is_quiet(link))
    }
}
