//! Which node writes an operator's change.
//!
//! A node that is badly placed refers it to a replica of the system range. It may do so only once, since the refusal of a
//! second try would not mean that nothing changed. And a peer can be dead for long unnoticed. So the change waits until
//! its writer has echoed a probe.

use tessera_map::{Change, Refusal};
use tessera_model::{Instant, NodeId, Ticket};

use crate::cluster::amend::{Amender, Asker};
use crate::context::{Context, Timer};
use crate::format::envelope::Plight;

/// The changes that have no writer yet.
#[derive(Default)]
pub(super) struct Referrals {
    /// Each with the time when it came.
    waiting: Vec<(Instant, Ticket, Change)>,
    probe_at: Instant,
}

impl Referrals {
    pub fn add(&mut self, context: &mut Context, ticket: Ticket, change: Change) {
        self.waiting.push((context.now(), ticket, change));
        context.map.system_range().clone().replicas().iter().for_each(|&node| context.probe(node));
    }

    pub fn tend(&mut self, context: &mut Context, amender: &mut Amender) {
        if self.waiting.is_empty() {
            return;
        }
        let (now, writer, system) =
            (context.now(), nearer_writer(context), context.map.system_range().clone());
        // Until the first echo, replicas that are only far may all seem silent.
        let awaited = if writer.is_some() { writer.as_slice() } else { system.replicas() };
        for (since, ticket, change) in std::mem::take(&mut self.waiting) {
            let has_echoed = awaited.iter().any(|&node| context.is_drained_up_to(node, since));
            if now - since >= context.timing.request {
                context.output.changes.push((ticket, Err(Refusal::Unknown)));
            } else if !has_echoed && now - since < context.timing.straggler {
                self.waiting.push((since, ticket, change));
            } else if let Some(writer) = writer {
                amender.refer(context, writer, ticket, change);
            } else {
                amender.wish(context, Some(Asker::Operator(ticket)), change);
            }
        }
        if !self.waiting.is_empty() && now >= self.probe_at {
            system.replicas().iter().for_each(|&node| context.suspect(node));
            self.probe_at = now + context.timing.quiet;
            context.agenda.wake(self.probe_at, Timer::Amend);
        }
    }

    /// Answers them all, for a node that is ending.
    pub fn abandon(&mut self, context: &mut Context) {
        context
            .output
            .changes
            .extend(self.waiting.drain(..).map(|(_, ticket, _)| (ticket, Err(Refusal::Unknown))));
    }
}

/// Who should write an operator's change, if this node reaches no majority but a replica that does, or is far from all
/// the others who could. Its own drafts would be out of date on arrival, and hold up everyone's while they were decided.
pub(super) fn nearer_writer(context: &Context) -> Option<NodeId> {
    let system = context.map.system_range();
    let answering = system.replicas().iter().copied().filter(|&node| !context.is_quiet(node));
    let first = answering.clone().find(|&node| !context.is_stranded(node, system.id));
    if context.plight(context.me, system.id) == Some(Plight::Carried) {
        return first;
    }
    // A peer that was never probed may be anywhere.
    let mut measured = answering.filter(|&node| !context.round_trip(node).is_zero()).peekable();
    let remote = measured.peek().is_some() && measured.all(|node| context.is_far(node));
    first.filter(|&first| remote && first != context.me)
}
