//! How a struct of version 7 gains a field, although postcard names no fields and counts none.

use serde::{Deserialize, Serialize};

/// Stands where version 7 has a `bool`, and has the same bytes for as long as the new field has its default.
#[derive(Serialize, Deserialize)]
pub enum Widened<T> {
    False,
    True,
    V8(bool, T),
}

impl<'a, T: Default + PartialEq> Widened<&'a T> {
    #[inline]
    pub fn new(flag: bool, more: &'a T) -> Self {
        match flag {
            _ if *more != T::default() => Self::V8(flag, more),
            false => Self::False,
            true => Self::True,
        }
    }
}

impl<T: Default> Widened<T> {
    #[inline]
    pub fn split(self) -> (bool, T) {
        match self {
            Self::False => (false, T::default()),
            Self::True => (true, T::default()),
            Self::V8(flag, more) => (flag, more),
        }
    }
}
