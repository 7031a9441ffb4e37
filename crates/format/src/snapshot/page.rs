//! Pages of a snapshot: how a store's pinned rows become one, and how far two of them agree.

use std::iter::{self, Peekable};
use std::slice;

use serde::{Deserialize, Serialize};
use tessera_model::{Age, Key, Opaque, PageRow, Row, Span, Version};

use super::Selection;
use crate::disk::ReadId;

/// What a row costs to look at, beside its key and value.
const ROW_BYTES: usize = 16;

/// Names a store's rows as they were at one moment. No incarnation uses one twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PinId(pub u64);

/// What the writes that belong to a snapshot, but came after the pin, have done to one key.
#[derive(Clone, Debug)]
pub enum Correction {
    Put(Option<Row>),
    /// The sum of some tallies, and the greatest of their versions (Q4).
    Add(i128, Version),
}

impl Correction {
    /// Only a row that has gone wrong takes no such sum. It stays as it is, and so differs from the other replicas'.
    pub fn applied_to(&self, row: Option<Row>) -> Option<Row> {
        let (delta, version) = match *self {
            Self::Put(ref row) => return row.clone(),
            Self::Add(delta, version) => (delta, version),
        };
        let met = row.as_ref().and_then(Row::added_to);
        let former = met.map_or(Some(0), |row| row.value.integer());
        let Some(sum) = former.and_then(|former| i64::try_from(i128::from(former) + delta).ok()) else {
            return row;
        };
        Some(Row::new(sum.into(), met.map_or(version, |row| row.version.max(version))))
    }
}

/// Asks a store for a page, which it has a [`PageMaker`] make.
#[derive(Clone, Debug)]
pub struct PinRead {
    pub id: ReadId,
    pub pin: PinId,
    pub selection: Selection,
    pub age: Age,
    /// For the selected keys, in the order of the scan.
    pub corrections: Vec<(Key, Correction)>,
    /// The page ends once it has so many bytes, or has looked at so many.
    pub page_bytes: usize,
    pub work_bytes: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedPage {
    rows: Opaque,
    /// It has all selected rows from the start of the span up to here, or in reverse from here up to its end.
    pub edge: Key,
}

impl PinnedPage {
    /// In the order of the scan.
    pub fn rows(&self) -> impl Iterator<Item = PageRow<'_>> {
        PageRow::all_in(&self.rows)
    }

    pub fn bytes(&self) -> usize {
        self.rows.len()
    }

    /// Of two pages for one selection, the shorter, if the other has the same rows as far as that goes.
    pub fn agreed_with<'a>(&'a self, other: &'a Self, selection: &Selection) -> Option<&'a Self> {
        let is_shorter = (self.edge < other.edge) != selection.reverse;
        let (short, long) = if is_shorter { (self, other) } else { (other, self) };
        let next = PageRow::all_in(long.rows.strip_prefix(&short.rows[..])?).next();
        next.is_none_or(|row| selection.beyond(&short.edge).contains(row.key)).then_some(short)
    }

    /// The first key at which two pages differ that do not agree.
    pub fn first_difference(&self, other: &Self, selection: &Selection) -> Option<Key> {
        let (mut ours, mut theirs) = (self.rows(), other.rows());
        let pairs = iter::from_fn(|| Some([ours.next(), theirs.next()]));
        let pair = pairs.take_while(|pair| *pair != [None, None]).find(|[one, other]| one != other)?;
        let keys = pair.into_iter().flatten().map(|row| row.key);
        (if selection.reverse { keys.max() } else { keys.min() }).map(Key::new)
    }
}

/// Takes the pinned rows of a span in the order of the scan, and lays the corrections over them.
pub struct PageMaker<'a> {
    read: &'a PinRead,
    corrections: Peekable<slice::Iter<'a, (Key, Correction)>>,
    rows: Vec<u8>,
    count: u32,
    work_bytes: usize,
    /// Once the page is full.
    edge: Option<Key>,
}

impl<'a> PageMaker<'a> {
    pub fn new(read: &'a PinRead) -> Self {
        let corrections = read.corrections.iter().peekable();
        Self { read, corrections, rows: Vec::new(), count: 0, work_bytes: 0, edge: None }
    }

    /// Returns whether it wants another. A store may leave out keys that lack the suffix.
    #[inline]
    pub fn offer(&mut self, row: PageRow) -> bool {
        let (key, reverse) = (row.key, self.read.selection.reverse);
        let is_due = |(other, _): &&(Key, _)| if reverse { **other >= *key } else { **other <= *key };
        while let Some((other, correction)) = self.corrections.next_if(is_due) {
            let is_offered = **other == *key;
            self.correct(other, correction, is_offered.then(|| row.to_row()));
            if is_offered || self.edge.is_some() {
                return self.edge.is_none();
            }
        }
        self.add(row);
        self.edge.is_none()
    }

