//! Decides which node gets each request, and when another gets it too. It has no sockets or clocks.
//!
//! A request has no task and no timer: one sweep of the open calls at each tick finds what is due.
//! There are three reasons to send again, and only the first is free:
//!
//! - *Failover*: every node that has the call is quiet, and a lively one is at hand. This moves
//!   load without adding to it. So does the first retry after a node fails a call.
//! - *Hedge*: the answer is late, though the node answers others. That takes a second, unless [`trials`] show that
//!   another node is faster.
//! - *Retry*: the node was overloaded, or the call has failed before. It backs off first.

mod call;
mod health;
mod links;
mod pace;
mod shares;
#[cfg(test)]
mod tests;
mod trials;

use std::sync::Arc;
use std::time::{Duration, Instant};

use slotmap::{DenseSlotMap, Key, KeyData};
use smallvec::SmallVec;
use tessera_access::Role;
use tessera_api::pb;
use tonic::Code;

use self::call::{Call, CallId};
pub(crate) use self::call::{Request, Undecided};
use self::health::Standing;
use self::links::Links;
use self::pace::{Pace, Resend, backoff};
use self::shares::Displaceable;
use crate::error::{is_rejection, refusal};
use crate::wire::{Batch, LinkId};
use crate::{Cause, Epoch, Options, Outcome, Routing, receipt};

pub(crate) const TICK: Duration = Duration::from_millis(5);
/// With very many calls, ticks are skipped so that sweeps take a small share of the time.
const TICK_PER_CALL: Duration = Duration::from_nanos(400);
/// A batch ends with the request that takes it past this, which keeps it within the contract's limit.
const BATCH_BYTES: usize = 256 << 10;
/// Room for this much is made in a batch for each request that waits.
const USUAL_REQUEST_BYTES: usize = 512;
/// A rejected call waits this long for its other sendings, since until they answer it is in doubt.
const LAST_REJECTIONS: Duration = Duration::from_secs(1);
/// With fewer calls open, each keeps to its home: it needs no other connection, and a busy payer keeps one coordinator.
const PAIRED_CALLS_MIN: usize = 8;
const IDLE: Duration = Duration::from_secs(60);

/// What a client has done beyond sending each request once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Sendings after a request's first, for any reason.
    pub resends: u64,
    /// Answers that said ABORTED.
    pub aborts: u64,
    /// Answers that said RESOURCE_EXHAUSTED.
    pub overloads: u64,
}

pub(crate) struct Dispatcher {
    calls: DenseSlotMap<CallId, Call>,
    open_max: usize,
    displaceable: Displaceable,
    links: Links,
    /// Of the keys that the client may read.
    prefixes: Vec<tessera_model::Key>,
    pace: Pace,
    counters: Counters,
    now: Instant,
    ticked: Instant,
    /// When a call last got its verdict.
    decided_at: Option<Instant>,
}

impl Dispatcher {
    pub fn new(seeds: &[Arc<str>], routing: Arc<Routing>, options: &Options, now: Instant) -> Self {
        let identity = options.tls.as_ref().map(|tls| tls.identity()).filter(|it| it.role != Role::Admin);
        Self {
            prefixes: identity.map_or(vec![Default::default()], |identity| identity.prefixes),
            calls: DenseSlotMap::default(),
            open_max: options.open_max.max(1),
            displaceable: Displaceable::default(),
            links: Links::new(seeds, routing, now),
            pace: Pace::new(options.slow),
            counters: Counters::default(),
            now,
            ticked: now,
            decided_at: None,
        }
    }

    pub fn set_time(&mut self, now: Instant) {
        self.now = now;
    }

    pub fn set_routing(&mut self, routing: Arc<Routing>) {
        self.links.set_routing(routing, self.now);
    }

