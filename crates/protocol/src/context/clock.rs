//! The cluster's time, as one node estimates it.
//!
//! Time affects speed and retention, never order. Each clock is kept as its offset from this
//! process's monotonic clock, so a node whose own wall clock is wrong can carry on with its peers'.
//!
//! The monotonic clock can fail too. A jump of it looks like a pause, and a suspension that it leaves out
//! looks like a jump of the wall clock. After either, all samples *lapse*, and the gap counts as no time.
//! One that runs fast shows as a median that keeps falling back, and then timestamps that lead do not run on.
//! Old samples run fast with it. So they are dropped when a fresh one falls behind, and a node with no fresh one is *adrift*.
//! Until then, its time runs on by no more than the tolerance beyond what another domain has said.
//!
//! A timestamp that has been voted for binds all later ones, so a wild one must never be issued.
//! Each failure domain therefore has one vote on the time, however many nodes it has. A node that has
//! heard from no other domain believes no clock, and goes by the timestamps that it has observed.
//!
//! Samples may be of any age, so they can hold the median back, but not make it leap ahead. That takes a [`Recount`].
//!
//! A pause or a step of a second makes the samples lapse, and a leap of a second takes a recount. When one domain has
//! fallen a second behind, samples older than 3 s are dropped. A node that is adrift asks for the time before each request.
//! If its zone has a majority of some range's replicas, that zone's nodes can tell it the time while the others are silent.

mod recount;

use std::time::Duration;

use smallvec::SmallVec;
use tessera_map::domains::{Domain, Needs, Unit, median};
use tessera_map::{Map, Nodes, union};
use tessera_model::{Instant, NodeId, Now, Timestamp};

use self::recount::{Recount, Vote};
use crate::context::report::ClockReport;

/// A clock this near the median is believed. Samples are late by their time on the way.
const TOLERANCE: Duration = Duration::from_secs(2);
/// The domains that have a vote, and the clocks that make up each one's, this node's own included.
const DOMAINS_MAX: usize = 7;
const CLOCKS_MAX: usize = 3;
/// Timestamps that are ahead of the clocks lose this part of the time that passes, until they are not.
const SLEW_PARTS: Offset = 8;
/// The median may fall back by this much merely because samples were late.
const DRIFT_MIN: Offset = 250_000_000;
/// No one domain takes timestamps this far ahead of the median.
pub(crate) const LEAD_MIN: Duration = TOLERANCE.saturating_add(Duration::from_secs(1));
/// Samples outlast a shorter pause, or step of the wall clock.
const GAP_MIN: Duration = Duration::from_secs(1);
/// The median may rise by this much without a recount.
const RISE_MAX: Offset = 1_000_000_000;
/// Another domain bears out a time if one of its clocks has shown this much less, or more.
const CONFIRMATION_AGE_MAX: Duration = Duration::from_secs(5);
/// Nothing but the monotonic clock vouches for an older sample.
const FRESH_AGE_MAX: Duration = Duration::from_secs(3);

type Offset = i128;
type Samples = SmallVec<[Sample; CLOCKS_MAX]>;

/// What a peer's wall clock showed, and when that was read here.
#[derive(Clone, Copy)]
struct Sample {
    node: NodeId,
    reading: Now,
    /// How far that clock has fallen behind the monotonic one, without being set back.
    lost: Offset,
}

impl Sample {
    /// Returns whether it has now lost so much that one of the two clocks may run at a wrong rate.
    fn renew(&mut self, reading: Now) -> bool {
        if reading.wall >= self.reading.wall {
            self.lost = (self.lost + offset_of(self.reading) - offset_of(reading)).max(0);
        }
        self.reading = reading;
        let is_behind = self.lost >= GAP_MIN.as_nanos().cast_signed();
        if is_behind {
            self.lost = 0;
        }
        is_behind
    }
}

fn offset_of(Now { monotonic, wall }: Now) -> Offset {
    Offset::from(wall.0) - Offset::from(monotonic.0)
}

