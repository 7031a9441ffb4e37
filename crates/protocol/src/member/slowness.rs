//! Finding out that this node is slow, so that clients take their requests to others.
//!
//! A slow voter delays nobody, but a slow coordinator delays all its calls. A node's *delay* is how long its packets wait
//! and its syncs take. It is slow if that stays far above its peers', or while it catches up. It then has itself flagged in
//! the map, and is [ranked](tessera_map::routing) last. None of this carries safety. See `journal/decisions/slow-nodes.md`.
//!
//! Far above means three times as long. No node is flagged while a third are flagged and up. A flag lasts for 8 s after the
//! node is prompt again, and up to nine minutes after relapses.

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_map::{Change, union};
use tessera_model::{Instant, NodeId};

use super::Member;
use crate::context::Context;
use crate::format::message::Message;

/// A node compares itself with no more peers.
const PEERS_MAX: usize = 8;
/// A flag takes so many looks in a row, so that a pause or a burst brings none.
const LATE_LOOKS: u32 = 3;
const BEHIND_LOOKS: u32 = 2;
/// A node that coordinates nothing may be prompt only for that reason. So each flag for its delay lasts four times as
/// long as the last, up to so many times over.
const RELAPSES_MAX: u32 = 4;
/// A node whose turns take this share of its time is prompt only until it is given another's work.
const FULL_SHARE: f32 = 0.8;

#[derive(Default)]
pub(super) struct Slowness {
    looked_at: Instant,
    /// The time that the syncs since the last look took, and their number.
    syncs: (Duration, u32),
    /// The mean of the last period that had any.
    sync_time: Duration,
    /// The time that the turns since the last look took, and whether those of the last period left none to spare.
    worked: Duration,
    is_full: bool,
    turn_at: Instant,
    /// The sum of the squares of the seconds by which turns have come late since the last look.
    overslept: f32,
    /// What that cost a packet on average, in the last period. A node cannot see how long they lie in its sockets.
    stall_time: Duration,
    /// Those that were last asked, with what they have answered lately.
    peers: BTreeMap<NodeId, Option<(Duration, Instant)>>,
    late_looks: u32,
    behind_looks: u32,
    /// When a look last found anything amiss. `None` before the first.
    amiss_at: Option<Instant>,
    was_flagged: bool,
    relapses: u32,
    flagged_at: Instant,
}

impl Slowness {
    /// Call it before the journal hears of the sync.
    pub fn note_sync(&mut self, context: &Context) {
        if let Some(since) = context.journal.syncing_since() {
            self.syncs = (self.syncs.0 + (context.now() - since), self.syncs.1 + 1);
        }
    }

    pub fn note_work(&mut self, took: Duration) {
        self.worked += took;
    }

    fn note_turn(&mut self, context: &Context) {
        let (now, before) = (context.now(), std::mem::replace(&mut self.turn_at, context.now()));
        let due = context.agenda.next_timer_at().map_or(now, |at| at.clamp(before.min(now), now));
        self.overslept += (now - due).as_secs_f32().powi(2);
    }

    pub fn on_ask(&self, context: &mut Context, from: NodeId) {
        let least = if self.is_full { context.timing.full_delay() } else { Duration::ZERO };
        let micros = (context.mean_wait().max(self.stall_time) + self.sync_time).max(least).as_micros();
        context.send(from, Message::Delay(micros.try_into().unwrap_or(u32::MAX)));
    }

    pub fn on_delay(&mut self, context: &Context, from: NodeId, micros: u32) {
        if let Some(answer) = self.peers.get_mut(&from) {
            *answer = Some((Duration::from_micros(micros.into()), context.now()));
        }
    }

    /// A slow sync says nothing of a node that has since been idle.
    fn take_delay(&mut self, context: &Context) -> Duration {
        let (took, count) = std::mem::take(&mut self.syncs);
        let sync_time = took.checked_div(count).inspect(|&mean| self.sync_time = mean);
        let period = context.now() - std::mem::replace(&mut self.looked_at, context.now());
        self.is_full = std::mem::take(&mut self.worked) >= period.mul_f32(FULL_SHARE);
        let stall_time = std::mem::take(&mut self.overslept) / period.as_secs_f32() / 2.0;
        self.stall_time = Duration::try_from_secs_f32(stall_time).unwrap_or_default();
        context.mean_wait().max(self.stall_time) + sync_time.unwrap_or_default()
    }