    pub fn submit(&mut self, request: Request) {
        let range = self.links.routing.range_of(request.body.home());
        let call = Call::new(request, range, self.now);
        if call.request.deadline <= self.now {
            return call.give_up();
        } else if self.calls.len() >= self.open_max && !self.displace() {
            let _ = call.request.reply.send(Err(Undecided { in_doubt: false, cause: Cause::Busy }));
            return;
        }
        let id = self.calls.insert(call);
        let written = self.calls[id].request.body.written().filter(|_| self.calls.len() >= PAIRED_CALLS_MIN);
        let of_pair = written.and_then(|ends| self.links.of_pair(ends));
        if let Some(link) = of_pair.or_else(|| self.links.choose(range, |_| false, None)) {
            self.send(id, link);
        }
    }

    pub fn receive(&mut self, link: LinkId, response: pb::TaggedResponse) {
        use pb::tagged_response::Result::{Failure, Response};
        if let Ok(number) = u32::try_from(response.tag) {
            let succeeded = matches!(response.result, Some(Response(_)));
            if matches!(&response.result, Some(Failure(it)) if it.code == Code::ResourceExhausted as i32) {
                self.links[link].health.probe_was_shed();
            }
            return self.links[link].health.probe_answered(number, succeeded, self.pace.quiet(), self.now);
        }
        let id = CallId::from(KeyData::from_ffi(response.tag));
        let (code, message) = match response.result {
            Some(Response(response)) if let Some(outcome) = receipt::outcome(response.outcome.as_ref()) => {
                return self.decided(id, link, outcome, response);
            }
            Some(Failure(failure)) => refusal(failure),
            _ => (Code::Unknown, "the node's answer is not known to this client; upgrade the client".into()),
        };
        let overloaded = code == Code::ResourceExhausted;
        self.counters.overloads += u64::from(overloaded);
        self.counters.aborts += u64::from(code == Code::Aborted);
        let is_about_request = is_rejection(code) || code == Code::FailedPrecondition;
        if overloaded || is_about_request {
            self.links[link].health.heard();
        } else {
            self.links[link].health.served(false, self.now);
        }
        let in_doubt = !(overloaded || code == Code::Aborted || is_about_request);
        self.failed(id, link, in_doubt, Cause::Refused { code, message });
    }

    /// Takes when the last bytes of an unfinished answer came.
    pub fn set_arrival(&mut self, link: LinkId, last: Option<Instant>) {
        self.links[link].health.is_sending = last.is_some_and(|last| self.now < last + trials::PATIENCE);
    }

    pub fn broken(&mut self, link: LinkId, connected: bool, reason: String) {
        self.links[link].health.broke(self.now);
        self.links[link].outbox.clear();
        self.links[link].probe = None;
        let cause = Cause::Connection { address: self.links[link].address.to_string(), reason };
        let calls = self.calls.iter().filter(|(_, call)| call.is_open_on(link));
        for id in calls.map(|(id, _)| id).collect::<Vec<_>>() {
            self.failed(id, link, connected, cause.clone());
        }
    }

    /// To be called every [`TICK`] while there are calls.
    pub fn tick(&mut self) {
        let (elapsed, spacing) = (self.now - self.ticked, TICK_PER_CALL * self.calls.len() as u32);
        if elapsed < spacing {
            return;
        }
        self.ticked = self.now;
        self.pace.pass(elapsed);
        // A longer gap means that this process stood still, which is no fault of the nodes.
        self.judge_nodes(elapsed.min(2 * TICK + spacing));
        self.due_calls().into_iter().for_each(|id| self.attend(id));
    }

    fn judge_nodes(&mut self, elapsed: Duration) {
        for call in self.calls.values() {
            call.open.iter().for_each(|&(link, _)| self.links[link].health.owed += 1);
        }
        for link in &mut self.links.all {
            if let Some(number) = link.health.tick(elapsed, &self.pace, self.now) {
                let request = link.probe_body(&self.links.routing, &self.prefixes, number);
                link.probe = Some((number.into(), request));
            }
            link.outbox.retain(|&id| self.calls.contains_key(id));
        }
    }

