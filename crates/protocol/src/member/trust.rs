//! How a member gathers and weighs the [evidence](crate::format::trust) against old disks, forked maps and removed nodes.

mod clean_stop;
pub(super) mod idle_starts;
pub(super) mod incarnations;
pub(super) mod lineage;
pub(super) mod rejoin_right;
pub(super) mod rollback;
mod spared_ranges;
mod unconfirmed_reports;
mod unproven_starts;
