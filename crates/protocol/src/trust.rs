//! The evidence by which an old disk, a machine that was set back or a removed node is found out (R14).
//!
//! A member gathers it from letters, and a replica acts on it in `restart` and `quarantine`.

pub(crate) mod boot;
pub(crate) mod hearsay;
pub(crate) mod marks;
pub(crate) mod token;
pub(crate) mod trail;
