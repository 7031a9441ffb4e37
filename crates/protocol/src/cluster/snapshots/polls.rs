//! V6: a pin gives up the keys that a quorum lacks. That is how a holder learns of a closing that it has missed.
//!
//! It asks about one generation at a time. While others have the snapshot there, it has not been closed.

use std::collections::{BTreeMap, BTreeSet};

use tessera_model::{Instant, NodeId, Span};

use super::pins::Pins;
use super::{ask_whether_it_lacks, generations, holders};
use crate::context::Context;
use crate::format::snapshot::SnapshotId;

/// For each pin that has its time: when to ask next, and the last question.
#[derive(Default)]
pub(super) struct Polls(BTreeMap<SnapshotId, (Instant, Option<Poll>)>);

struct Poll {
    nonce: u64,
    span: Span,
    lacking: BTreeSet<NodeId>,
}

impl Polls {
    pub fn tend(&mut self, context: &mut Context, pins: &Pins) {
        self.0.retain(|&id, _| pins.first_keys(id).is_some());
        let next_at = context.now() + context.timing.pin_poll();
        for (id, keys) in pins.ids().filter_map(|id| Some((id, pins.first_keys(id)?))) {
            let (at, poll) = self.0.entry(id).or_insert((next_at, None));
            if *at <= context.now() {
                (*at, *poll) = (next_at, Some(Poll::begin(context, id, &keys)));
            }
        }
    }

    pub fn on_lacks(
        &mut self,
        context: &mut Context,
        pins: &mut Pins,
        from: NodeId,
        id: SnapshotId,
        nonce: u64,
    ) {
        let Some((_, last)) = self.0.get_mut(&id) else { return };
        let Some(Poll { span, lacking, .. }) = last.as_mut().filter(|poll| poll.nonce == nonce) else {
            return;
        };
        lacking.insert(from);
        if generations(&context.map, span).all(|open| open.quorum(|node| lacking.contains(&node))) {
            pins.give_up(id, span);
            *last = pins.first_keys(id).map(|keys| Poll::begin(context, id, &keys));
        }
    }
}

impl Poll {
    fn begin(context: &mut Context, id: SnapshotId, keys: &Span) -> Self {
        let span =
            generations(&context.map, keys).next().expect("the map has every key").span.intersect(keys);
        let nonce = context.random.u64(..);
        for node in holders(&context.map, std::slice::from_ref(&span)) {
            if node != context.me {
                ask_whether_it_lacks(context, node, id, nonce, &span);
            }
        }
        Self { nonce, span, lacking: BTreeSet::new() }
    }
}