#[derive(Clone)]
pub(crate) struct Clock {
    now: Now,
    unit: Unit,
    /// This node's own domain, and then the others in the order in which they were heard.
    domains: Vec<(Domain, Samples)>,
    /// The median of the domains' votes, once there are two. It stays where it was while a recount is due.
    median: Option<Offset>,
    /// What recounts have proved, or the least that the votes have come to since.
    proved: Option<Offset>,
    /// The votes come to more than [`RISE_MAX`] above that.
    is_recount_due: bool,
    recount: Option<Recount>,
    /// It has yet to be [greeted](Clock::on_greeting), which will do for the first recount.
    awaits_greeting: bool,
    /// The least offset at which no timestamp that was observed lies in the future.
    observed: Offset,
    /// What the monotonic clock has gained on the median in small steps. It fades, more slowly than a lead does.
    drift: Offset,
    issued: Timestamp,
    is_checked: bool,
    needs: Needs,
    /// When it last had a sample from another domain, or else started.
    heard_at: Instant,
    /// The same, but its own domain counts while that is left to serve alone.
    borne_out_at: Instant,
    /// The time that those samples have shown. No monotonic clock has added to it.
    heard: Timestamp,
    /// Timestamps lead, and another domain's clock has been set back, so this node's clocks are not to blame.
    is_lead_explained: bool,
    /// When it started or its samples lapsed, unless the time has been checked since.
    lapsed_at: Option<Instant>,
    /// Those whose samples have lapsed, until they are asked again.
    lapsed: Nodes,
    /// All that the monotonic clock has counted in gaps.
    gaps: Duration,
}

impl Clock {
    pub fn new(now: Now, map: &Map, me: NodeId) -> Self {
        let mut clock = Self {
            now,
            unit: Unit::Node,
            domains: Vec::new(),
            median: None,
            proved: None,
            is_recount_due: false,
            recount: None,
            awaits_greeting: true,
            observed: Offset::MIN,
            drift: 0,
            issued: Timestamp(0),
            is_checked: false,
            needs: Needs::Nobody,
            heard_at: now.monotonic,
            borne_out_at: now.monotonic,
            heard: Timestamp::MAX,
            is_lead_explained: false,
            lapsed_at: Some(now.monotonic),
            lapsed: Nodes::new(),
            gaps: Duration::ZERO,
        };
        clock.regroup(map, me);
        clock.observe(map.vouched_time());
        clock
    }

    /// Sorts the samples into domains again, because the members have changed.
    pub fn regroup(&mut self, map: &Map, me: NodeId) {
        self.unit = Unit::of(map);
        let own = self.unit.domain(&map.member(me).expect("a member is in its map").profile);
        let former = std::mem::replace(&mut self.domains, vec![(own, Samples::new())]);
        for sample in former.into_iter().flat_map(|(_, samples)| samples) {
            self.admit(map, sample);
        }
        self.count_votes();
        self.follow_replicas(map, me);
    }

    pub fn follow_replicas(&mut self, map: &Map, me: NodeId) {
        self.needs = self.unit.needs_of(me, map);
    }

    /// The node `has_stood_still` if it is late for a timer.
    pub fn set(&mut self, now: Now, has_stood_still: bool) {
        let passed = now.monotonic - self.now.monotonic;
        if has_stood_still && passed >= GAP_MIN || now.wall >= self.now.wall + passed + GAP_MIN {
            return self.lapse(now);
        }
        let (time, observed) = (self.time(), self.at(self.observed));
        self.now = now;
        self.count_votes();
        if self.is_adrift() {
            self.observed = self.offset(time);
            return;
        }
        let passed = passed.as_nanos().cast_signed();
        let runs_fast = self.drift > DRIFT_MIN;
        self.drift = (self.drift - passed / (2 * SLEW_PARTS)).clamp(0, 3 * DRIFT_MIN);
        if self.believed().is_some_and(|believed| self.at(self.observed) > believed) {
            self.observed -= if runs_fast { passed } else { passed / SLEW_PARTS };
        } else {
            self.is_lead_explained = false;
        }
        if !self.is_lead_explained && !self.timestamps_lead() {
            self.observed = self.observed.min(self.offset(self.ceiling().max(observed)));
        }
    }

    /// All that is still known is that the time before the gap has passed.
    fn lapse(&mut self, now: Now) {
        let time = self.time();
        self.gaps += now.monotonic - self.now.monotonic;
        self.lapsed = union(self.peers());
        self.domains.truncate(1);
        self.domains[0].1.clear();
        (self.now, self.median, self.lapsed_at) = (now, None, Some(now.monotonic));
        (self.proved, self.recount) = (None, None);
        (self.is_recount_due, self.awaits_greeting) = (false, false);
        self.observed = self.offset(time);
    }

