//! The evidence by which an old disk, a machine that was set back or a removed node is found out (R14).
//!
//! A member gathers it from packets, and a replica acts on it in `restart` and `quarantine`.

pub(crate) mod acknowledgement;
pub(crate) mod idle;
pub(crate) mod incarnation;
pub(crate) mod timestamp_cache;
pub(crate) mod token;
pub(crate) mod unconfirmed_reports;
