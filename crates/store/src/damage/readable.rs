//! Which keys of a span can be read just now, so that a block that stays bad keeps no rows lost but its own.
//!
//! This only chooses the spans that are tried. Whatever is taken back is read again, and passes its checksums then.

use rocksdb::{DB, DEFAULT_COLUMN_FAMILY_NAME};
use tessera_model::Span;

use super::blocks::Outline;
use super::kept::without;
use super::later_writes;
use crate::cell::{Bounds, Family};
use crate::{Error, tables};

#[derive(Clone, Copy)]
pub enum Entries {
    Rows,
    LaterWrites,
}

/// The parts of the span whose entries can be read in all families. What stops the others is added to the `failures`.
pub fn readable(db: &DB, entries: Entries, span: Span, failures: &mut Vec<Error>) -> Vec<Span> {
    let mut parts = Vec::from_iter((!span.is_empty()).then_some(span));
    for family in Family::ALL {
        let (name, prefix) = match entries {
            Entries::Rows => (family.name(), vec![]),
            Entries::LaterWrites => (DEFAULT_COLUMN_FAMILY_NAME, later_writes::name(family, &[])),
        };
        let mut holes = Vec::new();
        for Bounds { start, end } in parts.iter().map(|part| family.bounds(part)) {
            let keys = [&prefix, &start[..]].concat()..[&prefix, &end[..]].concat();
            let span_of =
                |keys: Bounds| family.span_over(&keys.start[prefix.len()..], &keys.end[prefix.len()..]);
            holes.extend(unreadable(db, name, keys, failures).into_iter().map(span_of));
        }
        parts = without(parts, &holes);
    }
    parts
}

/// Both ends of each are included. It begins with the last key that was read, since a read looks one key ahead.
fn unreadable(db: &DB, family: &str, mut rest: Bounds, failures: &mut Vec<Error>) -> Vec<Bounds> {
    let mut holes = Vec::new();
    while !rest.is_empty() {
        let mut reached = rest.start.clone();
        let note = |key: &[u8], _: &[u8]| {
            key.clone_into(&mut reached);
            Ok(())
        };
        let Err(error) = tables::for_each(db, family, rest.clone(), note) else { break };
        let last = end_of_damage(db, &error, &(reached.clone()..rest.end.clone()));
        let last = last.filter(|last| (&reached..&rest.end).contains(&last)).unwrap_or(rest.end.clone());
        rest.start = [&last[..], &[0]].concat();
        holes.push(reached..last);
        failures.push(error);
    }
    holes
}

/// The last key of the first run of bad blocks among those keys, in the table that the error names.
fn end_of_damage(db: &DB, error: &Error, keys: &Bounds) -> Option<Vec<u8>> {
    let text = error.to_string();
    let table = db.live_files().ok()?.into_iter().find(|table| text.contains(&table.name))?;
    let outline = Outline::of(&tables::path_of(&table, db.path()));
    let Some((blocks, mut outline)) = outline.and_then(|mut outline| Some((outline.blocks()?, outline)))
    else {
        return table.end_key;
    };
    let mut end = None;
    for (last, place) in blocks.into_iter().filter(|(last, _)| *last >= keys.start) {
        match outline.is_sound(&place) {
            true if end.is_some() => break,
            _ if last >= keys.end => return None,
            true => {}
            false => end = Some(last),
        }
    }
    end.or(table.end_key)
}
