//! Refusing scans that would only wait for a disk.
//!
//! A scan reaches the disk after it has been voted for and ordered, when its cost to everyone else has been
//! paid. So every packet says how long its sender's queue of scans is, and the coordinator goes by that.

use tessera_map::Electorate;

use crate::context::Context;
use crate::format::attempt::Share;
use crate::format::envelope::ScanQueue;

/// Whether every node that would read the share's scans has too many waiting. Those nodes are asked again,
/// so that the refusals end by themselves.
pub(crate) fn scans_would_wait(
    context: &mut Context,
    electorate: &Electorate,
    share: &Share,
    writes: bool,
) -> bool {
    let too_long = if writes { ScanQueue::Full } else { ScanQueue::Long };
    if !share.body.has_scans() {
        return false;
    } else if share.local {
        return context.scan_queue() >= too_long;
    }
    let queue = |node| match context.node.links.get(node) {
        _ if node == context.me => context.scan_queue(),
        link => link.map_or(ScanQueue::Short, |link| link.scan_queue),
    };
    let voters = || electorate.nodes(electorate.voters());
    let would_wait = voters().all(|node| queue(node) >= too_long || context.is_absent(node));
    if would_wait {
        voters().for_each(|node| context.suspect(node));
    }
    would_wait
}