    /// A packet that may have lain in a queue is a sample only for lack of another, and if it does not look old.
    pub fn sample_if_lacking(&mut self, map: &Map, node: NodeId, wall: Timestamp) {
        if !self.is_checked || wall + GAP_MIN >= self.now.wall && self.samples().all(|it| it.node != node) {
            self.sample(map, node, wall);
        }
    }

    pub fn sample(&mut self, map: &Map, node: NodeId, wall: Timestamp) {
        let reading = Now { wall, ..self.now };
        let known = self.domains.iter_mut().enumerate().find_map(|(index, (_, samples))| {
            Some((index, samples.iter_mut().find(|sample| sample.node == node)?.renew(reading)))
        });
        let admit = || self.admit(map, Sample { node, reading, lost: 0 });
        let Some((index, is_behind)) = known.or_else(admit) else { return };
        let bears_out = index > 0 || self.serves_alone();
        if bears_out {
            if is_behind || self.is_adrift() {
                self.drop_old_samples(|_| true);
            }
            self.borne_out_at = reading.monotonic;
        }
        if index > 0 {
            self.heard_at = reading.monotonic;
        }
        // Otherwise the next turn is soon enough.
        if known.is_none() || self.lapsed_at.is_some() {
            self.count_votes();
        }
        if bears_out {
            self.hear(wall);
        }
    }

    /// A clock that is further behind than old samples can have run ahead is wrong itself, and holds nothing back.
    fn hear(&mut self, wall: Timestamp) {
        let median = self.median.map_or(wall, |median| self.at(median));
        let before = self.heard.min(median);
        self.is_lead_explained |= wall + GAP_MIN < before;
        self.heard = before.max(if wall + 2 * FRESH_AGE_MAX < median { median } else { wall });
    }

    /// How far the time may run on by this node's own clocks.
    fn ceiling(&self) -> Timestamp {
        if self.needs == Needs::Nobody { Timestamp::MAX } else { self.heard + TOLERANCE }
    }

    fn drop_old_samples(&mut self, is_meant: impl Fn(&Sample) -> bool) {
        let (now, own) = (self.now.monotonic, self.domains[0].0);
        let is_old = |sample: &Sample| now - sample.reading.monotonic > FRESH_AGE_MAX && is_meant(sample);
        self.lapsed = union(self.samples().filter(is_old).map(|it| it.node).chain(self.lapsed.clone()));
        self.domains.retain_mut(|(domain, samples)| {
            samples.retain(|sample| !is_old(sample));
            *domain == own || !samples.is_empty()
        });
        self.count_votes();
    }

    /// It has not heard those that it needs for a while, and cannot tell how much time passes. So its timestamps stand still.
    pub fn is_adrift(&self) -> bool {
        self.needs > Needs::Nobody && self.now.monotonic > self.borne_out_at + FRESH_AGE_MAX
    }

    /// Its domain can commit without the others, and does not hear them.
    fn serves_alone(&self) -> bool {
        self.needs < Needs::AnotherDomain && self.now.monotonic > self.heard_at + GAP_MIN
    }

    /// A new sample displaces the oldest of its own domain, and a new domain the oldest other one.
    /// Returns the domain's place, and whether the sample is behind the one that it has [renewed](Sample::renew).
    fn admit(&mut self, map: &Map, sample: Sample) -> Option<(usize, bool)> {
        let member = map.member(sample.node).filter(|_| map.may_speak(sample.node))?;
        let domain = self.unit.domain(&member.profile);
        let index = self.domains.iter().position(|(other, _)| *other == domain).unwrap_or_else(|| {
            if self.domains.len() == DOMAINS_MAX {
                self.domains.remove(1);
            }
            self.domains.push((domain, Samples::new()));
            self.domains.len() - 1
        });
        let samples = &mut self.domains[index].1;
        let is_full = samples.len() + usize::from(index == 0) == CLOCKS_MAX;
        let mut renewed = if is_full { samples.remove(0) } else { sample };
        let is_behind = renewed.renew(sample.reading);
        samples.push(Sample { node: sample.node, ..renewed });
        self.is_checked = true;
        Some((index, is_behind))
    }

