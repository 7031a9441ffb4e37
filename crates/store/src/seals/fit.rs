//! Finds the rows of another store that make broken stretches add up, so that an operator can mend them.

use std::collections::BTreeMap;

use tessera_model::{Cell, Row, Span};

use super::pass::Pass;
use super::proof::{gap_of, holes_in};
use super::stretches::bounds_of;
use super::sums::{Sums, Term, time_of};
use crate::cell::{self, Family, RowView};
use crate::rows::Rows;
use crate::{Error, Store};

/// A cell, and the row that it should have.
type Change = (Cell, Option<Row>);

impl Store {
    /// Picks those of the changes after which every stretch that overlaps these values, or this listing, adds up. Where rows
    /// are lost it takes all, in place of whatever is there. For the rest of a stretch it tries each single change, all that
    /// bring a missing row, and all. `None` if some stretch would still not add up.
    pub fn fit(&self, span: &Span, theirs: Vec<Change>) -> Result<Option<Vec<Change>>, Error> {
        let name = |(cell, _): &Change| (Family::of(cell.view()), cell::key(cell.view()));
        let theirs: BTreeMap<_, _> = theirs.into_iter().map(|change| (name(&change), change)).collect();
        let mut fitting = vec![];
        for (family, mut keys) in bounds_of(span) {
            while !keys.is_empty() {
                let mut pass = Pass::begin(&self.rows, family, &keys.start);
                let within = theirs.range((family, pass.keys.start.clone())..(family, pass.keys.end.clone()));
                let offered = within.map(|((_, key), change)| (&key[..], change)).collect();
                let Some(changes) = fit(&self.rows, &mut pass, &offered)? else { return Ok(None) };
                fitting.extend(changes.into_iter().cloned());
                keys.start = pass.keys.end;
            }
        }
        Ok(Some(fitting))
    }
}

fn fit<'a>(
    rows: &Rows,
    pass: &mut Pass,
    offered: &BTreeMap<&[u8], &'a Change>,
) -> Result<Option<Vec<&'a Change>>, Error> {
    let (family, holes) = (pass.family, holes_in(rows, pass.family, &pass.keys)?);
    let is_lost = |key: &[u8]| holes.iter().any(|hole| *hole.start <= *key && *key < *hole.end);
    let mut ours = BTreeMap::new();
    let note = |key: &[u8], row| {
        if offered.contains_key(key) || is_lost(key) {
            ours.insert(key.to_vec(), row);
        }
    };
    let Some(mut gap) = gap_of(rows, pass, note)? else {
        return Ok((holes.is_empty() && !pass.stretch.is_broken).then(Vec::new));
    };
    for (_, row) in ours.extract_if(.., |key, _| is_lost(key)) {
        gap.take_in(row, 0);
    }
    let our = |key: &[u8]| ours.get(key).copied().unwrap_or(Term::of(family, key, None));
    let their = |key: &[u8]| term(family, key, offered[key]);
    let apply = |mut gap: Sums, keys: &[&[u8]]| {
        keys.iter().flat_map(|key| [our(key), their(key).negated()]).for_each(|term| gap.take_in(term, 0));
        gap
    };
    let differing = offered.keys().copied().filter(|key| our(key) != their(key));
    let (lost, others): (Vec<_>, Vec<_>) = differing.partition(|key| is_lost(key));
    let missing: Vec<_> = others.iter().copied().filter(|key| our(key).hash == 0).collect();
    let (gap, counted_from) = (apply(gap, &lost), rows.seals.counted_from());
    let mut tries = [&[][..]].into_iter().chain(others.chunks(1)).chain([&missing[..], &others]);
    let found = tries.find(|keys| apply(gap.clone(), keys).is_zero(counted_from));
    Ok(found.map(|keys| lost.iter().chain(keys).map(|key| offered[key]).collect()))
}

fn term(family: Family, key: &[u8], (cell, row): &Change) -> Term {
    let time = time_of(family, key, row.as_ref().map(|row| row.expiry).unwrap_or_default());
    Term { time, hash: row.as_ref().map_or(0, |row| RowView::from(row).hash(cell.view())) }
}
