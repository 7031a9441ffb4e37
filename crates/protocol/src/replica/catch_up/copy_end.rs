//! W11: what a source proves before the end of a copy leaves.
//!
//! Each chunk has added up, but a row may have gone wrong behind the pass, and the tail has what was made of it. So the end
//! waits for a proof of the values that the tail has met, and that no fellow has compared. That is few keys, or there is no
//! time for it: a stretch takes milliseconds, and the range forgets meanwhile. While a fellow is current, W1 will compare
//! all but the sums, and W7 can compare those.

use tessera_model::{CellView, NodeId};

use super::Holdings;
use crate::context::Context;
use crate::format::attempt::ShareId;
use crate::format::stretches::Stretches;
use crate::replica::checks::Checker;

/// `forgotten` has the unchecked sums that the source has forgotten during the copy. `None` if the receiver had better be
/// second-hand (W5).
pub(super) fn keys_to_prove(
    context: &Context,
    ours: Holdings,
    checker: &Checker,
    receiver: NodeId,
    forgotten: &Stretches<()>,
) -> Option<Stretches<()>> {
    let mut sums = checker.unchecked_sums(context, ours.records, |_, _| true);
    sums.join(forgotten);
    let mut all = uncompared_values(context, ours);
    all.join(&sums);
    if all.has_only_keys() || !has_a_current_fellow(context, ours, receiver) {
        Some(all)
    } else {
        sums.has_only_keys().then_some(sums)
    }
}

fn uncompared_values(context: &Context, Holdings { floors, records, .. }: Holdings) -> Stretches<()> {
    let is_compared = |id: ShareId| {
        floors.reached().covers(id)
            && floors.reports().any(|(node, report)| node != context.me && report.reached.covers(id))
    };
    let mut keys = Stretches::default();
    for (id, _) in records.stances().filter(|(id, stance)| stance.applied && !is_compared(*id)) {
        let record = records.view(&context.journal, id);
        let share = record.as_ref().and_then(|record| record.share()).filter(|share| !share.read_only);
        for (cell, access) in share.iter().flat_map(|share| share.body.cells()) {
            if let (CellView::Value(key), true) = (cell, access.reads) {
                keys.add(key, ());
            }
        }
    }
    keys
}

fn has_a_current_fellow(
    context: &Context,
    Holdings { group, floors, .. }: Holdings,
    receiver: NodeId,
) -> bool {
    floors.reports().any(|(node, report)| {
        ![context.me, receiver].contains(&node)
            && group.newest().has_voter(node)
            && !context.is_quiet(node)
            && context.may_vote(node, group.id())
            && report.reached.includes(floors.gone())
    })
}
