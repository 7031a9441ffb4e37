//! One of several equal shares of some work.

use std::ops::Range;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};

#[derive(Clone, Copy, Debug)]
pub struct Part {
    /// From 0, though people count from 1.
    pub index: u32,
    pub count: u32,
}

impl FromStr for Part {
    type Err = anyhow::Error;
    fn from_str(text: &str) -> Result<Self> {
        let (number, count) = text.split_once('/').context("write it as I/N, such as 2/8")?;
        let (number, count): (u32, u32) = (number.parse()?, count.parse()?);
        ensure!((1..=count).contains(&number), "I must be from 1 to N");
        Ok(Self { index: number - 1, count })
    }
}

impl Part {
    pub fn all(count: u32) -> impl Iterator<Item = Self> {
        (0..count).map(move |index| Self { index, count })
    }

    pub fn leads(self) -> bool {
        self.index == 0
    }

    /// This part's share of so many things.
    pub fn share(self, things: u32) -> Range<u32> {
        let bound = |index| (u64::from(things) * u64::from(index) / u64::from(self.count)) as u32;
        bound(self.index)..bound(self.index + 1)
    }
}
