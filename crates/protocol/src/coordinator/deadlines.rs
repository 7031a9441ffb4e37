//! Keeps a request that was sent after its `before_unix_ms` from getting a timestamp that meets it.
//!
//! A deadline is judged by the attempt's timestamp, so that all replicas agree. But a coordinator cannot know that its
//! time is right: its machine may have stood still with both clocks. Samples of other clocks are late by an unknown time,
//! so they can show that a moment has come, but never that it has not. Only a clock that is read after the request has
//! arrived can show that. So the call is held while the replicas of its first range are probed.
//!
//! Replicas could not judge this with their votes. One that may have lost a vote has to follow its peers' (R14), and so a
//! late attempt must not get even one.
//!
//! The request goes on once a quorum's clocks have shown less than 0.1 s past the deadline. If the replicas that answer
//! disagree, a few nodes of each zone are probed too. Most must then find the request in time, in as many zones as a quorum
//! has members. Otherwise it is refused, or is stamped too late if the cluster's time has passed the deadline.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tessera_map::{Electorate, Map, Nodes, union};
use tessera_model::{Failure, GenerationId, Instant, NodeId, Scan, Timestamp};

use super::{Coordinator, Forwarding};
use crate::context::{Context, Timer};
use crate::format::body::Action;
use crate::{Body, CallId};

/// A request that is sent just in time has this long to reach the clocks, which may also be a little fast.
const GRACE: Duration = Duration::from_millis(100);

/// How far a call's deadline has been checked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DeadlineCheck {
    Due,
    UnderWay,
    /// It has no deadline but for its timestamp, came in time, or will be stamped too late.
    Over,
}

#[derive(Default)]
pub(super) struct HeldCalls {
    /// By the generation whose voters were asked, and in the order of asking.
    queues: BTreeMap<GenerationId, VecDeque<Held>>,
    timer_at: Instant,
}

#[derive(Clone, Copy)]
struct Held {
    id: CallId,
    before: Timestamp,
    /// The echo of any probe since this turn was written after the call had arrived.
    turn: u64,
    since: Instant,
    until: Instant,
}

enum Finding {
    InTime,
    Passed,
    Refused(Failure),
    /// No quorum has answered yet, nor then for any later call.
    Unanswered,
    /// The clocks disagree, and more of them are awaited.
    Disputed,
}

impl Coordinator {
    /// Holds the call until its deadline is checked. If it `is_riding`, it is then gathered, and otherwise begins alone.
    pub(super) fn check_deadline(&mut self, context: &mut Context, id: CallId) {
        let call = &mut self.calls[id];
        if std::mem::replace(&mut call.deadline_check, DeadlineCheck::UnderWay) == DeadlineCheck::Due {
            let (before, until) = (earliest_deadline(&call.request), call.deadline);
            self.hold(context, Held { id, before, turn: context.turn(), since: context.now(), until });
        }
    }

    fn hold(&mut self, context: &mut Context, held: Held) {
        let Some(request) = self.calls.get(held.id).map(|call| &call.request) else { return };
        let generation = first_generation(request, &context.map);
        let queue = self.unchecked.queues.entry(generation).or_default();
        if queue.back().is_none_or(|last| last.turn < context.turn()) {
            let voters = *context.map.electorate(generation).expect("the generation is open");
            voters.nodes(voters.voters()).for_each(|node| context.probe(node));
        }
        queue.push_back(Held { turn: context.turn(), ..held });
        self.unchecked.set_timer(context);
    }

    /// Lets the held calls go on, or refuses them, as far as the clocks have answered.
    pub fn release_checked(&mut self, context: &mut Context) {
        if self.unchecked.queues.is_empty() {
            return;
        }
        let (mut ended, mut moved) = (Vec::new(), Vec::new());
        self.unchecked.queues.retain(|&generation, queue| {
            let Some(&voters) = context.map.electorate(generation) else {
                moved.extend(queue.drain(..));
                return false;
            };
            let mut index = 0;
            while let Some(&held) = queue.get(index) {
                match held.judge(context, &voters) {
                    Finding::Unanswered => break,
                    Finding::Disputed => index += 1,
                    finding => ended.extend(queue.remove(index).map(|held| (held, finding))),
                }
            }
            !queue.is_empty()
        });
        moved.into_iter().for_each(|held| self.hold(context, held));
        ended.into_iter().for_each(|(held, finding)| self.end_check(context, held, finding));
        self.unchecked.set_timer(context);
    }

    fn end_check(&mut self, context: &mut Context, Held { id, before, .. }: Held, finding: Finding) {
        // A repeat may have been given its outcome meanwhile.
        let Some(call) = self.calls.get_mut(id) else { return };
        match finding {
            Finding::Refused(failure) => return self.finish(context, id, Err(failure)),
            // G1: only this node is now sure to stamp it too late.
            Finding::Passed => {
                context.clock.observe(before);
                call.forwarding = Forwarding::Never;
            }
            _ => {}
        }
        call.deadline_check = DeadlineCheck::Over;
        if call.is_riding { self.gather(id) } else { call.wake(context, id, Duration::ZERO) }
    }
}

