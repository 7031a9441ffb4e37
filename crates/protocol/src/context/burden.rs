//! Pacing attempts by what they make a node load, compute and send.
//!
//! A request of thirty bytes can read megabytes, write as many, and have them sent to its coordinator. That shows only
//! once it has its votes, so it is too late to refuse it. An attempt that reads much is *heavy*, and waits at the front of its
//! queues while any of these is used up. Each is a share of [`Limits::unstored_bytes`].
//!
//! | what | until | kept by |
//! |---|---|---|
//! | rows that were loaded, or written and since stored | they are evaluated. Those beyond the bound are dropped, and loaded again a few at a time | `slots` |
//! | computed writes | the store has them. They also slow down while the records take much memory | [`Burden`] |
//! | results that wait for a peer's `window` | the peer has read those before them | [`Burden`] |
//!
//! All three drain without the help of any attempt, so no wait can close a cycle. For the same reason a heavy attempt keeps
//! nothing large while it waits for its other ranges, and is evaluated again when they have answered. Light attempts never wait here.
//!
//! Ranges take turns at the room for writes, or the one that happens to work first would always have it all.

mod appends;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tessera_model::{Instant, NodeId, Position, RangeId};

pub(crate) use self::appends::Cost;
use self::appends::OwedAppends;
use crate::Limits;
use crate::context::{Context, Timer};
use crate::format::attempt::{Route, ShareId};
use crate::format::check::Digest;
use crate::format::message::{Message, ToProposer};

/// So many peers may have as many results waiting as they can.
const FULL_BACKLOGS_MAX: usize = 8;
/// Computed writes count so many times more than other records. Nothing has paid for them on the way in, and they
/// fill the store's buffers, and perhaps the backlog's, as fast as they fill the records.
const COMPUTED_SURCHARGE: usize = 2;

impl Limits {
    /// Results that take no more leave at once.
    pub(crate) fn light_bytes(&self) -> usize {
        (self.unstored_bytes >> 14).max(16)
    }

    /// A share that reads more is heavy. Thousands may be admitted at once, and one node may hold all their ranges.
    pub(crate) fn light_share_bytes(&self, route: &Route) -> usize {
        (self.light_bytes() / 8 / route.len().max(1)).max(self.uncounted_row_bytes()).max(16)
    }

    /// Smaller rows are bounded well enough by the bytes of the requests that name them.
    pub(crate) fn uncounted_row_bytes(&self) -> usize {
        self.light_bytes() / 32
    }

    pub(crate) fn loaded_bytes(&self) -> usize {
        self.unstored_bytes / 4
    }

    /// Of rows that are being loaded again, of computed writes, and of the results that wait for one peer, each.
    pub(crate) fn heavy_bytes(&self) -> usize {
        self.unstored_bytes / 16
    }

    /// An attempt's pages are trimmed whenever they have grown by this much.
    pub(crate) fn untrimmed_bytes(&self) -> usize {
        self.unstored_bytes / 64
    }

    /// A coordinator whose attempts hold more results than this begins no scan.
    pub(crate) fn held_bytes(&self) -> usize {
        self.unstored_bytes
    }

    /// Large results and bodies that are on their way to one peer.
    pub(crate) fn window_bytes(&self) -> usize {
        (self.unstored_bytes / 4).clamp(2 << 10, 8 << 20)
    }
}

/// What heavy attempts have left to be stored or sent, and who waits for that.
#[derive(Default)]
pub(crate) struct Burden {
    pub appends: OwedAppends,
    computed: VecDeque<(Position, usize)>,
    computed_bytes: usize,
    /// What has been computed since this time.
    lately: (usize, Instant),
    unsent: BTreeMap<NodeId, Unsent>,
    /// The replicas that hold attempts back.
    waiting: BTreeSet<RangeId>,
    turns: Turns,
    due: Instant,
}

/// A range that has computed goes again only once no other waits for its first go.
#[derive(Default)]
struct Turns {
    served: BTreeSet<RangeId>,
    /// Whether another was refused in this poll, and in the last. One that no longer asks holds up nobody.
    is_contested: [bool; 2],
}

/// They are not encoded, so results with the same rows share their memory.
#[derive(Default)]
struct Unsent {
    results: VecDeque<Waiting>,
    bytes: usize,
}

struct Waiting {
    id: ShareId,
    message: Message,
    bytes: usize,
    since: Instant,
}

impl Burden {
    /// The coordinator needs no results of this share.
    pub fn withdraw_results(&mut self, id: ShareId) {
        if let Some(Unsent { results, bytes }) = self.unsent.get_mut(&id.attempt.coordinator)
            && let Some(index) = results.iter().position(|waiting| waiting.id == id)
        {
            *bytes -= results.remove(index).map_or(0, |waiting| waiting.bytes);
        }
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent.values().map(|unsent| unsent.bytes).sum()
    }

    /// Has the replica look at its heavy attempts again in the next turn.
    pub fn hold_back(&mut self, range: RangeId) {
        self.waiting.insert(range);
    }

    pub fn take_waiting(&mut self) -> BTreeSet<RangeId> {
        std::mem::take(&mut self.waiting)
    }
}

impl Context {
    /// The writes are in this batch of the journal.
    pub fn add_computed(&mut self, range: RangeId, position: Position, bytes: usize) {
        self.on_node(move |Context { burden, .. }| {
            burden.turns.served.insert(range);
            burden.computed.push_back((position, bytes));
            burden.lately.0 += bytes;
            burden.computed_bytes += bytes;
        });
    }

