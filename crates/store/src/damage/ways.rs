//! The search for a way back to lost rows, through the folders that were [kept](super::kept).
//!
//! It begins at the live notes of later writes, and goes from each folder's notes to the folders that those continue. What a
//! folder has for a key, and where it leads, does not depend on how the search came to it. So each is asked about each
//! key only once, and a way may be of any length.

use std::collections::VecDeque;

use tessera_model::Span;

use super::kept::{Source, within, without};
use super::later_writes::Since;
use super::readable::{Entries, readable};
use crate::Error;

/// The first source has the rows, and the others have writes to them, oldest first.
pub type Way<'a> = Vec<&'a Source>;

pub struct Ways<'a> {
    /// Each with the keys that it was asked about.
    sources: Vec<(&'a Source, Vec<Span>)>,
    /// Keys whose changes are known from some point on, by the notes of these sources and then by the live ones.
    leads: VecDeque<(Span, Since, Way<'a>)>,
    found: VecDeque<(Span, Way<'a>)>,
}

impl<'a> Ways<'a> {
    /// The live notes have the writes to the `watched` spans.
    pub fn new(sources: &'a [Source], watched: Vec<(Span, Since)>) -> Self {
        Self {
            sources: sources.iter().map(|source| (source, vec![])).collect(),
            leads: watched.into_iter().map(|(span, since)| (span, since, vec![])).collect(),
            found: VecDeque::new(),
        }
    }

    /// A span that is not yet `taken`, and a way to it that could be read just now. Shorter ways come first.
    pub fn next(&mut self, taken: &[Span], failures: &mut Vec<Error>) -> Option<(Span, Way<'a>)> {
        while self.found.is_empty() {
            let (span, since, later) = self.leads.pop_front()?;
            let mut wanted = without(vec![span], taken);
            for (source, asked) in self.sources.iter_mut().filter(|(source, _)| source.is_continued(since)) {
                let way = [&[*source], &later[..]].concat();
                for span in without(wanted.clone(), asked) {
                    let whole = source.whole.iter().map(|whole| whole.intersect(&span));
                    let rows: Vec<_> =
                        whole.flat_map(|part| readable(&source.db, Entries::Rows, part, failures)).collect();
                    wanted = without(wanted, &rows);
                    self.found.extend(rows.into_iter().map(|part| (part, way.clone())));
                    for (part, since) in within(&source.watched, &span) {
                        let noted = readable(&source.db, Entries::LaterWrites, part, failures);
                        self.leads.extend(noted.into_iter().map(|part| (part, since, way.clone())));
                    }
                    asked.push(span);
                }
            }
        }
        self.found.pop_front()
    }
}
