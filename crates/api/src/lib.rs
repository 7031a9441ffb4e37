//! Tessera's gRPC contract, as written in `proto/`, and the border between it and the protocol.
//!
//! Whatever crosses inwards is validated here, so the protocol never sees a malformed request.

mod admin;
mod cluster;
pub mod decode;
pub mod encode;
mod hints;
pub mod limits;
mod mark;
mod reply;
mod request;
pub mod snapshot;
mod text;
pub mod top;

/// The messages, clients and servers generated from `proto/`.
#[allow(clippy::doc_overindented_list_items, clippy::large_enum_variant)]
pub mod pb {
    tonic::include_proto!("tessera.v1");

    /// For gRPC reflection.
    pub const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));
}

pub use self::admin::{decode_first_map, decode_map, encode_map, is_moving, name_of, status_of_refusal};
pub use self::cluster::{MeantCluster, format_cluster, parse_cluster};
pub use self::hints::Hints;
pub use self::mark::{mark_if_refusal, trusted_code};
pub use self::reply::{InBatch, OutcomeResponse, TaggedResponse, TransactResponse, status_of_failure};
pub use self::request::{Invalid, checked_key};
pub use self::text::{escape, push_escaped};
