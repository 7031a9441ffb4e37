//! Faults that pass. They come in *episodes*: a few overlapping faults, a trial, and the cures in any
//! order. The next episode begins at once, so it meets nodes that are still recovering, unless a machine has rebooted.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use rustix::process::Signal;
use strum::{EnumIter, IntoEnumIterator, IntoStaticStr};
use tessera_map::{Map, Range, Step};
use tokio::time::sleep;

use crate::clients::Clients;
use crate::cluster::eventually;
use crate::deck::Deck;
use crate::fleet::Fleet;
use crate::network::Flaw;
use crate::shim::Dial;
use crate::trial::Trial;

const AIM_PATIENCE: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumIter, IntoStaticStr, clap::ValueEnum)]
#[strum(serialize_all = "kebab-case")]
pub enum Fault {
    Kill,
    /// A kill, and a start at once.
    Bounce,
    Terminate,
    KillMajority,
    KillAll,
    /// A kill that takes the node's anchor too.
    PowerCut,
    PowerCutAll,
    /// A power cut, and a start at once.
    Reboot,
    Pause,
    PauseAll,
    Isolate,
    Halve,
    OneWay,
    /// Two groups that cannot reach each other both reach a third.
    Bridge,
    Loss,
    Delay,
    ClockJump,
    ClockJumpAcrossRestart,
    SlowDisk,
    StalledDisk,
    /// Room for reads and deletes, but not for new rows.
    NearlyFullDisk,
    FullDisk,
    AllDisksFull,
    /// Every sync fails.
    FailingSync,
    /// One write is cut short, and fails.
    FailedJournalWrite,
    FailedStoreWrite,
    /// One sync of a table, a manifest or a folder fails.
    FailedStoreSync,
    /// Every read fails, which must cost no row.
    FailingReads,
    /// A pause, after which the blocks that were kept for the node are damaged.
    BacklogFlip,
    OutcomeFlood,
    ResendFlood,
    /// A start on an empty folder while a majority needs the node's own, which it then gets back.
    EmptyFolder,
    /// A start on another node's folder.
    ForeignFolder,
    EmptyDisk,
    /// An empty disk, and the node's own again once the cluster has given that up.
    DisownedDisk,
    /// A copy of the folder's files, from a moment ago.
    OldDisk,
    /// An old disk, while the only peer that it can reach has not seen what it lost.
    OldDiskWithoutWitness,
    /// The same with the old bytes back in the same files, so that only the anchor shows it.
    RollbackWithoutWitness,
    /// The same after a power cut, so that nothing shows it.
    RebootOnSnapshot,
    /// The journal's last pages are zeroed, with the witnesses away likewise.
    LostJournalEnd,
    JournalFlip,
    JournalTailFlip,
    DataFlip,
}

impl Fault {
    /// Whether it leaves a disk that must be replaced.
    pub fn is_damage(self) -> bool {
        use Fault::*;
        self.is_old_disk()
            || matches!(self, EmptyDisk | DisownedDisk | DataFlip)
            || matches!(self, LostJournalEnd | JournalFlip | JournalTailFlip)
    }

    pub fn is_old_disk(self) -> bool {
        use Fault::*;
        matches!(self, OldDisk | OldDiskWithoutWitness | RollbackWithoutWitness | RebootOnSnapshot)
    }

    pub fn lacks_witnesses(self) -> bool {
        use Fault::*;
        matches!(self, OldDiskWithoutWitness | RollbackWithoutWitness | RebootOnSnapshot | LostJournalEnd)
    }

    pub fn is_mix_up(self) -> bool {
        matches!(self, Self::EmptyFolder | Self::ForeignFolder)
    }
}

#[derive(Clone, Copy, Debug, EnumIter)]
enum Cure {
    Network,
    Pauses,
    Disks,
    Deaths,
}

pub struct Nemesis<'a> {
    pub fleet: &'a Fleet,
    pub rng: Rng,
    faults: Deck<Fault>,
    steps: Deck<Option<Step>>,
    /// Machines that certainly cannot vote.
    down: BTreeSet<usize>,
    /// Machines that progress must not depend on.
    unsound: BTreeSet<usize>,
    /// Machines whose process may end.
    failing_disks: BTreeSet<usize>,
    full_disks: BTreeSet<usize>,
    /// Machines that have lost their anchors in this episode.
    rebooted: BTreeSet<usize>,
    flips_backlogs: bool,
    /// The one machine whose clock may be wrong in this round.
    wild_clock: usize,
    /// The one machine whose disk was damaged in this round, and how.
    pub damaged: Option<(usize, Fault)>,
}