impl HeldCalls {
    fn set_timer(&mut self, context: &mut Context) {
        if !self.queues.is_empty() && self.timer_at <= context.now() {
            self.timer_at = context.now() + context.timing.probe_pause(Duration::ZERO);
            context.agenda.wake(self.timer_at, Timer::Riders);
        }
    }
}

impl Held {
    /// Whoever is still awaited is probed again.
    fn judge(&self, context: &mut Context, voters: &Electorate) -> Finding {
        if context.clock.has_reached(self.before) {
            return Finding::Passed;
        } else if voters.quorum(|node| self.is_in_time_by(context, node) == Some(true)) {
            return Finding::InTime;
        }
        let answered = voters.those(|node| self.is_in_time_by(context, node).is_some());
        let mut silent = voters.nodes(voters.voters() - answered);
        voters.nodes(voters.voters() - answered).for_each(|node| context.suspect(node));
        let may_wait = context.now() < self.until;
        if !voters.is_quorum(answered) {
            // Its links may just have come back.
            let is_hasty = context.clock.doubted_since().is_some()
                && context.now() - self.since < context.timing.far_round_trip();
            let may_answer = voters.is_quorum(answered | voters.those(|node| !context.is_absent(node)));
            return if may_wait && (may_answer || is_hasty) {
                Finding::Unanswered
            } else {
                Finding::Refused(Failure::Unreachable(voters.range))
            };
        }
        match silent.all(|node| context.is_quiet(node)).then(|| self.ask_others(context, voters)).flatten() {
            Some(true) => Finding::InTime,
            None if may_wait => Finding::Disputed,
            Some(false) if may_wait && context.awaits_recount() => Finding::Disputed,
            _ => Finding::Refused(Failure::TimeInDoubt),
        }
    }

    /// The voters cannot settle it, so other nodes' clocks count too. Most must find the call in time, and those must be in
    /// as many failure domains as a quorum has members. `None` while an answer is worth waiting for.
    fn ask_others(&self, context: &mut Context, voters: &Electorate) -> Option<bool> {
        let mut asked = union(voters.nodes(voters.voters()).chain(context.clock.peers()).chain([context.me]));
        asked.retain(|node| context.map.may_speak(*node));
        let those = |word| -> Nodes {
            asked.iter().copied().filter(|&node| self.is_in_time_by(context, node) == word).collect()
        };
        let (timely, late, silent) = (those(Some(true)), those(Some(false)), those(None));
        for &node in &silent {
            // A probe that is under way will do, or else its echo brings the next.
            if context.node.links.liveness(node).is_some_and(|peer| peer.owes_echo()) {
                context.suspect(node);
            } else {
                context.probe(node);
            }
        }
        let unit = context.clock.unit();
        let domains: BTreeSet<_> =
            timely.iter().filter_map(|&node| Some(unit.domain(&context.map.member(node)?.profile))).collect();
        let needed = (context.map.settings().replicas / 2 + 1).max(2);
        if domains.len() >= needed && timely.len() > late.len() {
            silent.iter().all(|&node| context.is_quiet(node)).then_some(true)
        } else {
            silent.iter().all(|&node| context.is_absent(node)).then_some(false)
        }
    }

    /// `None` unless that node's wall clock has been read since the call arrived.
    fn is_in_time_by(&self, context: &Context, node: NodeId) -> Option<bool> {
        let wall = if node == context.me {
            context.clock.wall()
        } else {
            context.node.links.get(node)?.wall_clock.read_since(self.turn)?
        };
        Some(wall - GRACE < self.before)
    }
}

/// One that every attempt of the request needs, however narrow its scans are.
fn first_generation(request: &Body, map: &Map) -> GenerationId {
    let of_key = |key| map.range_of(key).current_for(key).id;
    let of_scan = |Scan { span, reverse, .. }| {
        let mut ranges = map.ranges_over(&span);
        let range = if reverse { ranges.next_back() } else { ranges.next() }?;
        Some(range.current.iter().find(|generation| generation.span.overlaps(&span))?.id)
    };
    let key = request.claim().map(|claim| claim.home).or(request.keys().next());
    key.map(of_key)
        .or_else(|| request.scans().filter(|scan| !scan.span.is_empty()).find_map(of_scan))
        .unwrap_or_else(|| of_key(&[]))
}

fn earliest_deadline(request: &Body) -> Timestamp {
    let times = request.deadlines().filter_map(|step| match step.action {
        Action::Before(unix_ms) => Some(Timestamp(unix_ms.saturating_mul(1_000_000))),
        _ => None,
    });
    times.min().expect("only a deadline is checked")
}
