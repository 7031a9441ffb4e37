//! Whether a run can have seen one state of a group.

use std::borrow::Cow;

use tessera_model::{Operation, Verdict};

use crate::group::{Group, Groups, list_of};
use crate::model::{Content, Spending, Versions, apply, last_seen};
use crate::outcome::Run;

/// The first thing in a run that would have gone otherwise.
#[derive(Clone, Copy, Debug)]
pub enum Misfit {
    Guard(usize),
    Operation(usize),
}

/// Runs the transaction on the group as its first `writers` writers left it, and compares. Of the other
/// groups' values it knows only how large they have ever been.
pub fn fit<'a>(
    run: &Run<'a>,
    group: &Group<'a>,
    writers: usize,
    groups: &Groups<'a>,
    versions: &Versions<'a>,
) -> Result<(), Misfit> {
    let ours = |key: &[u8]| list_of(key) == group.list;
    let size = |key: &[u8], content: Option<&[u8]>| match ours(key) {
        true => [content.map_or(0, <[u8]>::len); 2],
        false => [0, groups.largest_value_beside(key)],
    };
    let stored = |key: &[u8]| size(key, group.content(key, writers));
    let mut spending = Spending::default();
    run.transaction.guards.iter().for_each(|guard| spending.use_key(&guard.key, stored(&guard.key)));
    if run.verdict == Some(Verdict::OperationFailed(0)) && spending.may_be_over() {
        return Ok(());
    } else if spending.is_over()
        || (run.verdict == Some(Verdict::OperationFailed(0)) && run.transaction.operations.is_empty())
    {
        return Err(Misfit::Guard(0));
    }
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
        let mut fails = None;
        if let Some(key) = operation.key() {
            spending.use_key(key, if operation.reads() { stored(key) } else { [0; 2] });
            let mut after = None;
            if ours(key) {
                let before = match written.iter().position(|(own, _)| *own == &**key) {
                    Some(place) => written.swap_remove(place).1,
                    None => group.content(key, writers).map(Cow::Borrowed),
                };
                let done = apply(operation, before);
                (fails, after) = (Some(done.is_none()), done.flatten());
            }
            if matches!(operation, Operation::Get(_) | Operation::Add(..)) {
                spending.answer(key, size(key, after.as_deref()));
            }
            written.extend(ours(key).then_some((&**key, after)));
        }
        if failed && (fails != Some(false) || spending.may_be_over()) {
            break;
        } else if failed || fails == Some(true) || spending.is_over() {
            return Err(Misfit::Operation(index));
        }
        let Some(result) = run.results.get(index) else { continue };
        let content = |key: &[u8]| match written.iter().find(|(own, _)| *own == key) {
            Some((_, content)) => content.as_deref(),
            None => group.content(key, writers),
        };
        if group.keys().any(|key| last_seen(operation, result, key).is_some_and(|seen| seen != content(key)))
        {
            return Err(Misfit::Operation(index));
        }
    }
    Ok(())
}
