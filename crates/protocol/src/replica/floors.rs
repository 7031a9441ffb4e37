//! Fences, floors and forgetting (R10, R12). There is no leader and no round of requests.
//!
//! 1. Now and then a busy replica *fences* the ids that it saw a while ago, and says so in its
//!    stream. The others follow suit. A closing generation is fenced whole.
//! 2. Whoever has followed a quorum's streams past a fence knows every attempt below it that can
//!    ever commit. When those are finished, it has *reached* that floor, and reports it. Attempts
//!    that stay unfinished become exceptions.
//! 3. What a quorum has reached may be *forgotten*. That happens at once if every holder has reached
//!    it. Otherwise the stragglers get a moment, and then the effects go to the backlog for them.

mod beginnings;
mod reports;
mod rounds;

use tessera_model::{GenerationId, Timestamp};

use self::beginnings::Beginnings;
use self::reports::Reports;
use self::rounds::Rounds;
use super::group::Group;
use super::records::{Record, Records};
use super::streams::Streams;
use crate::context::Context;
use crate::context::report::Event;
use crate::format::attempt::ShareId;
use crate::format::floor::{Floor, Floors};
use crate::format::message::Progress;

const EXCEPTIONS_MAX: usize = 1 << 16;

/// A replica's own floors, as [`Progress`] describes them, and what each holder has said of its own.
#[repr(C)]
pub(super) struct FloorTracker {
    reached: Floors,
    gone: Floors,
    forgotten: Floors,
    /// It has not reached floors that others have forgotten, and must not execute.
    behind: bool,
    /// A quorum may have fenced more than has been reached.
    may_rise: bool,
    reports: Reports,
    rounds: Rounds,
    beginnings: Beginnings,
}

/// Why a replica has no record of an attempt, and will never have one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Closed {
    /// R13: forgotten is not the same as never seen.
    Gone,
    /// It is below a floor that was reached without it.
    Invalid,
}

impl FloorTracker {
    pub fn new(group: &Group) -> Self {
        Self {
            reached: Floors::default(),
            forgotten: Floors::default(),
            gone: Floors::default(),
            behind: false,
            may_rise: false,
            reports: Reports::new(group),
            rounds: Rounds::default(),
            beginnings: Beginnings::default(),
        }
    }

    pub fn reached(&self) -> &Floors {
        &self.reached
    }

    pub fn forgotten(&self) -> &Floors {
        &self.forgotten
    }

    pub fn gone(&self) -> &Floors {
        &self.gone
    }

    pub fn is_behind(&self) -> bool {
        self.behind
    }

    /// R19: the range is being handed over, and the old set may have committed attempts that are not applied here. Until they
    /// are, the replica neither votes for, runs nor reads anything in the new generation.
    #[inline]
    pub fn awaits_handover(&self, group: &Group, generation: Option<GenerationId>) -> bool {
        let is_open = |old| Some(old) != generation && !self.reached.of(old).is_complete();
        group.is_system() && group.range.handed_over().is_some_and(is_open)
    }

    pub fn closed(&self, id: ShareId) -> Option<Closed> {
        let Self { gone, reached, .. } = self;
        gone.covers(id).then_some(Closed::Gone).or_else(|| reached.covers(id).then_some(Closed::Invalid))
    }

    pub fn on_fence_followed(&mut self) {
        self.may_rise = true;
    }

    pub fn may_rise(&self) -> bool {
        self.may_rise
    }

    /// Raises the floors to a quorum's fences, and if `impatient` as far as they can go. Returns whether they rose.
    /// The replica must be current.
    pub fn reach(
        &mut self,
        context: &mut Context,
        group: &Group,
        records: &Records,
        streams: &Streams,
        impatient: bool,
    ) -> bool {
        let mut floors = Floors::default();
        self.may_rise = false;
        for generation in group.range.generations() {
            let fenced = streams.fenced_by_quorum(generation, |fence| fence.bound);
            let reached = self.reached.of(generation.id);
            // Even an exception is lifted only under such a fence: a copy or a restart leaves
            // exceptions of which there is no record here.
            let bound = fenced.unwrap_or_default();
            if bound <= reached.bound && reached.except.is_empty() {
                continue;
            }
            // An attempt without a body had no vote from the quorum, so it cannot commit.
            let below = ShareId::bound(generation.id, Timestamp(0))..ShareId::bound(generation.id, bound);
            let mut open =
                records.unfinished_in(below).filter(|(_, record)| record.route().is_some()).peekable();
            self.may_rise |= open.peek().is_some();
            if impatient || open.peek().is_none() {
                // Only what is stuck becomes an exception. The floor stops short of what is just slow.
                let stuck = |(_, record): &(ShareId, &Record)| {
                    record
                        .work()
                        .is_some_and(|work| context.now() - work.since >= context.timing.exception_age())
                };
                let mut except: Vec<_> = std::iter::from_fn(|| open.next_if(stuck))
                    .take(EXCEPTIONS_MAX)
                    .map(|(id, _)| id.attempt)
                    .collect();
                let bound = open.next().map_or(bound, |(id, _)| id.attempt.time);
                except.retain(|attempt| attempt.time < bound);
                floors.raise(generation.id, &Floor { bound, except });
            }
        }
        let rose = self.raise_reached(&floors);
        if rose && floors.iter().any(|(_, floor)| !floor.except.is_empty()) {
            context.count(Event::FloorWithExceptions);
        }
        rose
    }

    /// Returns whether they rose.
    pub fn raise_reached(&mut self, floors: &Floors) -> bool {
        let rises = !self.reached.includes(floors);
        if rises {
            self.reached.join(floors);
        }
        rises
    }

    pub fn raise_forgotten(&mut self, forgotten: Floors) {
        self.gone.join(&forgotten);
        self.forgotten = forgotten;
    }

    pub fn raise_gone(&mut self, gone: &Floors) {
        self.gone.join(gone);
    }

    /// Call it when the floors have changed, and the records have been brought in line with them.
    pub fn check_if_behind(&mut self) {
        self.behind = !self.reached.includes(&self.gone);
    }

    /// Takes over another replica's floors along with its rows.
    pub fn join(&mut self, group: &Group, other: &Progress) {
        self.reached.join(&other.reached);
        self.forgotten.join(&other.forgotten);
        self.gone.join(&other.gone);
        self.confine(group);
    }

    pub fn restore(&mut self, Progress { reached, forgotten, gone, .. }: Progress) {
        (self.reached, self.forgotten, self.gone) = (reached, forgotten, gone);
    }

    /// Drops what it has of retired generations, and of nodes that are no longer holders.
    pub fn follow(&mut self, former: &Group, group: &Group, streams: &Streams) {
        self.beginnings.follow(&former.range, &group.range, &self.reached, streams);
        self.confine(group);
        self.check_if_behind();
        self.reports.follow(group);
    }

    /// The floors from which it knew them may have been forged.
    pub fn forget_beginnings(&mut self) {
        self.beginnings = Beginnings::default();
    }

    fn confine(&mut self, group: &Group) {
        [&mut self.reached, &mut self.forgotten, &mut self.gone]
            .into_iter()
            .for_each(|floors| floors.confine(&group.range));
    }
}
