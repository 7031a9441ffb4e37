//! Who may do what: certificates, the roles written in them, and the mutual TLS that proves them.
//!
//! A certificate says all there is to know of its holder, so there is no table of users to keep or
//! to look up. It is read once for each connection, and a request costs a few comparisons of keys.

mod authority;
mod connection;
mod error;
mod identity;
mod rules;
mod tls;

pub use self::authority::Authority;
pub use self::connection::Secured;
pub use self::error::Error;
pub use self::identity::{Identity, Role};
pub use self::rules::{Denied, Privilege};
pub use self::tls::{Port, Tls};

/// The files of a holder's folder, named as in a Kubernetes TLS secret.
pub const AUTHORITIES_FILE: &str = "ca.crt";
pub const CERTIFICATE_FILE: &str = "tls.crt";
pub const KEY_FILE: &str = "tls.key";
