//! W14: a part that was given ahead of the decision counts once the attempt has committed at the time that it assumed.
//!
//! The coordinator names two voters of each range when it sends the share, and again if it proposes a commit. The notices
//! between the two add a hop, so the first is chosen in the coordinator's zone or region.

use tessera_model::{NodeId, Timestamp};

use super::{Attempt, Coordinator};
use crate::CallId;
use crate::context::Context;
use crate::context::report::Event;
use crate::format::attempt::{Part, ShareId};
use crate::format::results::Results;
use crate::format::voice::Voice;
use crate::replica::Replicas;

pub(super) struct EarlyPart {
    from: NodeId,
    share: ShareId,
    found: (Timestamp, Part, Results),
}

impl Attempt {
    /// Call it when the slow path may have begun.
    pub(super) fn ask_with_proposal(&mut self, context: &mut Context) {
        if let Some(at) = self.proposer.proposed() {
            self.delegates.ask_with_proposal(context, &self.shares.shares, at);
        }
    }
}

impl Coordinator {
    pub fn on_early_part(
        &mut self,
        context: &mut Context,
        replicas: Option<&Replicas>,
        from: NodeId,
        share: ShareId,
        found: (Timestamp, Part, Results),
    ) {
        let Some(&id) = self.by_attempt.get(&share.attempt) else { return };
        let attempt = self.calls[id].attempt.as_deref_mut().expect("an indexed call has its attempt");
        attempt.early_parts.push(EarlyPart { from, share, found });
        self.use_early_parts(context, replicas, id);
    }

    /// Does nothing before the decision. The attempt may have ended afterwards.
    pub(super) fn use_early_parts(&mut self, context: &mut Context, replicas: Option<&Replicas>, id: CallId) {
        let attempt = self.calls[id].attempt.as_deref_mut().expect("an indexed call has its attempt");
        let Some(committed_at) = attempt.committed_at else { return };
        for EarlyPart { from, share, found: (at, part, results) } in std::mem::take(&mut attempt.early_parts)
        {
            if at == committed_at {
                context.count(Event::EarlyPart);
                let bundle = matches!(part, Part::Bundle(_)).then(|| part.clone());
                context.output.evaluated_early.push((from, share, at, bundle));
                self.on_evaluated(context, replicas, from, share, (part, results, Voice::Witness));
            }
        }
    }
}
