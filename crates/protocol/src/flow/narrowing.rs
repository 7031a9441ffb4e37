//! Confining a large read to the keys that its page will probably have.
//!
//! A caller that pages asks for everything from here on, up to a limit. That span conflicts with nearly every write of its range, and
//! has the next ranges read pages that nobody needs. So the node first looks in its own store where the page would end, and asks only
//! for a little more than that. No answer rests on that look: a page that has more behind it within the narrow span is the first page
//! of the whole span too, and after any other the whole span is read.

use tessera_model::{ANSWER_BYTES_MAX, Action, Age, Answer, Key, KeyedStep, Reply, Scan, Span, Verdict};

use crate::Body;
use crate::format::disk::{ScanBudget, ScanRead};

/// So many rows beyond the limit, and one part in so many, may be gone by the time of the read.
const SPARE_ROWS: usize = 16;

/// A request that only reads, and has one scan for its operations.
pub struct Narrowing<'a> {
    request: &'a Body,
    scan: Scan,
}

impl<'a> Narrowing<'a> {
    pub fn of(request: &'a Body) -> Option<Self> {
        let is_lone = !request.writes() && request.claim().is_none() && request.operations().count() == 1;
        let scan = request
            .scans()
            .next()
            .filter(|scan| is_lone && !scan.span.is_empty() && !scan.span.is_listing())?;
        Some(Self { request, scan })
    }

    /// What to ask of the store.
    pub fn look(&self, age: Age) -> (ScanRead, ScanBudget) {
        let Scan { ref span, limit, reverse } = self.scan;
        let rows_max = limit as usize + limit as usize / SPARE_ROWS + SPARE_ROWS;
        let bytes = ANSWER_BYTES_MAX + ANSWER_BYTES_MAX / SPARE_ROWS;
        let read = ScanRead { span: span.clone(), reverse, rows_max, unstored: vec![], age };
        (read, ScanBudget { rows: rows_max, bytes })
    }

    /// The request, up to and with the key that followed the store's page.
    pub fn up_to(&self, next: &Key) -> Body {
        let Scan { ref span, limit, reverse } = self.scan;
        let keys = match reverse {
            false => span.start.clone()..Span::only(next).end,
            true => next.clone()..span.end.clone(),
        };
        let Span { start, end } = &span.intersect(&keys.into());
        let narrow = |step: KeyedStep<'a>| match step.action {
            Action::Scan { .. } => KeyedStep { action: Action::Scan { start, end, limit, reverse }, ..step },
            _ => step,
        };
        Body::build(None, self.request.keyed_steps().map(narrow))
    }

    /// Whether this reply to the narrow request is no reply to the whole one.
    pub fn falls_short(reply: &Reply) -> bool {
        matches!(reply, Ok(Answer::Ran { outcome, results })
            if outcome.verdict == Verdict::Committed && !results.iter().all(|page| page.more))
    }
}