    /// Those to give up, and as many to send again as the budget may allow.
    fn due_calls(&self) -> Vec<CallId> {
        let (mut free, mut retries, mut hedges) = (vec![], vec![], vec![]);
        for (id, call) in &self.calls {
            let rested = call.rests_until <= self.now;
            if call.request.deadline <= self.now || rested && self.is_stranded(call) {
                free.push(id);
            } else if rested && call.due <= self.now {
                match call.next_resend() {
                    Resend::Retry => retries.push(id),
                    Resend::Hedge if self.may_hedge(call) => hedges.push(id),
                    Resend::Hedge => {}
                }
            }
        }
        [free, self.affordable(Resend::Retry, retries), self.affordable(Resend::Hedge, hedges)].concat()
    }

    fn attend(&mut self, id: CallId) {
        let call = &self.calls[id];
        if call.request.deadline <= self.now || call.request.reply.is_closed() {
            return self.give_up(id);
        }
        let stranded = self.is_stranded(call);
        let kind = call.next_resend();
        let affordable = call.due <= self.now && self.pace.left(kind) > 0 && self.may_hedge(call);
        if !stranded && !affordable {
            return;
        }
        let waited = call.open.last().map_or(Duration::ZERO, |&(_, sent)| self.now - sent);
        self.calls[id].rests_until = self.now + waited / 8;
        let Some(link) = self.choose(id) else { return };
        let health = &self.links[link].health;
        if stranded && health.is_lively(self.pace.quiet()) {
            self.resend(id, link);
        } else if affordable && (health.standing == Standing::Trusted || !self.has_trusted_sending(id)) {
            self.pace.spend(kind);
            if let Some(&(late, _)) = self.calls[id].open.last().filter(|_| waited < trials::PATIENCE) {
                self.links[late].trials.hedged(self.pace.hedge(), self.now);
            }
            self.resend(id, link);
        }
    }

    fn may_hedge(&self, call: &Call) -> bool {
        !self.is_in_transit(call)
            && call.open.last().is_none_or(|&(link, sent)| {
                self.now - sent >= trials::PATIENCE || self.links[link].trials.allow_hedge(self.now)
            })
    }

    fn is_stranded(&self, call: &Call) -> bool {
        call.is_stranded(|link| self.links[link].health.is_quiet(self.pace.quiet()))
            && !self.is_in_transit(call)
    }

    fn is_in_transit(&self, call: &Call) -> bool {
        call.is_in_transit(self.now, |link| self.links[link].health.is_sending)
    }

    fn has_trusted_sending(&self, id: CallId) -> bool {
        self.calls[id].open.iter().any(|&(link, _)| self.links[link].health.standing == Standing::Trusted)
    }

    fn decided(&mut self, id: CallId, link: LinkId, outcome: Outcome, response: pb::TransactResponse) {
        self.links[link].health.heard();
        let Some(call) = self.calls.remove(id) else { return };
        self.decided_at = Some(self.now);
        if let Some(winner) = call.open.iter().position(|&(asked, _)| asked == link) {
            let (wait, late) = (self.now - call.open[winner].1, self.pace.hedge());
            let retried = (call.failures > 0).then_some(Resend::Retry);
            self.pace.verdict(
                wait,
                if winner > 0 { Some(Resend::Hedge) } else { retried },
                call.met_overload(),
            );
            if wait <= late {
                self.links[link].health.served(true, self.now);
            }
            // Lateness is held against a node only if another did far better. A busy key is as late on all.
            for &(outrun, sent) in &call.open[..winner] {
                if self.now - sent > late.max(2 * wait) {
                    self.links[outrun].health.served(false, self.now);
                    self.links[outrun].trials.won(late, self.now);
                }
            }
        }
        let _ = call.request.reply.send(Ok((outcome, response)));
    }

