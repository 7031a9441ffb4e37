//! How a run fails.

use std::fmt;

use crate::describe::abbreviate;

/// A promise that was broken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Breach {
    /// The same for all runs that fail in the same way.
    pub kind: String,
    pub detail: String,
}

impl Breach {
    pub(crate) fn new(kind: impl Into<String>, detail: impl Into<String>) -> Self {
        Self { kind: kind.into(), detail: detail.into() }
    }
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: {}", self.kind, abbreviate(&self.detail))
    }
}

pub type Checked<T = ()> = Result<T, Breach>;
