//! The core thread's loop: wait for input, run one turn, hand its output to the other threads.

use std::pin::pin;
use std::time::{Duration, Instant};
use std::{mem, thread};

use foldhash::HashMap;
use tessera_protocol::map::Refusal;
use tessera_protocol::{Comparison, Epoch, Failure, Node, Output, Ticket};
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::task::yield_now;
use tokio::time::sleep_until;

use crate::Meter;
use crate::clock::Clock;
use crate::disk::DiskThreads;
use crate::error::Fault;
use crate::inbox::{Command, Input};
use crate::pace::{self, Pace};
use crate::process::Process;
use crate::requests::Callers;

/// How long a stopping node goes on after its last reply, so that the replicas hear how its last
/// attempts ended and need not recover them.
const FAREWELL: Duration = Duration::from_millis(50);

pub struct Driver<'scope, 'env> {
    process: &'env Process,
    disk: DiskThreads<'scope, 'env>,
    node: Node,
    clock: Clock,
    callers: Callers,
    proposers: HashMap<Ticket, (oneshot::Sender<Result<Epoch, Refusal>>, OwnedSemaphorePermit)>,
    comparers: HashMap<Ticket, oneshot::Sender<Option<Comparison>>>,
    /// Of the map last published.
    epoch: Option<Epoch>,
}

impl<'scope, 'env> Driver<'scope, 'env> {
    pub fn new(process: &'env Process, disk: DiskThreads<'scope, 'env>, node: Node, clock: Clock) -> Self {
        let (callers, proposers) = (Callers::new(process.inbox.traffic.clone()), HashMap::default());
        Self { process, disk, node, clock, callers, proposers, comparers: HashMap::default(), epoch: None }
    }

    /// Returns `Ok` when the node was asked to stop, and has.
    pub async fn run(mut self) -> Result<(), Fault> {
        let Process { options, inbox, meters, .. } = self.process;
        let mut pace = Pace::new(options.resources.gather_max, options.resources.busy_rate, Instant::now());
        let mut due = Instant::now();
        let mut stop_at: Option<Instant> = None;
        let mut timer = pin!(sleep_until(due.into()));
        loop {
            if timer.deadline() > due.into() || timer.is_elapsed() {
                timer.as_mut().reset(due.into());
            }
            tokio::select! {
                biased;
                () = inbox.news() => {}
                () = &mut timer => if Instant::now() < due { continue },
            }
            let input = inbox.take(self.node.room());
            let (stop, more) = (input.stop, input.more);
            let start = Instant::now();
            let output = self.turn(input)?;
            let earliest = pace.after_turn(start, pace::work_in(&output));
            self.hand_off(output)?;
            let end = Instant::now();
            meters.add(Meter::Turns, 1);
            meters.note_if_slow("turn", end - start);
            meters.add(Meter::TurnMicroseconds, (end - start).as_micros());

            inbox.offer(self.node.room());
            due = self.clock.deadline(self.node.wake_at());
            if stop {
                let finished = self.callers.is_empty() && self.proposers.is_empty();
                let limit = end + if finished { FAREWELL } else { options.config.timing.request };
                let limit = *stop_at.insert(stop_at.map_or(limit, |earlier| earlier.min(limit)));
                if end >= limit {
                    return Ok(());
                }
                due = due.min(limit);
            }
            // The letters leave.
            yield_now().await;
            let rest = earliest.saturating_duration_since(Instant::now());
            if !more && !rest.is_zero() {
                // Deaf to its sockets, the thread costs those who write to it no wake-up.
                thread::sleep(rest);
                // One yield finds the sockets that are ready, and the next reads them.
                yield_now().await;
                yield_now().await;
            }
        }
    }

    fn turn(&mut self, input: Input) -> Result<Output, Fault> {
        if let Some(fault) = input.fault {
            input.submissions.into_iter().for_each(|(submission, _)| submission.refuse(Failure::NotServing));
            return Err(fault);
        }
        let node = &mut self.node;
        node.set_time(self.clock.now());
        if input.behind {
            node.falls_behind();
        }
        input.completions.into_iter().for_each(|completion| node.complete(completion));
        input.envelopes.into_iter().for_each(|envelope| node.receive(envelope));
        input.unreachable.iter().for_each(|address| node.unreachable(address));
        input
            .submissions
            .into_iter()
            .for_each(|(submission, arrived)| self.callers.submit(submission, arrived, node));
        for (command, permit) in input.commands {
            match command {
                Command::Call(call) => call(node),
                Command::Compare(span, sender) => {
                    let ticket = self.callers.new_ticket();
                    self.comparers.insert(ticket, sender);
                    node.compare(ticket, span);
                }
                Command::Propose(change, sender) => {
                    let ticket = self.callers.new_ticket();
                    self.proposers.insert(ticket, (sender, permit));
                    node.propose(ticket, change);
                }
            }
        }
        Ok(node.poll())
    }

    fn hand_off(&mut self, mut output: Output) -> Result<(), Fault> {
        // The map goes first, so that whoever hears of an epoch finds it there.
        if let Some(map) = self.node.map()
            && self.epoch != Some(map.epoch())
        {
            self.epoch = Some(map.epoch());
            self.process.publish(Some(map));
        }
        self.process.peers.send(mem::take(&mut output.envelopes));
        self.disk.take_from(&mut output)?;
        self.callers.answer(output.replies);
        for (ticket, result) in output.changes {
            let (sender, _) = self.proposers.remove(&ticket).expect("a proposal gets one answer");
            _ = sender.send(result);
        }
        for (ticket, comparison) in output.comparisons {
            _ = self.comparers.remove(&ticket).expect("a comparison gets one answer").send(comparison);
        }
        output.exit.map_or(Ok(()), |exit| Err(exit.into()))
    }
}