impl<'a> Nemesis<'a> {
    pub fn new(fleet: &'a Fleet, faults: &[Fault], rng: Rng) -> Self {
        let steps = [Step::Copying, Step::Joint, Step::New, Step::Splitting, Step::Merging];
        Self {
            fleet,
            rng,
            faults: Deck::new(
                faults.iter().copied().filter(|fault| !fault.is_damage() && !fault.is_mix_up()),
            ),
            steps: Deck::new(steps.iter().chain(&steps[..3]).copied().map(Some).chain([None; 3])),
            down: BTreeSet::new(),
            unsound: BTreeSet::new(),
            failing_disks: BTreeSet::new(),
            full_disks: BTreeSet::new(),
            rebooted: BTreeSet::new(),
            flips_backlogs: false,
            wild_clock: 0,
            damaged: None,
        }
    }

    pub async fn episode(&mut self, clients: &Arc<Clients>) -> Result<()> {
        for _ in 0..self.rng.choice([1, 1, 2, 2, 3, 4]).unwrap_or(1) {
            let Some(fault) = self.faults.deal(&mut self.rng) else { break };
            let target = self.aim(clients, fault).await;
            self.inflict(clients, fault, target)?;
            self.linger(400).await;
        }
        self.linger(2000).await;
        let damaged = self.damaged.map(|(index, _)| index);
        let among = |set: &BTreeSet<usize>| set.iter().copied().chain(damaged).collect::<Vec<_>>();
        let sound = self.fleet.all_but(&[among(&self.down), among(&self.unsound)].concat());
        let alive = self.fleet.all_but(&Vec::from_iter(self.down.iter().copied()));
        say!("  trial, counting on {}", self.names(&sound));
        Trial { fleet: self.fleet, clients, sound, alive }.run().await?;

        if std::mem::take(&mut self.flips_backlogs) {
            self.flip_in_backlogs(&clients.cluster).await;
        }

        let mut cures: Vec<_> = Cure::iter().collect();
        self.rng.shuffle(&mut cures);
        for cure in cures {
            self.cure(cure)?;
            self.linger(150).await;
        }
        self.replace_failed_processes().await?;
        for shim in self.fleet.machines.iter().map(|machine| &machine.shim) {
            (0..shim.get(Dial::CallsFailed))
                .for_each(|_| clients.cluster.tally.add("harm done", "calls failed"));
            shim.set(Dial::CallsFailed, 0);
        }
        (self.down, self.unsound, self.full_disks) = Default::default();
        let rebooted = Vec::from_iter(std::mem::take(&mut self.rebooted));
        self.see_through_reboots(&clients.cluster, rebooted).await?;
        say!("  cured");
        self.linger(600).await;
        Ok(())
    }

    /// Sets the wrong clock right, and chooses the next.
    pub fn end_storm(&mut self) {
        self.fleet.machines[self.wild_clock].shim.set(Dial::ClockSeconds, 0);
        self.wild_clock = self.rng.usize(..self.fleet.machines.len());
    }

    pub async fn linger(&mut self, millis_max: u64) {
        sleep(Duration::from_millis(self.rng.u64(..millis_max))).await;
    }

    /// Waits for a range to reach some step, and picks a machine with a part in it. Every machine is
    /// a coordinator.
    pub async fn aim(&mut self, clients: &Clients, fault: Fault) -> usize {
        let (cluster, step) = (&clients.cluster, self.steps.deal(&mut self.rng).flatten());
        let at_step = |map: &Map| map.ranges().find(|range| range.step() == step).cloned();
        let map = cluster.map_where(|map| at_step(map).is_some(), AIM_PATIENCE).await;
        let (lot, anyone) = (self.rng.usize(..60), self.rng.usize(..self.fleet.machines.len()));
        let aimed = map.and_then(|map| {
            let range = at_step(&map)?;
            let replica = |range: &Range| Some(range.replicas()[lot / 4 % range.replicas().len()]);
            let (role, node) = match (lot % 4, &range.movement) {
                (0, Some(movement)) => ("source", movement.from),
                (1, Some(movement)) => ("target", movement.to),
                (2, _) => ("system replica", replica(map.system_range())),
                _ => ("replica", replica(&range)),
            };
            Some((self.fleet.machine_of(&map, node?)?, role, range.id))
        });
        let target = match (fault, aimed.zip(step)) {
            (Fault::ClockJump | Fault::ClockJumpAcrossRestart, _) => self.wild_clock,
            (_, Some(((target, role, range), step))) => {
                say!("  range {range} is at {step}, with n{} as {role}", target + 1);
                cluster.tally.add("aimed at steps", &step.to_string());
                cluster.tally.add("aimed at roles", role);
                target
            }
            (_, None) => anyone,
        };
        say!("{} n{}", <&str>::from(fault), target + 1);
        cluster.tally.add("faults", fault.into());
        target
    }

