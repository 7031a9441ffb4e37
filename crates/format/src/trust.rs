//! The evidence by which an old disk, a machine that was set back or a removed node is found out (R14).
//!
//! A member gathers it from packets, and a replica acts on it in `restart` and `quarantine`.

pub mod acknowledgement;
pub mod idle;
pub mod incarnation;
pub mod timestamp_cache;
pub mod token;
pub mod unconfirmed_reports;
