//! Reads a span's rows in the order of their cells, for a base.

use tessera_model::{Cell, Key, RequestId, Row, Span, Uuid, unescape_home};

use super::Walk;
use crate::Error;
use crate::cell::{self, Family};
use crate::copy::chunk::check_order;
use crate::rows::Rows;

/// Returns the first cell that it leaves out. Values and outcomes never come together.
pub fn cells(
    rows: &Rows,
    span: &Span,
    start: Option<&Cell>,
    bytes_max: usize,
    found: &mut Vec<(Cell, Row)>,
) -> Result<Option<Cell>, Error> {
    let are_outcomes = matches!(start, Some(Cell::Outcome(_)));
    let families = if are_outcomes { &[Family::Outcomes][..] } else { &Family::VALUES };
    let mut keys = families[0].bounds(span);
    keys.start =
        keys.start.max(start.map(|start| cell::key(start.view())).unwrap_or_default()).min(keys.end.clone());
    let first_outcome = Cell::Outcome(RequestId { home: span.start.clone(), uuid: Uuid([0; 16]) });
    let (mut next, mut bytes) = ((!are_outcomes).then_some(first_outcome), 0);
    Walk { families, keys: keys.clone(), reverse: false }.run(rows, |key, stored| {
        let cell = match key.last_chunk().filter(|_| are_outcomes) {
            Some(uuid) => Cell::Outcome(RequestId { home: Key::new(unescape_home(key)), uuid: Uuid(*uuid) }),
            None => Cell::Value(Key::new(key)),
        };
        if bytes > bytes_max {
            (next, keys.end) = (Some(cell), [key, &[0]].concat());
            return Ok(false);
        }
        bytes += key.len() + stored.len();
        found.push((cell, families[0].decode_row(stored)?));
        Ok(true)
    })?;
    families.iter().try_for_each(|&family| check_order(&rows.tables, family, keys.clone()))?;
    Ok(next)
}
