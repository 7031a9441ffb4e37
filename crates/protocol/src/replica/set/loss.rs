//! What all of a node's replicas do and say while some range is lost.

use std::collections::BTreeSet;

use super::Replicas;
use crate::context::Context;
use crate::format::attempt::ShareId;
use crate::format::loss::{Question, Testimony};

const PAGE_BYTES: usize = 4 << 20;

impl Replicas {
    pub fn follow_loss(&mut self, context: &mut Context) {
        self.mark_dirty_if(|replica| {
            replica.follow_loss(context);
            true
        });
    }

    /// `None` until the store, and so the change log, has all that its replicas of lost ranges have applied.
    pub fn testify(&self, context: &Context, question: &Question) -> Option<Testimony> {
        let mut lost = self.all.values().filter(|replica| context.map.is_lost(&replica.group.range));
        lost.all(|replica| replica.last_edit() <= context.journal.stored()).then_some(())?;
        let (mut testimony, mut shares) = (Testimony::default(), BTreeSet::<ShareId>::new());
        match question {
            Question::About(ids) => shares.extend(ids),
            Question::Pending { after } => {
                let all = self.all.values().flat_map(|replica| replica.stricken(context));
                let (mut rest, mut bytes) = (Vec::from_iter(all.filter(|it| Some(it.id) > *after)), 0);
                rest.sort_unstable_by_key(|share| share.id);
                for share in rest {
                    testimony.has_more = bytes > PAGE_BYTES;
                    bytes += share.weight();
                    testimony.pending.extend((!testimony.has_more).then_some(share));
                }
            }
        }
        let attempts = shares.iter().map(|id| id.attempt).collect();
        self.all.values().for_each(|it| it.testify_to_loss(context, (&shares, &attempts), &mut testimony));
        Some(testimony)
    }
}
