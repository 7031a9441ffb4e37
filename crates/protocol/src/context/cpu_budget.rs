//! One budget for the processor time of all that a node does beside short transactions.
//!
//! 1. Such a [`Chore`] goes in small pieces, and each is charged by its bytes.
//! 2. Together they get a share of a core, which the node's [`pressure`] sets. Those that are under way have equal parts of it.
//! 3. Each piece also has a longest wait, which its caller chooses so that the work gains on the writers. That is zero for
//!    work that transactions are waiting for, which is counted but not held back.
//!
//! Work of the state machine calls [`Context::spend`] after each piece. Work of the store's threads is [`held`] on its way to
//! them, which to its caller looks like a slow disk. `journal/decisions/cpu-budget.md` has the measurements.

mod held;
mod pressure;

use std::time::Duration;

use strum::{EnumCount, IntoEnumIterator};
use tessera_model::Instant;

use self::held::Held;
use self::pressure::{Pressure, SHARE_MIN};
use super::Context;
use super::report::{Chore, CpuReport};
use crate::Timing;

/// What any piece costs beside its bytes.
const PIECE: Duration = Duration::from_micros(50);

impl Chore {
    /// Roughly, and with what the piece makes other nodes do, unless they are charged for that themselves.
    fn cost(self, bytes: usize) -> Duration {
        let nanos_per_byte = match self {
            Self::Replay => 25,
            Self::Blocks | Self::Proof => 5,
            Self::Summaries | Self::Scan => 12,
            Self::Copy | Self::Base | Self::Comparison => 20,
        };
        PIECE + Duration::from_nanos(nanos_per_byte * bytes as u64)
    }
}

#[derive(Default)]
pub(crate) struct CpuBudget {
    pressure: Pressure,
    accounts: [Account; Chore::COUNT],
    held: Held,
}

#[derive(Clone, Copy, Default)]
struct Account {
    /// When all its pieces so far are paid for.
    paid_at: Instant,
    /// It has counted as under way, and as held back, until these times.
    active_until: Instant,
    held_until: Instant,
    spent: Duration,
}

impl CpuBudget {
    /// Of a core, for all chores together. It is endless if nothing would gain by their waiting.
    fn share(&self, chore: Chore, now: Instant, timing: &Timing) -> f64 {
        match chore {
            // A replica that replays answers nobody, so only the other threads of its machine need to be spared.
            Chore::Replay => self.pressure.share_of_cores(now, timing),
            // All are asked for at once, and one turn could give them all before any wait had shown their cost.
            Chore::Summaries if self.pressure.has_transactions(now) => SHARE_MIN,
            _ => self.pressure.share(now, timing),
        }
    }

    fn paid_after(&self, chore: Chore, cost: Duration, now: Instant, timing: &Timing) -> Instant {
        let is_active = |other| other == chore || now < self.accounts[other as usize].active_until;
        let share = self.share(chore, now, timing) / Chore::iter().filter(|&it| is_active(it)).count() as f64;
        if share.is_infinite() {
            return now;
        }
        let paid_at = self.accounts[chore as usize].paid_at.min(now + timing.longest_chore_debt());
        let earliest = Instant::default() + (now - (Instant::default() + timing.chore_burst()));
        paid_at.max(earliest) + cost.div_f64(share)
    }

    fn charge(&mut self, chore: Chore, cost: Duration, now: Instant, timing: &Timing) {
        let paid_at = self.paid_after(chore, cost, now, timing);
        let account = &mut self.accounts[chore as usize];
        (account.paid_at, account.active_until) = (paid_at, paid_at.max(now));
        account.spent += cost;
    }

    fn note_wait(&mut self, chore: Chore, wait: Duration, now: Instant, timing: &Timing) {
        if wait >= timing.notable_chore_wait() {
            self.accounts[chore as usize].held_until = now + timing.held_chore_memory();
        }
    }

    /// When the chore's next piece is due, which may have passed.
    pub fn due_at(&self, chore: Chore, now: Instant) -> Instant {
        if self.pressure.has_transactions(now) { self.accounts[chore as usize].paid_at } else { now }
    }
}

impl Context {
    /// Charges a piece of work, and returns when its caller's next piece may begin. Callers of one chore so take turns.
    pub fn spend(&mut self, chore: Chore, bytes: usize, longest_rest: Duration) -> Instant {
        let (now, cost) = (self.now(), chore.cost(bytes));
        let rest = (self.node.cpu.paid_after(chore, cost, now, &self.timing) - now).min(longest_rest);
        self.on_node(move |Context { node, timing, .. }| {
            node.cpu.charge(chore, cost, now, timing);
            node.cpu.note_wait(chore, rest, now, timing);
        });
        now + rest
    }

    /// How many may begin now, of a chore whose pieces are charged only when they have ended.
    pub(super) fn pieces_due(&self, chore: Chore) -> usize {
        let (cpu, now) = (&self.node.cpu, self.now());
        if now < cpu.due_at(chore, now) { 0 } else { cpu.share(chore, now, &self.timing).ceil() as usize }
    }

    pub(super) fn note_chore_wait(&mut self, chore: Chore, wait: Duration) {
        let now = self.now();
        self.node.cpu.note_wait(chore, wait, now, &self.timing);
    }

    pub fn share_of_large_reads(&self) -> f64 {
        self.node.cpu.pressure.share_of_large_reads(self.now(), &self.timing)
    }

    /// Some of its pieces have lately had to wait.
    pub fn holds_back(&self, chore: Chore) -> bool {
        self.now() < self.node.cpu.accounts[chore as usize].held_until
    }

    /// For some seconds, transactions have had to wait long for this node's thread or for its machine's cores.
    pub fn is_full(&self) -> bool {
        self.node.cpu.pressure.is_full(self.now())
    }

    /// For some seconds, they have waited long enough for chores to get less than a core.
    pub fn is_short_of_time(&self) -> bool {
        self.node.cpu.pressure.lasting_wait() > self.timing.easy_wait()
    }

    /// A write or a read of one key has come, which chores must give way to.
    #[inline]
    pub fn note_transaction(&mut self) {
        self.node.cpu.pressure.note_transaction();
    }

    pub fn note_core_wait(&mut self, wait: Duration) {
        self.node.cpu.pressure.note_core_wait(wait);
    }

    pub(super) fn gauge_pressure(&mut self) {
        let (now, packet_wait) = (self.now(), self.node.lag_gauge.mean_wait());
        self.node.cpu.pressure.note_turn(packet_wait, now, &self.timing);
    }

    pub fn cpu_report(&self) -> CpuReport {
        let CpuBudget { pressure, accounts, .. } = &self.node.cpu;
        CpuReport {
            is_full: self.is_full(),
            wait: pressure.lasting_wait(),
            held_back: Chore::iter().filter(|&chore| self.holds_back(chore)).collect(),
            spent: Chore::iter().zip(accounts.map(|account| account.spent)).collect(),
        }
    }
}
