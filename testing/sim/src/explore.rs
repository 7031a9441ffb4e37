//! Every schedule of a small story, up to some number of mishaps.
//!
//! A run is deterministic, so a schedule is just a list of which *occasions* suffer which mishaps.
//! The occasions are the arrivals of envelopes, bare probes and echoes aside, and the ends of syncs.
//! Each schedule is run from the start, and yields the occasions after its last mishap, those of the
//! recovery from it included. So nothing is sampled: all schedules with no mishap are run, then all
//! with one, and so on, and the first that fails is among the shortest.
//!
//! Whenever a write is answered, its lists are read on another node. Every schedule runs under the
//! monitors, must settle, and has its history checked.

use std::fmt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tessera_model::{Operation, Request, Transaction};
use tessera_protocol::message::Message;

use crate::breach::{Breach, Checked};
use crate::campaign::catching;
use crate::disk::{Job, Lane};
use crate::id::MachineId;
use crate::network::{Parcel, Target};
use crate::script::Script;
use crate::story::{Mishap, Story};
use crate::trace::{Line, Trace};
use crate::world::{Happening, World};

/// Mishaps, each with the number of its occasion.
type Schedule = Vec<(usize, Mishap)>;

#[derive(Clone, Copy)]
enum Occasion {
    Arrival { from: MachineId, to: MachineId },
    Sync(MachineId),
}

pub struct Exploration {
    story: Story,
    /// How many schedules were run with no mishap, with one, and so on.
    counts: Vec<usize>,
    /// The first schedule that failed, how, and its trace.
    failure: Option<(Schedule, Breach, Vec<Line>)>,
}

/// Uses all cores, and stops at the first schedule that fails.
pub fn explore(story: Story, mishaps_max: usize) -> Exploration {
    let (failure, mut counts, mut level) = (OnceLock::new(), vec![], vec![Schedule::new()]);
    while !level.is_empty() && failure.get().is_none() {
        let next = AtomicUsize::new(0);
        let work = || {
            let mut longer = vec![];
            while let Some(schedule) = level.get(next.fetch_add(1, Ordering::Relaxed))
                && failure.get().is_none()
            {
                match catching(true, || play(story, schedule, Trace::default())).flatten() {
                    Ok(_) if schedule.len() == mishaps_max => {}
                    Ok(further) => {
                        longer.extend(further.into_iter().map(|one| [schedule, &[one][..]].concat()))
                    }
                    Err(breach) => drop(failure.set((schedule.clone(), breach))),
                }
            }
            longer
        };
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let longer = std::thread::scope(|scope| {
            let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
            workers.into_iter().flat_map(|worker| worker.join().expect("a run's panics are caught")).collect()
        });
        counts.push(next.into_inner().min(level.len()));
        level = longer;
    }
    let failure = failure.into_inner().map(|(schedule, breach)| {
        let (sender, lines) = std::sync::mpsc::channel();
        let trace = Trace::new(Duration::ZERO..=Duration::MAX, move |line| drop(sender.send(line)));
        catching(true, || play(story, &schedule, trace)).ok();
        (schedule, breach, lines.try_iter().collect())
    });
    Exploration { story, counts, failure }
}

/// Returns every mishap that could follow those of the schedule.
fn play(story: Story, schedule: &[(usize, Mishap)], trace: Trace) -> Checked<Schedule> {
    let mut cluster = Script::traced(story.plan(), trace);
    // By then every stream is live.
    cluster.run_for(cluster.world.plan.timing.quiet * 3);
    let last_occasion = cluster.world.now + story.length();
    let (mut pending, mut further, mut occasions) = (schedule.iter().peekable(), vec![], 0..);
    let (mut writes, mut unanswered, mut end) = (0, vec![], last_occasion);
    loop {
        let calls = story.act(&mut cluster, writes);
        writes += calls.len();
        unanswered.extend(calls);
        for call in unanswered.extract_if(.., |call| cluster.reply(*call).is_some()).collect::<Vec<_>>() {
            cluster.world.read_back(call)?;
        }

        let world = &mut cluster.world;
        if let Some((occasion, number)) =
            world.occasion(last_occasion).and_then(|one| Some((one, occasions.next()?)))
        {
            if let Some(&(_, mishap)) = pending.next_if(|(awaited, _)| *awaited == number) {
                world.befall(occasion, mishap);
                end = end.max(world.now + mishap.length());
            } else if pending.peek().is_none() {
                let possible = story.mishaps().iter().filter(|&&mishap| occasion.admits(mishap));
                further.extend(possible.map(|&mishap| (number, mishap)));
            }
        }
        if !world.step(end)? {
            assert!(pending.peek().is_none(), "a replay meets the same occasions");
            return world.finish().map(|()| further);
        }
    }
}

