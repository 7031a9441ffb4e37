//! What has been heard of one peer, and how soon it answers.
//!
//! There are no heartbeats. Whoever finds itself waiting for a peer probes it, and the peer is as
//! silent as that probe is old.

use std::time::Duration;

use tessera_model::{Instant, Timestamp};

use crate::Timing;
use crate::context::gauges::{Lag, Quickest};
use crate::format::message::Probe;

/// A peer that talks but does not echo is either busy or cannot hear us. It gets this many times as long,
/// up to a bound.
const DEAF_PATIENCE: u32 = 16;
const RETRIES_PER_ROUND_TRIP: usize = 512;

#[derive(Default)]
pub(crate) struct Liveness {
    heard_at: Instant,
    /// For how long since then it has had no chance to be heard.
    excused: Duration,
    /// When one of its packets was last found to be missing.
    gap_at: Option<Instant>,
    /// The connection broke, and nothing has been heard since.
    disconnected: bool,
    broke_at: Instant,
    /// When a packet in its name was last left unread, because it came from a new address.
    turned_away_at: Option<Instant>,
    /// As its last packet said.
    lag: Lag,
    quickest: Quickest,
    /// When it was last sent a packet.
    written_at: Instant,

    probe_due: bool,
    probed_at: Option<Instant>,
    /// Since when it has been probed without a long pause.
    probed_since: Instant,
    /// When the oldest probe without an echo left.
    unanswered_since: Option<Instant>,
    /// When the latest probe with an echo left.
    answered_through: Instant,
    /// The latest turn whose probe was echoed, and what that took.
    echoed: u64,
    round_trip: Duration,
    /// The round trip as it was known before that. Probes that were under way together count as one.
    earlier_round_trip: Duration,
    measured_at: Instant,
    /// Its packets may have piled up unread, until `echoed` has come this far.
    piled_until: u64,

    /// How many attempts it has been asked about again in this round trip, and when that began.
    retries: (usize, Instant),
    /// Its last vote came too late to be worth waiting for.
    votes_late: bool,
}

/// What happens.
impl Liveness {
    pub fn on_packet(&mut self, now: Instant, timing: &Timing) {
        (self.heard_at, self.excused, self.disconnected) = (now, Duration::ZERO, false);
        self.lag.end();
        if self.unanswered_since.is_some_and(|since| now - since >= timing.echo_overdue(self.round_trip)) {
            self.piled_until = self.piled_until.max(self.echoed + 1);
        }
    }

    /// For how long a packet that has just come has waited on its way.
    pub fn time_transit(&mut self, sent: Timestamp, now: Instant) -> Option<Duration> {
        self.quickest.note(sent, now)
    }

    pub fn on_lag(&mut self, lag: Duration, now: Instant, timing: &Timing) {
        self.lag.set(lag, now, timing);
    }

    pub fn on_gap(&mut self, now: Instant) {
        self.gap_at = Some(now);
    }

    pub fn on_turned_away(&mut self, now: Instant) {
        self.turned_away_at = Some(now);
    }

    /// The probe of this turn was echoed, and all that came before the echo has been read.
    pub fn count_echo(&mut self, turn: u64) {
        self.echoed = self.echoed.max(turn);
    }

    pub fn on_echo(&mut self, now: Instant, probe: Probe) {
        self.unanswered_since = None;
        self.answered_through = self.answered_through.max(probe.sent_at);
        if probe.sent_at >= self.measured_at {
            (self.earlier_round_trip, self.measured_at) = (self.round_trip, now);
        }
        self.round_trip = now - probe.sent_at;
        self.quickest.on_echo(self.round_trip);
    }

    pub fn set_votes_late(&mut self, late: bool) {
        self.votes_late = late;
    }

    pub fn want_probe(&mut self) {
        self.probe_due = true;
    }

    /// Returns whether the packet that leaves now carries a probe.
    pub fn take_probe(&mut self, now: Instant, timing: &Timing) -> bool {
        self.written_at = now;
        if self.probe_due {
            if self.probed_at.is_none_or(|at| now - at > timing.absence_memory()) {
                self.probed_since = now;
            }
            self.probed_at = Some(now);
            self.unanswered_since.get_or_insert(now);
        }
        std::mem::take(&mut self.probe_due)
    }

    /// Returns whether it was thought to be connected.
    pub fn disconnect(&mut self, now: Instant) -> bool {
        self.broke_at = now;
        !std::mem::replace(&mut self.disconnected, true)
    }

    /// For so long the peer had no chance to be heard.
    pub fn excuse(&mut self, unheard: Duration) {
        self.excused += unheard;
        self.unanswered_since = self.unanswered_since.map(|since| since + unheard);
    }

    pub fn note_pile(&mut self, turn: u64) {
        self.piled_until = turn;
    }

    pub fn for_new_incarnation(self) -> Self {
        Self { probe_due: self.probe_due, ..Self::default() }
    }

