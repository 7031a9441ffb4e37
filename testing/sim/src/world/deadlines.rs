//! Calls that come after their deadlines, and what must hold of each deadline by the true time.

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_model::{Answer, Guard, Reply, Request, RequestId, Test, Timestamp, Transaction, Verdict};

use super::World;
use crate::breach::{Breach, Checked};
use crate::dice::Dice;
use crate::id::MachineId;
use crate::time::{WALL_ORIGIN, ms};

/// How long after its deadline a replica still votes for an attempt.
const GRACE: Duration = ms(100);

#[derive(Default)]
pub struct Deadlines {
    /// When each id was first sent, or `None` if any of its calls was in time.
    late_since: BTreeMap<RequestId, Option<Duration>>,
}

fn deadline_of(guard: &Guard) -> Option<Timestamp> {
    let Test::Before(unix_ms) = guard.test else { return None };
    Some(Timestamp(unix_ms.saturating_mul(1_000_000)))
}

impl World {
    /// Sends a job whose deadline has just passed, to a machine that is likely to have lost track of the time.
    pub fn send_late_job(&mut self) {
        let suspect = self.running().find(|&(id, it)| it.suspended.is_some() || self.machines[id].jump < 0);
        let machine = suspect.map(|(id, _)| id).or_else(|| self.any_running());
        let deadline = self.passed_before(self.now) - self.rng.spread(ms(1)..=ms(200));
        let guard = Guard::before(deadline.0 / 1_000_000);
        let job = self.rng.percent(80).then(|| self.clients.job_under(&guard, WALL_ORIGIN + self.now));
        let keyless =
            || vec![Request::Transact(Transaction { guards: vec![guard], ..Transaction::default() })];
        job.flatten()
            .unwrap_or_else(keyless)
            .into_iter()
            .for_each(|request| self.send_at_once(request, machine));
    }

    /// The latest deadline for which a call at that moment is too late by every clock that has not jumped.
    fn passed_before(&self, moment: Duration) -> Timestamp {
        let sound = self.machines.iter().filter(|machine| !self.monitor.clocks.wild.contains(&machine.id));
        let lag = sound.map(|machine| machine.skew + machine.jump).fold(0, Ord::min).unsigned_abs();
        WALL_ORIGIN + moment - Duration::from_nanos(lag) - GRACE
    }

    fn is_late(&self, transaction: &Transaction, sent: Duration) -> bool {
        transaction.guards.iter().filter_map(deadline_of).any(|deadline| deadline <= self.passed_before(sent))
    }

    pub fn note_deadlines(&mut self, request: &Request) {
        if let Request::Transact(transaction @ Transaction { id: Some(id), .. }) = request {
            let is_late = self.is_late(transaction, self.now);
            let since = self.clients.deadlines.late_since.entry(id.clone()).or_insert(Some(self.now));
            since.take_if(|_| !is_late);
        }
    }

    /// Nothing commits that was sent only after its deadline, and nothing is declined long before it.
    pub fn watch_deadlines(&mut self, id: MachineId, index: usize, reply: &Reply) -> Checked {
        let Ok(answer @ (Answer::Ran { outcome, .. } | Answer::Recorded(outcome))) = reply else {
            return Ok(());
        };
        let (call, late_since) = (&self.clients.history.calls[index], &self.clients.deadlines.late_since);
        let late_since = match (&call.request, answer) {
            (Request::Transact(transaction), Answer::Ran { .. }) => {
                if let Verdict::GuardFailed(guard) = outcome.verdict
                    && let Some(deadline) = deadline_of(&transaction.guards[usize::from(guard)])
                {
                    self.watch_timestamp(id, deadline)?;
                }
                // An earlier call under its id has not run, or this one would have found its outcome.
                Some(call.start).filter(|&sent| self.is_late(transaction, sent))
            }
            (request, _) => request.id().and_then(|id| *late_since.get(id)?),
        };
        if late_since.is_none() || self.monitor.clocks.wild.len() > 1 {
            return Ok(());
        }
        if outcome.verdict == Verdict::Committed {
            return Err(Breach::new(
                "late commit",
                format!("{id} commits #{index}, sent after its deadline"),
            ));
        }
        self.count("watched", "late-calls", 1);
        Ok(())
    }
}
