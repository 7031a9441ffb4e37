//! Merges sorted sources.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use super::Source;
use crate::{Result, Write};

pub type Order = fn(&Write, &Write) -> Ordering;

pub struct Merge<S> {
    heads: BinaryHeap<Box<Head<S>>>,
    order: Order,
}

struct Head<S> {
    write: Write,
    order: Order,
    rest: S,
}

impl<S> Ord for Head<S> {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.order)(&other.write, &self.write)
    }
}

impl<S> PartialOrd for Head<S> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<S> PartialEq for Head<S> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<S> Eq for Head<S> {}

impl<S: Source> Merge<S> {
    pub fn new(order: Order) -> Self {
        Self { heads: BinaryHeap::new(), order }
    }

    pub fn add(&mut self, mut rest: S) -> Result<()> {
        if let Some(write) = rest.next()? {
            self.heads.push(Box::new(Head { write, order: self.order, rest }));
        }
        Ok(())
    }

    pub fn peek(&self) -> Option<&Write> {
        self.heads.peek().map(|head| &head.write)
    }

    pub fn next_if(&mut self, is_wanted: impl FnOnce(&Write) -> bool) -> Result<Option<Write>> {
        let Some(true) = self.peek().map(is_wanted) else { return Ok(None) };
        let mut head = self.heads.peek_mut().expect("it was just seen");
        Ok(Some(match head.rest.next()? {
            Some(next) => std::mem::replace(&mut head.write, next),
            None => PeekMut::pop(head).write,
        }))
    }
}
