//! How a span gets from one store to another.
//!
//! The source reads it in [chunks](chunk). The receiver writes those, and the tail of later writes, into the
//! table files of a [draft], and [staging] sees these files through to their install.

mod checkpoint;
pub mod chunk;
mod draft;
pub mod first;
mod sparing;
pub mod staging;
