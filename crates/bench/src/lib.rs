//! Tessera's load generator. It uses the public API only, and checks what it is told.
//!
//! A wait runs from the moment a request was due, and one that is given up is endless, so neither
//! a slow cluster nor a slow generator can improve a figure. Memory does not grow with the number
//! of transfers: figures are histograms, and the audit compares sketches.

/// As `eprintln`, which would panic once the reader has gone.
macro_rules! progress {
    ($($words:tt)*) => {{
        use std::io::Write;
        _ = writeln!(std::io::stderr(), $($words)*);
    }};
}

mod accounts;
mod audit;
mod demand;
mod latency;
mod load;
mod moves;
mod opening;
mod part;
mod popularity;
mod ranges;
pub mod read;
mod report;
mod schedule;
mod settings;
mod tally;
mod target;
mod team;
mod timeline;
pub mod transfer;
mod usage;

pub use self::report::Report;
pub use self::target::{NotForDevelopment, Target};
