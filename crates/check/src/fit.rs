//! Whether a run can have seen one state of a group.

use std::borrow::Cow;

use tessera_protocol::Verdict;

use crate::group::{Group, list_of};
use crate::model::{Content, Versions, apply, sighting};
use crate::outcome::Run;

/// The first thing in a run that would have gone otherwise.
#[derive(Clone, Copy, Debug)]
pub enum Misfit {
    Guard(usize),
    Operation(usize),
}

/// Runs the transaction on the group as its first `writers` writers left it, and compares.
pub fn fit<'a>(
    run: &Run<'a>,
    group: &Group<'a>,
    writers: usize,
    versions: &Versions<'a>,
) -> Result<(), Misfit> {
    let ours = |key: &[u8]| list_of(key) == group.list;
    for (index, guard) in run.transaction.guards.iter().enumerate() {
        let failed = run.verdict == Some(Verdict::GuardFailed(index as u16));
        if ours(&guard.key) && versions.holds(guard, group.content(&guard.key, writers)) == Some(failed) {
            return Err(Misfit::Guard(index));
        }
        if failed {
            return Ok(());
        }
    }
    let mut written: Vec<(&[u8], Content)> = vec![];
    for (index, operation) in run.transaction.operations.iter().enumerate() {
        let failed = run.verdict == Some(Verdict::OperationFailed(index as u16));
        if let Some(key) = operation.key().filter(|key| ours(key)) {
            let before = match written.iter().position(|(own, _)| *own == &**key) {
                Some(place) => written.swap_remove(place).1,
                None => group.content(key, writers).map(Cow::Borrowed),
            };
            match apply(operation, before) {
                Some(after) if !failed => written.push((key, after)),
                None if failed => {}
                _ => return Err(Misfit::Operation(index)),
            }
        }
        if failed {
            break;
        }
        let Some(result) = run.results.get(index) else { continue };
        let content = |key: &[u8]| match written.iter().find(|(own, _)| *own == key) {
            Some((_, content)) => content.as_deref(),
            None => group.content(key, writers),
        };
        if group.keys().any(|key| sighting(operation, result, key).is_some_and(|seen| seen != content(key))) {
            return Err(Misfit::Operation(index));
        }
    }
    Ok(())
}
