//! Staging this store's own rows where a copy must leave them as they are (W10).

use tessera_format::disk::{Kept, ReadId, Spared};
use tessera_model::{Cell, Key, Row};

use super::chunk::{self, StoredRow};
use super::draft::Draft;
use crate::cell::{Bounds, Family, RowView};
use crate::read::Walk;
use crate::row_checksum::{self, KeySum};
use crate::rows::Rows;
use crate::{Error, read};

/// A source may have lost any number of rows, so they are read in batches.
const BATCH_BYTES: usize = 1 << 20;

/// Without a chunk, it adds the rows that lie beyond the last one.
pub fn add_chunk(rows: &Rows, draft: &mut Draft, chunk: Option<&[u8]>, spared: &Spared) -> Result<(), Error> {
    let mut theirs = Vec::new();
    if let Some(chunk) = chunk {
        chunk::for_each_row(chunk, |row| {
            theirs.push(row);
            Ok(())
        })?;
    }
    let last = theirs.last().map_or((Family::Short, &[][..]), |&(family, key, _)| (family, key));
    let mut unstaged = theirs.iter().copied().peekable();
    for family in Family::ALL {
        for span in spared.spans().iter() {
            let mut keys = draft.unstaged_of(family, family.bounds(span));
            match chunk {
                Some(_) if last.0 < family => continue,
                Some(_) if last.0 == family => keys.end = keys.end.min([last.1, &[0]].concat()),
                _ => {}
            }
            while !keys.is_empty() {
                let (kept, next) = rows.steadily(|| find_kept(rows, family, &keys, &theirs, spared))?;
                for (key, stored) in &kept {
                    while let Some(row) = unstaged.next_if(|row| (row.0, row.1) < (family, &key[..])) {
                        add_either(rows, draft, row, spared)?;
                    }
                    unstaged.next_if(|row| (row.0, row.1) == (family, &key[..]));
                    draft.add_row(&rows.tables, (family, key, stored))?;
                }
                keys.start = next;
            }
        }
    }
    unstaged.try_for_each(|row| add_either(rows, draft, row, spared))
}

/// Adds the rows that lie beyond the last chunk, and those that the tail must not replace.
pub fn add_rest(rows: &Rows, draft: &mut Draft, spared: &Spared) -> Result<(), Error> {
    add_chunk(rows, draft, None, spared)?;
    draft.add_tail(&spared.over_the_tail(|key| load(rows, key))?)
}

fn load(rows: &Rows, key: &[u8]) -> Result<Option<Row>, Error> {
    let loaded = rows.steadily(|| read::load(rows, &[(ReadId(0), Cell::Value(Key::new(key)))]))?;
    Ok(loaded.into_iter().next().and_then(|(_, row)| row))
}

type OwnedRow = (Vec<u8>, Vec<u8>);

/// The first of this store's rows that the source lacks but has not deleted, or that are outcomes which it has otherwise.
/// Values that both have alike are among them too, which saves looking each up. With them comes the key from which to look for more.
fn find_kept(
    rows: &Rows,
    family: Family,
    keys: &Bounds,
    theirs: &[StoredRow],
    spared: &Spared,
) -> Result<(Vec<OwnedRow>, Vec<u8>), Error> {
    let (mut kept, mut bytes, mut next) = (Vec::new(), 0, keys.end.clone());
    Walk { families: &[family], keys: keys.clone(), reverse: false }.run(rows, |key, stored| {
        if bytes >= BATCH_BYTES {
            next = key.to_vec();
            return Ok(false);
        }
        let place = theirs.binary_search_by_key(&(family, key), |row| (row.0, row.1)).ok();
        let is_kept = match family {
            Family::Outcomes => place.is_none_or(|place| theirs[place].2 != stored),
            Family::Short | Family::Long => match place {
                Some(place) => theirs[place].2 == stored,
                None => spared.keeps_missing(key, family.view_row(stored)?.version),
            },
        };
        if is_kept {
            bytes += key.len() + stored.len();
            kept.push((key.to_vec(), stored.to_vec()));
        }
        Ok(true)
    })?;
    Ok((kept, next))
}

/// Adds the source's row, or else whatever this store has in its place.
fn add_either(rows: &Rows, draft: &mut Draft, theirs: StoredRow, spared: &Spared) -> Result<(), Error> {
    let (family, key, stored) = theirs;
    let row = family.view_row(stored).ok().filter(|_| family != Family::Outcomes);
    let Some(row) =
        row.filter(|row| spared.may_override(key, row.version) && row_checksum::holds(key, stored))
    else {
        return draft.add_row(&rows.tables, theirs);
    };
    let ours = match spared.choose(key, row.version, load(rows, key)?) {
        Kept::Theirs => return draft.add_row(&rows.tables, theirs),
        Kept::Ours(None) => return Ok(()),
        Kept::Ours(Some(ours)) => ours,
    };
    let mut stored = Vec::new();
    family.append_row(KeySum::of(key), RowView::from(&ours), &mut stored);
    draft.add_row(&rows.tables, (family, key, &stored))
}
