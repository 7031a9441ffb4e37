//! What the operations of a share have read.

use tessera_model::OperationResult;

/// No request has so many operations.
pub const RESULTS_PER_RIDER: usize = 1 << 10;

/// The results of a share's operations that have any, by index. Each rider's indexes begin [`RESULTS_PER_RIDER`] after the
/// last one's. If an outcome row with a version bars a rider, its only result is an empty entry of that version.
pub type Results = Vec<(u16, OperationResult)>;
