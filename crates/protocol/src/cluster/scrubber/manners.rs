//! Choosing how to ask for a page, so that a comparison gets through and ends whatever the writers and the links do.

use std::collections::VecDeque;
use std::time::Duration;

use tessera_model::{Instant, Span};

use crate::cluster::comparer::Manner;
use crate::context::Context;

const UNJUDGED_MAX: usize = 64;
/// Twice such a page still fits an answer.
const DOUBLINGS_MAX: u32 = 4;

#[derive(Default)]
pub(super) struct Manners {
    /// The pages that have come to nothing, and when each first did.
    unjudged: VecDeque<(Span, Instant)>,
    /// Of the next page that somebody waits for.
    doublings: u32,
    /// What the last such page of the usual size took.
    usual_time: Duration,
}

impl Manners {
    /// Pages come from both ends, so that one of them passes the place where rows are appended.
    ///
    /// It insists only so long after a refusal that an add which was in doubt then is known to be stuck, and is not waited for.
    pub fn choose(&self, context: &mut Context, span: &Span) -> Manner {
        let is_ripe = |since: Instant| context.now() - since >= context.timing.queue_wait();
        let insists = self.unjudged.iter().any(|(page, since)| page.overlaps(span) && is_ripe(*since));
        Manner { is_from_the_end: context.random.bool(), insists, ..Manner::default() }
    }

    /// The same for a page that somebody waits for.
    pub fn choose_urgent(&self, context: &mut Context, span: &Span) -> Manner {
        Manner { doublings: self.doublings, ..self.choose(context, span) }
    }

    /// Such pages grow for as long as that hardly slows them, which is on a link that is long but not narrow.
    pub fn note_urgent(&mut self, took: Duration, is_sound: bool) {
        if self.doublings == 0 {
            self.usual_time = took;
        }
        let may_grow = is_sound && took <= self.usual_time * 3 / 2;
        self.doublings = if may_grow { DOUBLINGS_MAX.min(self.doublings + 1) } else { 0 };
    }

    pub fn note(&mut self, now: Instant, page: &Span, is_judged: bool) {
        if is_judged {
            self.unjudged.retain(|(other, _)| !other.overlaps(page));
        } else if !self.unjudged.iter().any(|(other, _)| other.overlaps(page)) {
            self.unjudged.truncate(UNJUDGED_MAX - 1);
            self.unjudged.push_front((page.clone(), now));
        }
    }
}