    fn failed(&mut self, id: CallId, link: LinkId, in_doubt: bool, cause: Cause) {
        let Some(call) = self.calls.get_mut(id).filter(|call| call.is_open_on(link)) else { return };
        let code = if let Cause::Refused { code, .. } = cause { code } else { Code::Unavailable };
        let is_out_of_time =
            code == Code::ResourceExhausted && call.is_out_of_time(link, self.now, self.pace.ample());
        call.open.retain(|&mut (asked, _)| asked != link);
        call.in_doubt |= in_doubt;
        call.failures += 1;
        call.last_failure = Some(Box::new((link, cause)));
        if matches!(code, Code::AlreadyExists | Code::FailedPrecondition) {
            return self.give_up(id);
        } else if is_rejection(code) || is_out_of_time && call.open.is_empty() {
            if call.open.is_empty() {
                return self.give_up(id);
            }
            call.request.deadline = call.request.deadline.min(self.now + LAST_REJECTIONS);
            call.rests_until = call.request.deadline;
            return;
        }
        call.due = self.now + backoff(call.failures);
        if call.open.is_empty()
            && call.failures == 1
            && code != Code::ResourceExhausted
            && let Some(link) = self.choose(id)
        {
            self.resend(id, link);
        }
    }

    fn give_up(&mut self, id: CallId) {
        if let Some(call) = self.calls.remove(id) {
            call.give_up();
        }
    }

    fn choose(&mut self, id: CallId) -> Option<LinkId> {
        let call = &self.calls[id];
        let failed = call.last_failure.as_ref().map(|failure| failure.0);
        self.links.choose(
            self.links.routing.range_of(call.request.body.home()),
            |link| call.is_open_on(link),
            failed,
        )
    }

    fn resend(&mut self, id: CallId, link: LinkId) {
        self.counters.resends += 1;
        self.send(id, link);
    }

    fn send(&mut self, id: CallId, link: LinkId) {
        let call = &mut self.calls[id];
        call.due = self.now + self.pace.hedge() * (1 << (2 * call.open.len().min(3)));
        call.rests_until = self.now;
        call.open.push((link, self.now));
        self.links[link].outbox.push_back(id);
    }

    pub fn links_with_output(&self) -> SmallVec<[LinkId; 16]> {
        let links = (0..).map(LinkId).zip(&self.links.all);
        links.filter(|(_, link)| !link.outbox.is_empty() || link.probe.is_some()).map(|(id, _)| id).collect()
    }

    pub fn poll_batch(&mut self, link: LinkId) -> Option<Batch> {
        let link = &mut self.links[link];
        link.used = self.now;
        let mut batch = Batch::with_capacity(BATCH_BYTES.min(link.outbox.len() * USUAL_REQUEST_BYTES));
        if let Some((tag, probe)) = link.probe.take() {
            // Only a read that has run wins trust back.
            batch.push_probe(tag, &probe, link.health.standing == Standing::Trusted);
        }
        while batch.bytes().len() < BATCH_BYTES
            && let Some(id) = link.outbox.pop_front()
        {
            let Some(call) = self.calls.get(id) else { continue };
            batch.push(id.data().as_ffi(), &call.request.body.bytes, call.request.deadline - self.now);
        }
        (!batch.bytes().is_empty()).then_some(batch)
    }

    pub fn is_busy(&self) -> bool {
        !self.calls.is_empty()
    }

    /// Whether to break the link's connection, because a balancer has led it to a node that does not work,
    /// or because its name may have another IP address by now.
    pub fn wants_another_connection(&mut self, id: LinkId) -> bool {
        let link = &mut self.links[id];
        let is_silent = link.health.standing == Standing::Silent;
        link.health.has_proved_useless()
            && (link.is_balanced || is_silent && link.address.parse::<std::net::SocketAddr>().is_err())
            && !self.calls.values().any(|call| call.is_open_on(id) && self.is_in_transit(call))
    }

    /// Whether the link's stream may be closed.
    pub fn is_idle(&self, link: LinkId) -> bool {
        self.now - self.links[link].used > IDLE && !self.calls.values().any(|call| call.is_open_on(link))
    }

    /// It is trusted, and owes nothing.
    pub fn is_at_rest(&self, link: LinkId) -> bool {
        self.links[link].health.standing == Standing::Trusted
            && !self.calls.values().any(|call| call.is_open_on(link))
    }

    pub fn address(&self, link: LinkId) -> &Arc<str> {
        &self.links[link].address
    }

    pub fn epoch(&self) -> Epoch {
        self.links.routing.epoch
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }
}