    fn count_votes(&mut self) {
        let mut own = Some(self.offset(self.now.wall));
        let vote = |(_, samples): &(Domain, Samples)| {
            median(samples.iter().map(|sample| offset_of(sample.reading)).chain(own.take()))
        };
        let voted = (self.domains.len() > 1).then(|| median(self.domains.iter().map(vote)));
        let median = self.restrain(voted);
        // A larger step is one of clocks that were set.
        let fall = self.median.zip(median).map(|(old, new)| old - new);
        let fall = fall.filter(|fall| fall.unsigned_abs() <= TOLERANCE.as_nanos());
        (self.median, self.drift) = (median, (self.drift + fall.unwrap_or(0)).max(0));
    }

    /// As much of what was voted as may be believed. At first, what timestamps have reached needs no proof.
    fn restrain(&mut self, voted: Option<Offset>) -> Option<Offset> {
        let proved = self.proved.unwrap_or(self.observed);
        self.is_recount_due = voted > Some(proved + RISE_MAX);
        if self.is_recount_due {
            return self.median.max(self.proved);
        }
        (self.proved, self.recount) = (voted.map(|voted| voted.min(proved)), None);
        voted
    }

    /// One that silent peers hold up gives way when others are heard, or it is old.
    fn recount_under_way(&self) -> Option<&Recount> {
        self.recount.as_ref().filter(|recount| {
            recount.awaited().next().is_some()
                && self.samples().count() <= recount.asked
                && self.now.monotonic - recount.began_at <= FRESH_AGE_MAX
        })
    }

    /// Returns whether one has begun.
    pub fn recount_if_due(&mut self) -> bool {
        if !self.is_recount_due || self.awaits_greeting || self.recount_under_way().is_some() {
            return false;
        }
        let peers = self.domains.iter().flat_map(|&(domain, ref samples)| {
            samples
                .iter()
                .map(move |sample| (sample.node, Vote { domain, offset: offset_of(sample.reading) }))
        });
        let own = Vote { domain: self.domains[0].0, offset: offset_of(self.now) };
        self.recount = Some(Recount::begin(self.now.monotonic, own, peers.collect()));
        true
    }

    /// The peers that have yet to answer the recount, if one is due.
    pub fn awaited(&self) -> Nodes {
        match self.recount_under_way() {
            Some(recount) => recount.awaited().collect(),
            None if self.is_recount_due && !self.awaits_greeting => {
                self.samples().map(|sample| sample.node).collect()
            }
            None => Nodes::new(),
        }
    }

    /// The peer's clock showed `wall` after it had met this incarnation, whose own clock has not leapt since it began.
    pub fn on_greeting(&mut self, node: NodeId, wall: Timestamp) {
        let mut others = self.domains[1..].iter().flat_map(|(_, samples)| samples);
        if self.awaits_greeting && others.any(|sample| sample.node == node) {
            self.awaits_greeting = false;
            self.prove(self.offset(wall.min(self.now.wall)));
        }
    }

    fn prove(&mut self, offset: Offset) {
        self.proved = self.proved.max(Some(offset));
        self.count_votes();
    }

    /// The peer's clock showed `wall` after it had the probe that left at that moment.
    pub fn on_echo(&mut self, node: NodeId, probed_at: Instant, wall: Timestamp) {
        self.on_greeting(node, wall);
        let offset = self.offset(wall);
        if let Some(proved) = self.recount.as_mut().and_then(|it| it.on_echo(node, probed_at, offset)) {
            self.prove(proved);
        }
    }

    /// Whether it has ever been compared with any other clock.
    pub fn is_checked(&self) -> bool {
        self.is_checked
    }

    pub fn lapsed_at(&self) -> Option<Instant> {
        self.lapsed_at
    }

    /// Since when the time has wanted a check, if it does.
    pub fn doubted_since(&self) -> Option<Instant> {
        self.lapsed_at.or(self.is_held_back().then_some(self.borne_out_at + TOLERANCE))
    }

    /// Its time has met the ceiling for want of a new sample, and would stamp attempts below the floors.
    fn is_held_back(&self) -> bool {
        self.needs > Needs::Nobody && self.now.monotonic > self.borne_out_at + TOLERANCE
    }

    pub fn end_check(&mut self) {
        self.lapsed_at = None;
    }

    /// Another domain has been heard, and no clock says that it is later.
    pub fn is_undisputed(&self) -> bool {
        self.median.is_some() && !self.is_held_back() && self.latest() <= self.time() + TOLERANCE
    }

