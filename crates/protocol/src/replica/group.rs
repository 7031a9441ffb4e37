//! The range that a replica belongs to, as of the node's map, and the nodes that hold it.

use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use tessera_map::{Electorate, Generation, Nodes, Range, Step};
use tessera_model::{GenerationId, NodeId, RangeId};

use crate::context::{Context, Urgency};
use crate::format::disk::Headroom;
use crate::format::message::{Message, Notice, ToRange};

/// Every part reads it, and a new map replaces it whole.
pub(super) struct Group {
    /// The newest first.
    open: SmallVec<[(GenerationId, Electorate); 1]>,
    pub range: Arc<Range>,
}

impl Group {
    pub fn new(range: Arc<Range>) -> Self {
        let open =
            range.current.iter().chain(&range.closing).map(|open| (open.id, Electorate::of(&range, open)));
        Self { open: open.collect(), range }
    }

    pub fn newest(&self) -> &Electorate {
        &self.open[0].1
    }

    pub fn id(&self) -> RangeId {
        self.newest().range
    }

    pub fn is_system(&self) -> bool {
        self.newest().is_system
    }

    /// Whether its writes go to a change log, whose marks wait for the sums to be checked (W11).
    pub fn marks_a_log(&self, context: &Context) -> bool {
        context.map.archive().is_some() && context.map.version().has_seals() && !self.is_system()
    }

    pub fn holders(&self) -> &[NodeId] {
        self.newest().holders()
    }

    pub fn is_open(&self, generation: GenerationId) -> bool {
        self.open.iter().any(|(id, _)| *id == generation)
    }

    pub fn electorate(&self, generation: GenerationId) -> &Electorate {
        let open = self.open.iter().find(|(id, _)| *id == generation);
        &open.expect("a replica hears only of its range's open generations").1
    }

    pub fn generation(&self, id: GenerationId) -> &Generation {
        self.range.generation(id).expect("a replica hears only of its range's open generations")
    }

    /// Whether the nodes that pass the test are a quorum of the newest generation.
    pub fn quorum(&self, test: impl Fn(NodeId) -> bool) -> bool {
        self.newest().quorum(test)
    }

    /// The ranges that are being merged into this one.
    pub fn halves(&self) -> &[Generation] {
        if self.range.step() == Some(Step::Merging) { &self.range.closing } else { &[] }
    }

    /// The other holders.
    pub fn others(&self, context: &Context) -> Nodes {
        self.holders().iter().copied().filter(|&node| node != context.me).collect()
    }

    /// The other voters that answer are a quorum.
    pub fn others_suffice(&self, context: &Context) -> bool {
        self.does_without(context, context.me)
    }

    /// The same for any holder.
    pub fn does_without(&self, context: &Context, holder: NodeId) -> bool {
        self.range.generations().all(|open| open.quorum(|node| node != holder && !context.is_quiet(node)))
    }

    /// The other voters that can be counted on, and have this much headroom, are a quorum.
    pub fn others_have(&self, context: &Context, needed: Headroom) -> bool {
        let counts = |node| node != context.me && context.may_vote_with(node, self.id(), needed);
        self.range.generations().all(|open| open.quorum(counts))
    }

    /// This node has no room to follow, and the others are a quorum that has.
    pub fn grows_without_us(&self, context: &Context) -> bool {
        !context.has_room_to_follow() && !self.is_system() && self.others_have(context, Headroom::Low)
    }

    /// A quorum answers several times as fast as this.
    pub fn is_faster_than(&self, context: &Context, delay: Duration) -> bool {
        self.quorum(|node| context.delay(node) * 4 < delay)
    }

    pub fn address(&self, message: ToRange) -> Message {
        Message::Range(self.open[0].0, message)
    }

    /// Tells every holder, once what the notice reports is synced.
    #[inline]
    pub fn announce(
        &self,
        context: &mut Context,
        generation: GenerationId,
        notice: Notice,
        urgency: impl Fn(NodeId) -> Urgency,
    ) {
        for &node in self.holders() {
            context.send_when_synced(
                urgency(node),
                node,
                Message::Range(generation, ToRange::Notice(notice)),
            );
        }
    }

    /// A change of the range waits for its fences and floors, and so does a node whose memory is filling.
    pub fn urgency_of_floors(&self, context: &Context) -> Urgency {
        if self.range.step().is_some()
            || context.memory.bytes() >= context.limits.record_bytes / 4
            || context.memory.computed_bytes > context.limits.heavy_bytes()
        {
            Urgency::Soon
        } else {
            Urgency::Later
        }
    }

    /// Sends the other holders whatever has been held back from them.
    pub fn flush(&self, context: &mut Context) {
        self.holders().iter().for_each(|&node| context.flush(node));
    }

    /// In some open generation too few voters answer for this replica to reach floors, or forget, by its own means.
    pub fn lacks_a_quorum(&self, context: &Context) -> bool {
        !self.range.generations().all(|open| open.quorum(|node| !context.is_down(node)))
    }

    pub fn suspect_all(&self, context: &mut Context) {
        self.holders().iter().for_each(|&node| context.suspect(node));
    }
}
