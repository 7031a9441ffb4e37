//! The limits that the contract sets.

pub use tessera_model::{ANSWER_BYTES_MAX, READ_BYTES_MAX, SCANNED_ENTRIES_MAX, VALUE_BYTES_MAX};

pub const KEY_BYTES_MAX: usize = 4096;
/// Of one encoded [`TransactRequest`](crate::pb::TransactRequest).
pub const REQUEST_BYTES_MAX: usize = 2 << 20;
/// Guards and operations together.
pub const STEPS_MAX: usize = 1000;
pub const SCAN_ENTRIES_MAX: u32 = 10_000;
/// Of one encoded [`RequestBatch`](crate::pb::RequestBatch).
pub const REQUEST_BATCH_BYTES_MAX: usize = 4 << 20;
/// Of one encoded [`ResponseBatch`](crate::pb::ResponseBatch).
pub const RESPONSE_BATCH_BYTES_MAX: usize = 8 << 20;
/// Of one encoded [`FeedBatch`](crate::pb::FeedBatch).
pub const FEED_BATCH_BYTES_MAX: usize = 16 << 20;
/// Of one message of the admin service, which may hold a whole map.
pub const ADMIN_BYTES_MAX: usize = 64 << 20;
/// How long a peer has to echo the probe of a [`ReportRequest`](crate::pb::ReportRequest).
pub const PROBE_PATIENCE: std::time::Duration = std::time::Duration::from_secs(1);
