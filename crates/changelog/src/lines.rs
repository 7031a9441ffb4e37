//! A slice's writes, in two buffers that the next slice can use again.
//!
//! A tick has megabytes of them. In memory of their own, nearly half of the time went into fresh pages (`journal/decisions/shipping.md`).

use std::ops::Range;

use tessera_model::{Cell, CellView, Expiry, Uuid, Value, Version};
use tessera_protocol::backup::Region;

#[derive(Debug, Default)]
pub struct Lines {
    bytes: Vec<u8>,
    lines: Vec<Line>,
}

#[derive(Debug)]
struct Line {
    version: Version,
    /// An outcome's UUID follows it.
    key: Range<usize>,
    is_outcome: bool,
    value: Option<Range<usize>>,
    expiry: Expiry,
}

fn bytes_at<'a>(bytes: &'a [u8], place: &Range<usize>) -> &'a [u8] {
    &bytes[place.clone()]
}

impl Line {
    fn cell<'a>(&self, bytes: &'a [u8]) -> CellView<'a> {
        let key = bytes_at(bytes, &self.key);
        match bytes[self.key.end..].first_chunk().filter(|_| self.is_outcome) {
            Some(&uuid) => CellView::Outcome(key, Uuid(uuid)),
            None => CellView::Value(key),
        }
    }
}

impl Lines {
    /// `None` deletes.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Version, CellView<'_>, Option<&[u8]>, Expiry)> {
        let bytes = &self.bytes;
        self.lines.iter().map(|line| {
            (line.version, line.cell(bytes), line.value.as_ref().map(|it| bytes_at(bytes, it)), line.expiry)
        })
    }

    pub fn to_vec(&self) -> Vec<(Version, Cell, Option<Value>)> {
        self.iter()
            .map(|(version, cell, value, _)| (version, cell.to_cell(), value.map(Value::new)))
            .collect()
    }

    pub(crate) fn within(&self, region: &Region) -> Self {
        let mut part = Self::default();
        for (version, cell, value, expiry) in self.iter() {
            if region.times.contains(&version.at) && region.span.contains(cell.key()) {
                part.push(version, cell, value, expiry);
            }
        }
        part
    }

    /// Returns the line's number.
    pub(crate) fn push(
        &mut self,
        version: Version,
        cell: CellView,
        value: Option<&[u8]>,
        expiry: Expiry,
    ) -> usize {
        let key = self.append(cell.key());
        if let CellView::Outcome(_, uuid) = cell {
            self.append(&uuid.0);
        }
        let value = value.map(|value| self.append(value));
        self.lines.push(Line {
            version,
            key,
            is_outcome: matches!(cell, CellView::Outcome(..)),
            value,
            expiry,
        });
        self.lines.len() - 1
    }

    pub(crate) fn add(&mut self, line: usize, delta: i64) {
        if delta == 0 {
            return;
        }
        let value = self.lines[line].value.as_ref().map(|place| Value::new(bytes_at(&self.bytes, place)));
        if let Some(sum) = value.and_then(|value| value.integer()) {
            self.set(line, sum.wrapping_add(delta));
        }
    }

    pub(crate) fn set(&mut self, line: usize, sum: i64) {
        self.lines[line].value = Some(self.append(&Value::from(sum)));
    }

    #[cfg(test)]
    pub(crate) fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// By version, and then by cell. Of lines that are alike in those, it keeps the one that was pushed last.
    pub(crate) fn sort(&mut self) {
        let bytes = &self.bytes;
        self.lines.sort_unstable_by(|a, b| {
            let order = a.version.cmp(&b.version).then_with(|| a.cell(bytes).cmp(&b.cell(bytes)));
            order.then(b.key.start.cmp(&a.key.start))
        });
        self.lines.dedup_by(|a, b| a.version == b.version && a.cell(bytes) == b.cell(bytes));
    }

    /// Keeps room for a few times as many.
    pub(crate) fn emptied(mut self) -> Self {
        self.bytes.shrink_to(4 * self.bytes.len());
        self.lines.shrink_to(4 * self.lines.len());
        self.bytes.clear();
        self.lines.clear();
        self
    }

    fn append(&mut self, bytes: &[u8]) -> Range<usize> {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(bytes);
        start..self.bytes.len()
    }
}
