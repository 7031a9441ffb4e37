//! The coordinator's end of a range's brake: letting in only a share of the writes.

use crate::context::Context;
use crate::map::Range;
use crate::message::PerMille;
use crate::{HashMap, Instant, NodeId, RangeId};

#[derive(Default)]
pub(crate) struct Throttle {
    /// What each holder of a range has last asked for, and until when that is believed.
    pleas: HashMap<(RangeId, NodeId), (PerMille, Instant)>,
}

impl Throttle {
    pub fn slow(&mut self, context: &Context, holder: NodeId, range: RangeId, admitted: PerMille) {
        self.pleas.insert((range, holder), (admitted, context.now() + context.timing.fence));
    }

    /// Draws lots for a write to these ranges.
    pub fn admits<'a>(&mut self, context: &mut Context, ranges: impl Iterator<Item = &'a Range>) -> bool {
        if self.pleas.is_empty() {
            return true;
        }
        self.pleas.retain(|_, (_, until)| context.now() < *until);
        let holders = ranges.flat_map(|range| range.holders().into_iter().map(|node| (range.id, node)));
        let strictest = holders.filter_map(|holder| Some(self.pleas.get(&holder)?.0)).min();
        strictest.is_none_or(|admitted| context.random.f64() < admitted.share())
    }
}