    /// Counts a retry against what the peer is sent in one round trip, and says whether it may go.
    /// The slower a peer answers, the less it is asked, so asking cannot be what keeps it slow.
    pub fn may_retry(&mut self, now: Instant, timing: &Timing) -> bool {
        let (count, since) = &mut self.retries;
        if now - *since >= timing.retry_period(self.round_trip) {
            (*count, *since) = (0, now);
        }
        *count += 1;
        *count <= RETRIES_PER_ROUND_TRIP
    }
}

/// What follows from it.
impl Liveness {
    /// How often [`Self::may_retry`] would now say yes.
    pub fn retries_left(&self, now: Instant, timing: &Timing) -> usize {
        let (count, since) = self.retries;
        RETRIES_PER_ROUND_TRIP.saturating_sub(if now - since < timing.retry_period(self.round_trip) {
            count
        } else {
            0
        })
    }

    pub fn written_at(&self) -> Instant {
        self.written_at
    }

    pub fn heard_at(&self) -> Instant {
        self.heard_at
    }

    pub fn lag(&self) -> Lag {
        self.lag
    }

    pub fn gap_at(&self) -> Option<Instant> {
        self.gap_at
    }

    pub fn probed_at(&self) -> Option<Instant> {
        self.probed_at
    }

    /// Whether what is known of it is no older than about this. Without heartbeats, a peer can be back for long unnoticed.
    pub fn is_known_since(&self, since: Instant, now: Instant, timing: &Timing) -> bool {
        let is_recent = |at: Instant| at + timing.absence_memory() >= since;
        is_recent(self.heard_at.max(self.broke_at))
            || self.probed_at.is_some_and(is_recent) && now - self.probed_since >= timing.quiet
    }

    pub fn votes_late(&self) -> bool {
        self.votes_late
    }

    pub fn owes_echo(&self) -> bool {
        self.unanswered_since.is_some()
    }

    pub fn has_echoed(&self, turn: u64) -> bool {
        self.echoed >= turn
    }

    pub fn last_transit(&self) -> Duration {
        self.quickest.last()
    }

    pub fn answered_through(&self) -> Instant {
        self.answered_through
    }

    pub fn has_piled_up(&self) -> bool {
        self.echoed < self.piled_until
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// One slow echo may have waited for this node, as when that was paused.
    pub fn has_stayed_as_slow_as(&self, round_trip: Duration) -> bool {
        self.round_trip.min(self.earlier_round_trip) >= round_trip
    }

    pub fn delay(&self, now: Instant) -> Duration {
        self.round_trip.max(now - self.unanswered_since.unwrap_or(now))
    }

    /// It has just been heard, and has echoed a recent probe in good time.
    pub fn keeps_writing(&self, now: Instant, timing: &Timing) -> bool {
        now - self.heard_at < timing.long_hold()
            && !self.owes_echo()
            && self.round_trip < timing.least_lag()
            && now - self.measured_at < timing.gossip
    }

    /// When it may be sent another packet, at so many times its lag. One that is far behind cannot even say
    /// so in time, so the echo that it owes counts too, until it writes that it has no lag.
    pub fn next_packet_at(&self, now: Instant, timing: &Timing, factor: f32) -> Instant {
        let (lag, probed_at) = (self.lag.at(now), self.unanswered_since.unwrap_or(now));
        let awaited_since = if lag.is_zero() { probed_at.max(self.heard_at) } else { probed_at };
        self.written_at + timing.packet_pause(lag, now - awaited_since, factor)
    }

    /// It is probed less and less often while it is silent.
    pub fn is_worth_probing(&self, now: Instant, timing: &Timing) -> bool {
        let pause = timing.probe_pause(self.unanswered_for(now, timing));
        self.probed_at.is_none_or(|at| now - at >= pause)
    }

    pub fn silence(&self, now: Instant, timing: &Timing) -> Duration {
        if self.disconnected { Duration::MAX } else { self.unanswered_for(now, timing) }
    }

    pub fn absence(&self, now: Instant, timing: &Timing) -> Duration {
        if self.disconnected {
            (now - self.heard_at).saturating_sub(self.excused).max(self.deaf_for(now, timing))
        } else {
            self.unanswered_for(now, timing)
        }
    }

    /// It may be up at a new address, and silent only because this node does not listen there yet.
    pub fn may_have_moved(&self, now: Instant, timing: &Timing) -> bool {
        self.turned_away_at.is_some_and(|at| now - at < timing.moved_witness_patience())
    }

    /// For an operator: the time since its last packet, unless it sends packets and answers none.
    pub fn quiet_for(&self, now: Instant, timing: &Timing) -> Duration {
        (now - self.heard_at).max(self.deaf_for(now, timing))
    }

    fn unanswered_for(&self, now: Instant, timing: &Timing) -> Duration {
        let Some(since) = self.unanswered_since else { return Duration::ZERO };
        (now - since.max(self.heard_at)).max(self.deaf_for(now, timing))
    }

    /// The part of the wait for an echo that counts however much the peer talks.
    fn deaf_for(&self, now: Instant, timing: &Timing) -> Duration {
        let waited = now - self.unanswered_since.unwrap_or(now);
        (waited / DEAF_PATIENCE).max(waited.saturating_sub(timing.deaf_after()))
    }
}
