//! What tells machines apart, and the processes that follow each other on one.

use std::fmt;

/// From 1. A founder's node has the same number, until it loses its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MachineId(pub u32);

impl fmt::Display for MachineId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "m{}", self.0)
    }
}

/// Counts a machine's crashes, so that what was meant for one process does not reach the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Incarnation(pub u32);