    fn inflict(&mut self, clients: &Arc<Clients>, fault: Fault, target: usize) -> Result<()> {
        let (fleet, rng) = (self.fleet, &mut self.rng);
        let (machine, network) = (&fleet.machines[target], &fleet.network);
        let mut others = fleet.all_but(&[target]);
        rng.shuffle(&mut others);
        let (allies, rest) = others.split_at(rng.usize(1..=(others.len() - 2) / 2));
        let group = [&[target], allies].concat();
        let cut = if rng.bool() { Flaw::Silent } else { Flaw::Reset };
        match fault {
            Fault::Kill => self.kill(&[target]),
            Fault::KillAll => self.kill(&fleet.all()),
            Fault::KillMajority => {
                let map = clients.cluster.map();
                let held = fleet.member_on(&map, target).into_iter().flat_map(|node| map.held_by(node));
                let range = rng.choice(held.collect::<Vec<_>>()).unwrap_or(map.system_range());
                let majority = range.replicas().iter().take(range.replicas().len() / 2 + 1);
                self.kill(&majority.filter_map(|&node| fleet.machine_of(&map, node)).collect::<Vec<_>>());
            }
            Fault::Bounce => self.bounce(target)?,
            Fault::PowerCut => self.cut_power(&[target]),
            Fault::PowerCutAll => self.cut_power(&fleet.all()),
            Fault::Reboot => {
                self.cut_power(&[target]);
                self.bounce(target)?;
            }
            Fault::Terminate => {
                machine.signal(Signal::TERM);
                self.unsound.insert(target);
            }
            Fault::Pause => self.pause(&[target]),
            Fault::PauseAll => self.pause(&fleet.all()),
            Fault::Isolate => self.partition(&[target], &others, cut),
            Fault::Halve => self.partition(&group, rest, cut),
            Fault::Bridge => self.partition(&group, &rest[1..], cut),
            Fault::OneWay => {
                let (senders, receivers) =
                    if rng.bool() { (&[target][..], rest) } else { (rest, &[target][..]) };
                network.spoil(senders, receivers, cut);
                self.unsound.insert(target);
            }
            Fault::Loss => {
                let share = rng.u32(1..20);
                self.degrade(&group, &others, Flaw::Loss(share));
            }
            Fault::Delay => {
                let delay = Duration::from_millis(rng.choice([2, 10, 40, 100]).unwrap_or_default());
                self.degrade(&group, &others, Flaw::Delay(delay));
            }
            Fault::ClockJump | Fault::ClockJumpAcrossRestart => {
                let hours = rng.choice([-48, -5, -2, 2, 5, 48]).unwrap_or_default();
                say!("  to {hours:+} hours");
                machine.shim.set(Dial::ClockSeconds, hours * 3600);
                if fault == Fault::ClockJumpAcrossRestart {
                    self.bounce(target)?;
                }
            }
            Fault::SlowDisk => {
                let millis = rng.i64(2..50);
                say!("  {millis} ms for each write and sync");
                machine.shim.set(Dial::DiskDelayMicros, millis * 1000);
            }
            Fault::StalledDisk => {
                machine.shim.set(Dial::DiskStalled, 1);
                self.down.insert(target);
            }
            Fault::NearlyFullDisk => {
                machine.cram(fleet.reserve_bytes / 8 * 7)?;
                self.unsound.insert(target);
            }
            Fault::FullDisk => self.fill_disks(&[target])?,
            Fault::AllDisksFull => self.fill_disks(&fleet.all())?,
            Fault::FailingSync => {
                self.fail_disk(target, Dial::SyncsFail, 1);
                self.down.insert(target);
            }
            Fault::FailedJournalWrite => self.fail_disk(target, Dial::JournalWritesLeft, 50),
            Fault::FailedStoreWrite => self.fail_disk(target, Dial::StoreWritesLeft, 8),
            Fault::FailedStoreSync => self.fail_disk(target, Dial::StoreSyncsLeft, 8),
            Fault::FailingReads => self.fail_disk(target, Dial::ReadsFail, 1),
            Fault::BacklogFlip => {
                self.pause(&[target]);
                self.flips_backlogs = true;
            }
            Fault::OutcomeFlood | Fault::ResendFlood => {
                tokio::spawn(clients.clone().flood(fault == Fault::ResendFlood, Duration::from_millis(700)));
            }
            _ => unreachable!("damage and mix-ups are not in the deck"),
        }
        Ok(())
    }

    fn kill(&mut self, machines: &[usize]) {
        machines.iter().for_each(|&index| self.fleet.machines[index].signal(Signal::STOP));
        machines.iter().for_each(|&index| self.fleet.machines[index].kill());
        self.down.extend(machines);
    }

