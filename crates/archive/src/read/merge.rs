//! Merges slices in the order of versions and cells.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use super::section::SectionReader;
use crate::{Result, Write};

#[derive(Default)]
pub struct Merge(BinaryHeap<Box<Head>>);

struct Head {
    write: Write,
    rest: SectionReader,
}

impl Ord for Head {
    fn cmp(&self, other: &Self) -> Ordering {
        (&other.write.version, &other.write.cell).cmp(&(&self.write.version, &self.write.cell))
    }
}

super::ordered_by_cmp!(Head);

impl Merge {
    pub fn add(&mut self, mut rest: SectionReader) -> Result<()> {
        if let Some(write) = rest.next()? {
            self.0.push(Box::new(Head { write, rest }));
        }
        Ok(())
    }

    pub fn peek(&self) -> Option<&Write> {
        self.0.peek().map(|head| &head.write)
    }

    pub fn next_if(&mut self, is_wanted: impl FnOnce(&Write) -> bool) -> Result<Option<Write>> {
        let Some(mut head) = self.0.peek_mut().filter(|head| is_wanted(&head.write)) else { return Ok(None) };
        Ok(Some(match head.rest.next()? {
            Some(next) => std::mem::replace(&mut head.write, next),
            None => PeekMut::pop(head).write,
        }))
    }
}