    /// Takes off what has been stored, and sends what can be. Call it in every turn.
    pub fn ease_burden(&mut self) {
        let remembered =
            self.memory.bytes() + self.node.spilling_bytes + COMPUTED_SURCHARGE * self.memory.computed_bytes;
        let sixteenths = remembered / self.limits.record_bytes.div_ceil(16);
        let pause =
            sixteenths.checked_sub(2).map_or(Duration::ZERO, |steps| self.timing.compute_pause(steps));
        let (now, stored, burden) = (self.now(), self.journal.stored(), &mut self.burden);
        if now - burden.lately.1 >= pause {
            burden.lately = (0, now);
        }
        let Turns { served, is_contested } = &mut burden.turns;
        *is_contested = [false, is_contested[0]];
        if !is_contested[1] {
            served.clear();
        }
        while let Some((_, bytes)) = burden.computed.pop_front_if(|(batch, _)| *batch <= stored) {
            burden.computed_bytes -= bytes;
        }
        if burden.waiting.is_empty() {
            burden.appends.drop_stuck(now, &self.timing);
        }
        for to in burden.unsent.keys().copied().collect::<Vec<_>>() {
            self.send_waiting_results(to);
        }
    }

    pub fn has_room_to_compute(&self) -> bool {
        self.burden.computed_bytes <= self.limits.heavy_bytes()
    }

    /// Writes stay in their records until a floor passes them. That may wait for the very attempts that are held
    /// back, so those are only slowed down: by half for each sixteenth of their memory that the records take.
    pub fn has_room_to_remember(&self) -> bool {
        self.burden.lately.0 <= self.limits.heavy_bytes()
    }

    /// For an attempt that another range has applied. That range cannot forget its writes until this one has followed.
    pub fn has_room_to_finish(&self) -> bool {
        self.memory.bytes() + self.node.spilling_bytes
            <= self.limits.bulk_bytes.min(self.limits.record_bytes / 2)
    }

    pub fn is_turn_of(&self, range: RangeId) -> bool {
        let Turns { served, is_contested } = &self.burden.turns;
        !(served.contains(&range) && is_contested.contains(&true))
    }

    pub fn await_turn(&mut self, range: RangeId) {
        let Turns { served, is_contested } = &mut self.burden.turns;
        is_contested[0] |= !served.contains(&range);
    }

    pub fn has_room_for_results(&self, to: NodeId) -> bool {
        let (unsent, limit) = (&self.burden.unsent, self.limits.heavy_bytes());
        let total = || self.burden.unsent_bytes();
        unsent.get(&to).is_none_or(|theirs| theirs.bytes <= limit && total() <= FULL_BACKLOGS_MAX * limit)
    }

    /// Large results leave as the coordinator's window allows. Others overtake them.
    pub fn send_results(&mut self, id: ShareId, message: Message, bytes: usize) {
        let (to, since) = (id.attempt.coordinator, self.now());
        if bytes <= self.limits.light_bytes() || to == self.me {
            return self.send(to, message);
        }
        self.on_node(move |context| {
            let unsent = context.burden.unsent.entry(to).or_default();
            unsent.results.push_back(Waiting { id, message, bytes, since });
            unsent.bytes += bytes;
            context.send_waiting_results(to);
            context.send_digest_of_last(to);
        });
    }

    /// A coordinator that has these rows from another replica can then answer, and withdraw them. A flood of large reads
    /// would otherwise go at the pace of the links, and keep every other large read waiting.
    fn send_digest_of_last(&mut self, to: NodeId) {
        let last = self.burden.unsent.get(&to).and_then(|unsent| unsent.results.back());
        if let Some(Waiting { message: Message::Evaluated(id, part, results), .. }) = last
            && self.map.verifies_all_writes()
        {
            let digest = Message::Proposer(*id, ToProposer::Digest(Box::new(Digest::of(part, results))));
            self.send(to, digest);
        }
    }

    /// Those whose calls have ended by now are dropped.
    fn send_waiting_results(&mut self, to: NodeId) {
        let Some(mut unsent) = self.burden.unsent.remove(&to) else { return };
        let (now, patience) = (self.now(), self.timing.request);
        let is_stale = |waiting: &Waiting| now - waiting.since >= patience;
        while let Some(next) = unsent.results.pop_front_if(|next| is_stale(next) || self.is_window_open(to)) {
            unsent.bytes -= next.bytes;
            if !is_stale(&next) {
                self.send_in_window(to, next.message, next.bytes);
            }
        }
        if !unsent.results.is_empty() {
            self.burden.unsent.insert(to, unsent);
        }
    }

    /// Makes sure of another turn while anything waits, since an echo may be lost, and a coordinator may die.
    pub fn watch_burden(&mut self) {
        let Burden { waiting, unsent, due, .. } = &*self.burden;
        if *due <= self.now() && !(waiting.is_empty() && unsent.is_empty()) {
            self.burden.due = self.soon();
            self.agenda.wake(self.burden.due, Timer::Burden);
        }
    }
}

#[cfg(test)]
mod tests {
    use tessera_model::GenerationId;

    use super::*;

    #[test]
    fn values_that_are_light_in_each_range_are_heavy_together() {
        let light =
            |ranges| Limits::default().light_share_bytes(&Route::new((0..ranges).map(GenerationId), 8));
        assert_eq!([1, 2, 40].map(light), [2048, 1024, 512]);
    }
}