    fn cut_power(&mut self, machines: &[usize]) {
        self.kill(machines);
        machines.iter().for_each(|&index| self.fleet.machines[index].cut_power());
        self.rebooted.extend(machines);
    }

    fn bounce(&mut self, target: usize) -> Result<()> {
        self.fleet.machines[target].kill();
        if self.down.remove(&target) {
            self.unsound.insert(target);
        }
        self.start(target)
    }

    fn start(&self, index: usize) -> Result<()> {
        self.fleet.machines[index].start(self.failing_disks.contains(&index))
    }

    fn pause(&mut self, machines: &[usize]) {
        machines.iter().for_each(|&index| self.fleet.machines[index].freeze());
        self.down.extend(machines);
    }

    /// Sets the dial to anything from 1 to `most`.
    fn fail_disk(&mut self, target: usize, dial: Dial, most: i64) {
        let machine = &self.fleet.machines[target];
        machine.excuse();
        machine.shim.set(dial, self.rng.i64(1..=most));
        self.failing_disks.insert(target);
        self.unsound.insert(target);
    }

    /// That is no reason to end. Half the nodes can see that they have no room, and the rest find out by writing.
    fn fill_disks(&mut self, machines: &[usize]) -> Result<()> {
        for machine in machines.iter().map(|&index| &self.fleet.machines[index]) {
            machine.shim.set(Dial::DiskFull, 1);
            if self.rng.bool() {
                machine.cram(0)?;
            }
        }
        self.full_disks.extend(machines);
        self.down.extend(machines);
        Ok(())
    }

    /// A machine that shares a range with this one, if any does.
    pub fn partner_of(&mut self, map: &Map, target: usize) -> usize {
        let held = self.fleet.member_on(map, target).into_iter().flat_map(|node| map.held_by(node));
        let data = held.filter(|range| !range.is_system());
        let partners =
            data.flat_map(|range| self.fleet.machines_of(map, range)).filter(|&index| index != target);
        self.rng.choice(partners.collect::<Vec<_>>()).unwrap_or((target + 1) % self.fleet.machines.len())
    }

    fn degrade(&self, few: &[usize], many: &[usize], flaw: Flaw) {
        say!("  between {} and {}: {flaw:?}", self.names(few), self.names(many));
        self.fleet.network.spoil_both_ways(few, many, flaw);
    }

    fn partition(&mut self, few: &[usize], many: &[usize], cut: Flaw) {
        self.degrade(few, many, cut);
        self.unsound.extend(few);
    }

    fn cure(&self, cure: Cure) -> Result<()> {
        let machines = &self.fleet.machines;
        match cure {
            Cure::Network => self.fleet.network.heal(),
            Cure::Pauses => machines.iter().for_each(|machine| machine.signal(Signal::CONT)),
            Cure::Disks => {
                let states = [
                    Dial::DiskDelayMicros,
                    Dial::DiskStalled,
                    Dial::DiskFull,
                    Dial::SyncsFail,
                    Dial::ReadsFail,
                ];
                let countdowns = [Dial::JournalWritesLeft, Dial::StoreWritesLeft, Dial::StoreSyncsLeft];
                for machine in machines {
                    states.iter().chain(&countdowns).for_each(|&dial| machine.shim.set(dial, 0));
                    machine.uncram();
                }
            }
            Cure::Deaths => (0..machines.len()).try_for_each(|index| self.start(index))?,
        }
        Ok(())
    }

    /// A process whose journal failed to sync must end, even though the disk works again. If its disk
    /// was full too, it may instead have begun again from the journal.
    async fn replace_failed_processes(&mut self) -> Result<()> {
        let must_end = |&index: &usize| {
            let machine = &self.fleet.machines[index];
            let failed = machine.shim.get(Dial::JournalSyncsFailed) > 0 && !self.full_disks.contains(&index);
            machine.is_stopping() || (machine.is_running() && failed)
        };
        eventually("nodes end that were told to, or whose sync failed", async || {
            let left: Vec<_> = self.fleet.all().into_iter().filter(must_end).collect();
            ensure!(left.is_empty(), "{} did not", self.names(&left));
            Ok(())
        })
        .await?;
        std::mem::take(&mut self.failing_disks)
            .into_iter()
            .for_each(|index| self.fleet.machines[index].kill());
        self.cure(Cure::Deaths)
    }

    fn names(&self, machines: &[usize]) -> String {
        let names: Vec<_> = machines.iter().map(|&index| self.fleet.machines[index].name.as_str()).collect();
        format!("[{}]", names.join(" "))
    }
}
