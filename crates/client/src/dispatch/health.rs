//! What the client thinks of one node.
//!
//! A node is shunned when it goes quiet, breaks, or fails most of what it is given or is outrun on it. It is trusted
//! again once it answers several probes promptly. A probe is a read, so it also fails on a node that is cut off from its
//! peers or far behind them. A trusted node need not run it while it hears its peers, so probes add nothing to a busy one.

use std::time::{Duration, Instant};

use super::pace::Pace;

/// The weight of one answer in the running share of failures.
const FAILURE_WEIGHT: f32 = 1.0 / 32.0;
const PROMPT_PROBES_NEEDED: u32 = 3;
const PROBE_PAUSE: Duration = Duration::from_millis(50);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// The most timeouts between two probes of an address that has never answered.
const UNREACHED_TIMEOUTS_MAX: u32 = 20;
/// After so many probes in a row without success, a connection is of no use.
const FRUITLESS_PROBES_MAX: u32 = 4;
const PENALTY_MIN: Duration = Duration::from_millis(100);
const PENALTY_MAX: Duration = Duration::from_secs(4);

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    Trusted,
    Shunned,
    /// Worse than one that refuses, which may do so for only some of its ranges.
    Silent,
    Broken,
}

pub(super) struct Health {
    pub standing: Standing,
    /// How many requests are waiting for it, as of this tick.
    pub owed: u32,
    /// A request would have gone to it since the last probe.
    pub wanted: bool,
    pub has_answered: bool,
    /// It is in the middle of a large answer.
    pub is_sending: bool,
    /// How long it has owed answers and given none.
    gap: Duration,
    /// The part of that which is unusual. The fewer calls a node has, the further apart its answers are.
    silence: Duration,
    failure_share: f32,
    /// Doubles with each relapse, so that a node that passes probes but fails work is tried rarely.
    penalty: Duration,
    penalty_ends: Instant,
    prompt_probes: u32,
    fruitless_probes: u32,
    probe: Probe,
}

struct Probe {
    number: u32,
    sent: Instant,
    open: bool,
}

impl Health {
    pub fn new(now: Instant) -> Self {
        Self {
            standing: Standing::Trusted,
            owed: 0,
            wanted: false,
            has_answered: false,
            is_sending: false,
            gap: Duration::ZERO,
            silence: Duration::ZERO,
            failure_share: 0.0,
            penalty: PENALTY_MIN,
            penalty_ends: now,
            prompt_probes: 0,
            fruitless_probes: 0,
            probe: Probe { number: 0, sent: now, open: false },
        }
    }

    /// Trusted, and not on its way to being found quiet.
    pub fn is_lively(&self, quiet: Duration) -> bool {
        self.standing == Standing::Trusted && self.silence < quiet / 2
    }

    /// Unlike a node that is merely slow, it does no work that a failover would repeat.
    pub fn is_quiet(&self, quiet: Duration) -> bool {
        self.standing == Standing::Broken || self.silence >= quiet
    }

    /// A firewall that drops packets leaves a connection silent for seconds before it fails.
    pub fn is_out_of_reach(&self) -> bool {
        self.standing == Standing::Broken || self.standing == Standing::Silent && !self.has_answered
    }

    /// True once for each run of probes that had no success.
    pub fn has_proved_useless(&mut self) -> bool {
        let is_useless = self.fruitless_probes > FRUITLESS_PROBES_MAX;
        if is_useless {
            self.fruitless_probes = 0;
        }
        is_useless
    }

    pub fn heard(&mut self) {
        (self.has_answered, self.fruitless_probes) = (true, 0);
        (self.gap, self.silence) = (Duration::ZERO, Duration::ZERO);
        self.standing = self.standing.min(Standing::Shunned);
    }

    /// Counts one request as served in good time, or not.
    pub fn served(&mut self, well: bool, now: Instant) {
        self.failure_share += FAILURE_WEIGHT * (f32::from(!well) - self.failure_share);
        if self.failure_share > 0.5 {
            self.shun(now);
        }
    }

    pub fn broke(&mut self, now: Instant) {
        self.shun(now);
        (self.standing, self.is_sending) = (Standing::Broken, false);
        (self.prompt_probes, self.fruitless_probes) = (0, 0);
    }

    fn shun(&mut self, now: Instant) {
        if self.standing == Standing::Trusted {
            let relapse = now < self.penalty_ends + PENALTY_MAX;
            self.penalty = if relapse { PENALTY_MAX.min(2 * self.penalty) } else { PENALTY_MIN };
            self.penalty_ends = now + self.penalty;
            self.standing = Standing::Shunned;
            self.prompt_probes = 0;
        }
    }

    /// Returns the number of a probe, if one is to be sent now.
    pub fn tick(&mut self, elapsed: Duration, pace: &Pace, now: Instant) -> Option<u32> {
        let (owed, quiet) = (std::mem::take(&mut self.owed), pace.quiet());
        self.gap = if owed > 0 { self.gap + elapsed } else { Duration::ZERO };
        self.silence = self.gap.saturating_sub(pace.usual_gap(owed));
        if self.silence >= quiet {
            self.shun(now);
            self.standing = self.standing.max(Standing::Silent);
        }
        let since = now - self.probe.sent;
        let due = match self.standing {
            Standing::Trusted => self.silence >= quiet / 3 && since >= quiet / 3,
            Standing::Broken if !self.has_answered => {
                self.wanted && since >= PROBE_TIMEOUT * self.probe.number.min(UNREACHED_TIMEOUTS_MAX)
            }
            _ => self.wanted && since >= if self.probe.open { PROBE_TIMEOUT.max(quiet) } else { PROBE_PAUSE },
        };
        due.then(|| {
            self.wanted = false;
            self.fruitless_probes =
                self.fruitless_probes.saturating_add((self.standing != Standing::Trusted).into());
            self.probe = Probe { number: self.probe.number.wrapping_add(1), sent: now, open: true };
            self.probe.number
        })
    }

    /// A node that sheds load works, and no other connection would do better.
    pub fn probe_was_shed(&mut self) {
        self.fruitless_probes = 0;
    }

    pub fn probe_answered(&mut self, number: u32, succeeded: bool, quiet: Duration, now: Instant) {
        if succeeded {
            self.heard();
        } else if self.standing == Standing::Silent {
            self.standing = Standing::Shunned;
        }
        if number != self.probe.number {
            return;
        }
        self.probe.open = false;
        let prompt = succeeded && now - self.probe.sent < quiet;
        self.prompt_probes = if prompt { self.prompt_probes.saturating_add(1) } else { 0 };
        if self.standing != Standing::Trusted
            && self.prompt_probes >= PROMPT_PROBES_NEEDED
            && now >= self.penalty_ends
        {
            self.standing = Standing::Trusted;
            self.failure_share = 0.0;
        }
    }
}
