//! The `tessera` command, run as a person would, against real processes.

mod bench;
mod client;
mod data;
mod harness;
mod lifecycle;
mod nodes;
mod ranges;
mod wire;