impl Occasion {
    fn admits(self, mishap: Mishap) -> bool {
        match mishap {
            Mishap::PowerCut(_) | Mishap::Blackout => true,
            Mishap::SlowSync(_) => matches!(self, Self::Sync(_)),
            _ => matches!(self, Self::Arrival { .. }),
        }
    }
}

impl World {
    fn occasion(&self, end: Duration) -> Option<Occasion> {
        let routine = |message: &Message| matches!(message, Message::Probe(_) | Message::Echo(_));
        match *self.upcoming(end)? {
            Happening::Arrival(Parcel { from, to, ref envelope, .. }) => {
                let bare =
                    envelope.messages().next().is_some() && envelope.messages().all(|one| routine(&one));
                (!bare && self.machines[to].process.is_some()).then_some(Occasion::Arrival { from, to })
            }
            Happening::Disk(id, incarnation, Job::Sync) if self.machines[id].incarnation == incarnation => {
                Some(Occasion::Sync(id))
            }
            _ => None,
        }
    }

    fn befall(&mut self, occasion: Occasion, mishap: Mishap) {
        let (Occasion::Arrival { from, to } | Occasion::Sync(from @ to)) = occasion;
        note!(self, None, Fault, "{mishap:?} strikes at {from} -> {to}");
        match mishap {
            Mishap::Loss => drop(self.agenda.take()),
            Mishap::Stall(length) => self.block(length, true, move |one| (one.from, one.to) == (from, to)),
            Mishap::Absence(length) => self.block(length, false, move |one| one.from == to || one.to == to),
            Mishap::SlowSync(length) => {
                self.machines[to].stalled_until[Lane::Journal as usize] = self.now + length
            }
            Mishap::PowerCut(length) => self.cut_power(to, length),
            Mishap::CutShort(length) => {
                self.cut_power(from, length);
                self.block(length, false, move |one| one.from == from);
            }
            Mishap::Blackout => {
                (1..=self.machines.len() as u32).for_each(|id| self.cut_power(MachineId(id), Duration::ZERO))
            }
        }
    }

    fn block(&mut self, length: Duration, holds: bool, test: impl Fn(&Parcel) -> bool + 'static) {
        let rule = self.network.impose(Target::Parcels(Box::new(test)), holds);
        self.after(length, Happening::Lift(rule));
    }

    fn cut_power(&mut self, id: MachineId, length: Duration) {
        self.crash(id, true);
        self.after(length, Happening::Boot(id));
    }

    /// Reads each list that the call wrote to, on the last machine that runs and was not asked.
    fn read_back(&mut self, call: usize) -> Checked {
        let call = &self.clients.history.calls[call];
        let reader = self.running().map(|(id, _)| id).filter(|id| id.0 != call.node).last();
        let (Some(reader), Request::Transact(write)) = (reader, call.request.clone()) else { return Ok(()) };
        // The history orders only what begins strictly later.
        self.run_until(self.now + Duration::from_nanos(1))?;
        for key in write.operations.iter().filter_map(Operation::key) {
            let read =
                Transaction { operations: vec![Operation::Get(key.clone())], ..Transaction::default() };
            self.call(reader, Request::Transact(read), None);
        }
        Ok(())
    }
}

impl Exploration {
    pub fn passed(&self) -> bool {
        self.failure.is_none()
    }
}

impl fmt::Display for Exploration {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { story, counts, failure } = self;
        let Some((schedule, breach, lines)) = failure else {
            return write!(
                f,
                "{story:?}: every schedule passes; by their number of mishaps there are {counts:?}"
            );
        };
        lines.iter().try_for_each(|line| writeln!(f, "{line}"))?;
        write!(f, "{story:?} FAILED after {counts:?} schedules, with {schedule:?}: {breach}")
    }
}