    /// Call it when the span has no more rows, or no more are wanted. It also says how many bytes were looked at.
    pub fn finish(mut self) -> (PinnedPage, usize) {
        while let Some((key, correction)) = self.corrections.next().filter(|_| self.edge.is_none()) {
            self.correct(key, correction, None);
        }
        let edge = self.edge.unwrap_or_else(|| self.read.selection.far_edge().clone());
        (PinnedPage { rows: Opaque::new(self.rows), edge }, self.work_bytes)
    }

    fn correct(&mut self, key: &[u8], correction: &Correction, pinned: Option<Row>) {
        if let Some(row) = correction.applied_to(pinned) {
            self.add(PageRow::new(key, &row));
        }
    }

    #[inline]
    fn add(&mut self, row @ PageRow { key, value, expiry, .. }: PageRow) {
        let PinRead { selection, age, page_bytes, work_bytes, .. } = self.read;
        self.work_bytes += key.len() + value.len() + ROW_BYTES;
        if key.ends_with(&selection.suffix) && !expiry.has_passed(*age) {
            row.pack(&mut self.rows);
            self.count += 1;
        }
        if self.count >= selection.rows_max
            || self.rows.len() >= *page_bytes
            || self.work_bytes >= *work_bytes
        {
            self.edge = Some(if selection.reverse { Key::new(key) } else { Span::only(key).end });
        }
    }
}

#[cfg(test)]
mod tests {
    use tessera_model::Value;

    use super::*;

    fn selection(reverse: bool, rows_max: u32) -> Selection {
        Selection { span: Span::data(), reverse, suffix: Key::new("!"), rows_max }
    }

    fn page(selection: Selection, pinned: &[(&str, &str)], corrections: &[(&str, Correction)]) -> PinnedPage {
        let mut corrections = Vec::from_iter(corrections.iter().map(|(key, it)| (Key::new(key), it.clone())));
        let mut pinned = pinned.to_vec();
        if selection.reverse {
            corrections.reverse();
            pinned.reverse();
        }
        let (page_bytes, work_bytes) = (usize::MAX, usize::MAX);
        let read = PinRead {
            id: ReadId(0),
            pin: PinId(0),
            selection,
            age: Age::default(),
            corrections,
            page_bytes,
            work_bytes,
        };
        let mut maker = PageMaker::new(&read);
        pinned.iter().all(|(key, value)| {
            maker.offer(PageRow::new(key.as_bytes(), &Row::new(Value::new(value), Version::default())))
        });
        maker.finish().0
    }

    fn shown(page: &PinnedPage) -> String {
        let rows = page.rows().map(|row| format!("{}{}", row.key.escape_ascii(), row.value.escape_ascii()));
        Vec::from_iter(rows).join(" ")
    }

    #[test]
    fn corrections_replace_delete_insert_and_add_in_both_directions() {
        let put = Correction::Put(Some(Row::new(7.into(), Version::default())));
        let add = Correction::Add(-3, Version::default());
        let pinned = [("b!", "1"), ("c", "2"), ("d!", "3"), ("e!", "4"), ("f!", "5")];
        let corrections = [
            ("a!", put.clone()),
            ("b!", put),
            ("d!", Correction::Put(None)),
            ("e!", add.clone()),
            ("g!", add),
        ];
        let read = |reverse, rows_max| page(selection(reverse, rows_max), &pinned, &corrections);
        assert_eq!(shown(&read(false, 9)), "a!7 b!7 e!1 f!5 g!-3");
        assert_eq!(shown(&read(true, 9)), "g!-3 f!5 e!1 b!7 a!7");
        assert_eq!((shown(&read(false, 1)), read(false, 1).edge), ("a!7".into(), Key::new("a!\0")));
        assert_eq!((shown(&read(true, 2)), read(true, 2).edge), ("g!-3 f!5".into(), Key::new("f!")));
    }

    #[test]
    fn pages_agree_as_far_as_the_shorter_goes_unless_one_has_a_row_that_the_other_has_passed_over() {
        let rows = [("a!", "1"), ("b!", "2"), ("c!", "3")];
        for reverse in [false, true] {
            let all = selection(reverse, 9);
            let (whole, short) = (page(all.clone(), &rows, &[]), page(selection(reverse, 2), &rows, &[]));
            assert_eq!(whole.agreed_with(&short, &all), Some(&short));
            assert_eq!(short.agreed_with(&whole, &all), Some(&short));
            for (key, _) in rows {
                let lacking = page(all.clone(), &rows, &[(key, Correction::Put(None))]);
                assert_eq!([whole.agreed_with(&lacking, &all), lacking.agreed_with(&whole, &all)], [None; 2]);
                assert_eq!(lacking.first_difference(&whole, &all), Some(Key::new(key)));
            }
        }
    }
}