    /// The peers whose samples have lapsed, or differ from this node's clock. Those are worth taking again, or one
    /// from a jump that is long over might side with the next domain that goes wrong. For the same reason, a
    /// peer that is ahead of the median loses its vote when it no longer answers.
    pub fn take_peers_to_sample(&mut self) -> Nodes {
        if let Some(median) = self.median {
            self.drop_old_samples(|sample| {
                offset_of(sample.reading) > median + TOLERANCE.as_nanos().cast_signed()
            });
        }
        let (own, lapsed) = (offset_of(self.now), std::mem::take(&mut self.lapsed));
        let dissents = |sample: &Sample| own.abs_diff(offset_of(sample.reading)) > TOLERANCE.as_nanos();
        self.samples().filter(dissents).map(|sample| sample.node).chain(lapsed).collect()
    }

    /// The time that this process has seen pass, which no jump of a clock adds to.
    pub fn uptime(&self) -> Duration {
        (self.now.monotonic - Instant(0)).saturating_sub(self.gaps)
    }

    pub fn monotonic(&self) -> Instant {
        self.now.monotonic
    }

    pub fn wall(&self) -> Timestamp {
        self.now.wall
    }

    /// What the wall clocks say. Unlike [`Clock::time`], it comes back when they are set right.
    pub fn believed(&self) -> Option<Timestamp> {
        let own = self.offset(self.now.wall);
        self.median
            .map(|median| self.at(if own.abs_diff(median) <= TOLERANCE.as_nanos() { own } else { median }))
    }

    /// The same, if another domain has lately said as much. That holds however fast the monotonic clock runs.
    pub fn confirmed(&self) -> Option<Timestamp> {
        let others = self.domains[1..].iter().flat_map(|(_, samples)| samples);
        let said = others.map(|sample| sample.reading.wall).max()?;
        self.believed().filter(|&believed| believed <= said + CONFIRMATION_AGE_MAX)
    }

    /// The time for timestamps.
    pub fn time(&self) -> Timestamp {
        self.at(self.observed)
            .max(self.believed().filter(|_| !self.is_adrift()).unwrap_or_default().min(self.ceiling()))
    }

    /// Whether timestamps have left the clocks behind, as they do only when most clocks are set back.
    pub fn timestamps_lead(&self) -> bool {
        self.median.is_some_and(|median| self.at(self.observed) > self.at(median) + LEAD_MIN)
    }

    /// The median, or the timestamps while they lead. Unlike [`Clock::time`], it does not follow one clock that is a little fast.
    pub fn common_time(&self) -> Option<Timestamp> {
        match self.median {
            _ if self.timestamps_lead() => Some(self.at(self.observed)),
            Some(median) => Some(self.at(median).min(self.ceiling())),
            None => self.serves_alone().then(|| self.time()),
        }
    }

    /// Whether that moment has come, by the time for timestamps or by the median.
    pub fn has_reached(&self, moment: Timestamp) -> bool {
        moment <= self.time() || !self.is_adrift() && Some(moment) <= self.common_time()
    }

    /// A few peers of each domain that has been heard.
    pub fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.samples().map(|sample| sample.node).chain(self.lapsed.iter().copied())
    }

    pub fn unit(&self) -> Unit {
        self.unit
    }

    /// The time by the fastest clock known.
    pub fn latest(&self) -> Timestamp {
        let offsets = self.samples().map(|sample| offset_of(sample.reading));
        self.at(offsets.fold(self.observed, Offset::max)).max(self.now.wall)
    }

    pub fn observe(&mut self, time: Timestamp) {
        self.observed = self.observed.max(self.offset(time));
    }

    /// A time later than any issued before.
    pub fn issue(&mut self) -> Timestamp {
        self.issued = self.time().max(self.issued.next());
        self.issued
    }

    pub fn report(&self) -> Option<ClockReport> {
        Some(ClockReport { own: self.now.wall, median: self.at(self.median?), timestamps: self.time() })
    }

    fn samples(&self) -> impl Iterator<Item = Sample> {
        self.domains.iter().flat_map(|(_, samples)| samples).copied()
    }

    fn offset(&self, time: Timestamp) -> Offset {
        offset_of(Now { wall: time, ..self.now })
    }

    fn at(&self, offset: Offset) -> Timestamp {
        Timestamp((offset + Offset::from(self.now.monotonic.0)).clamp(0, i64::MAX.into()) as u64)
    }
}
