//! Who may do what: certificates, the roles written in them, and the mutual TLS that proves them.
//!
//! A certificate says all there is to know of its holder, so there is no table of users to keep or
//! to look up. It is read once for each connection, and a request costs a few comparisons of keys.
//!
//! Who may hold how much of a node's memory is for a [`Budget`] to say.

mod address;
mod authority;
mod budget;
mod certificate;
mod connection;
mod credentials;
mod dial;
mod error;
mod identity;
mod rules;
mod tls;

pub use self::address::{CLIENT_PORT, HTTP_PORT, HostPort, NotAnAddress, PEER_PORT};
pub use self::authority::Authority;
pub use self::budget::{Account, Budget, Charge, Holder, Usage, widen_backlog};
pub use self::connection::Secured;
pub use self::credentials::Port;
pub use self::dial::{dial, look_up, on_own_thread};
pub use self::error::Error;
pub use self::identity::{Identity, Role};
pub use self::rules::{Denied, Privilege};
pub use self::tls::Tls;