    /// The median of the peers', if most have answered. Those that have not may be the slowest.
    fn usual_delay(&self, context: &Context) -> Option<Duration> {
        let answers = self.peers.values().flatten();
        let fresh = answers.filter(|&&(_, at)| context.now() - at < context.timing.lag_memory());
        let mut delays = Vec::from_iter(fresh.map(|&(delay, _)| delay));
        delays.sort_unstable();
        (delays.len() * 2 > self.peers.len()).then(|| delays[(delays.len() - 1) / 2])
    }

    /// It asks those that could take over its ranges. Flagged ones are spared the work that the others have. A replica of
    /// a hot key asks only the others, since all of them are late beside the rest, and would hand the key round in vain.
    fn ask(&mut self, context: &mut Context) {
        let mut peers = match context.map.hottest_range_of(context.me) {
            Some(range) => range.holders(),
            None => union(context.map.held_by(context.me).flat_map(|range| range.holders())),
        };
        peers.retain(|&mut node| node != context.me && !context.map.is_slow(node) && !context.is_down(node));
        let sample = peers.iter().step_by(peers.len().div_ceil(PEERS_MAX).max(1));
        self.peers = sample.map(|&node| (node, self.peers.get(&node).copied().flatten())).collect();
        self.peers.keys().for_each(|&node| context.send(node, Message::AskDelay));
    }

    /// What the map should say instead, if anything.
    fn judge(&mut self, context: &Context, delay: Duration, is_behind: bool) -> Option<bool> {
        let (timing, now, is_flagged) = (&context.timing, context.now(), context.map.is_slow(context.me));
        let usual = self.usual_delay(context);
        let is_late = delay >= timing.slow_delay() && usual.is_some_and(|usual| delay > usual * 3);
        let is_prompt = delay < timing.slow_delay() / 2 || usual.is_none_or(|usual| delay <= usual * 2);
        if is_flagged && !self.was_flagged && self.late_looks > 0 {
            let is_relapse = now - self.flagged_at < timing.slow_flag_time(RELAPSES_MAX);
            self.relapses = if is_relapse { (self.relapses + 1).min(RELAPSES_MAX) } else { 1 };
        } else if is_flagged && !self.was_flagged {
            self.relapses = 0;
        }
        self.was_flagged = is_flagged;
        self.late_looks = if is_late { self.late_looks + 1 } else { 0 };
        self.behind_looks = if is_behind { self.behind_looks + 1 } else { 0 };
        self.amiss_at.take_if(|_| is_behind || !is_prompt || !is_flagged);
        let calm = now - *self.amiss_at.get_or_insert(now);
        if is_flagged {
            self.flagged_at = now;
            (calm >= timing.slow_flag_time(self.relapses)).then_some(false)
        } else {
            let is_slow = self.late_looks >= LATE_LOOKS || self.behind_looks >= BEHIND_LOOKS;
            (is_slow && context.map.has_room_for_slow_flag()).then_some(true)
        }
    }
}

impl Member {
    /// In each turn, before its timers. It sets no timer, so an idle node looks only when it gossips.
    pub(super) fn watch_slowness(&mut self) {
        let context = &self.context;
        self.slowness.note_turn(context);
        if context.now() - self.slowness.looked_at < context.timing.slowness_period()
            || !context.map.version().has_slow_flags()
        {
            return;
        }
        let (delay, is_behind) = (self.slowness.take_delay(context), self.refuses_requests());
        if let Some(is_slow) = self.slowness.judge(context, delay, is_behind) {
            self.request_changes(vec![Change::Slow(self.context.me, is_slow)]);
        }
        if delay >= self.context.timing.slow_delay() / 2 {
            self.slowness.ask(&mut self.context);
        }
    }

    /// A replica that is behind does not count if its range has no better.
    fn refuses_requests(&self) -> bool {
        !self.context.is_fit_to_coordinate() || self.replicas.any_defers_to_peers(&self.context)
    }
}
