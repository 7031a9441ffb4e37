//! The audit log's line for each write by an admin's certificate. It names the keys, and never a value.
//!
//! No write waits for its line. An admin can send more writes than any log could take, so those beyond a ration are only counted.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessera_api::escape;
use tessera_model::{Action, Failure, IdView, RequestView};
use tracing::{info, warn};

use super::AUDIT;
use crate::Caller;
use crate::log::has_room_for_a_long_line;
use crate::ration::Rations;

const LINES_PER_MINUTE: u32 = 1000;
/// With more, a write's line may be long.
const FEW_KEY_BYTES: usize = 1 << 10;
/// The count of omitted writes does not wait for a next line, since there may be none.
const COUNTS_APART: Duration = Duration::from_secs(1);

static WRITES: Mutex<Rations> = Mutex::new(Rations::new(LINES_PER_MINUTE));

/// Closing an id counts, since that cancels its transaction. A write of many keys is refused while the log is behind with such.
pub fn log_write(caller: &Caller, name: &str, request: &RequestView) -> Result<(), Failure> {
    let (RequestView::Transact(Some(id), _) | RequestView::Close(id)) = request else { return Ok(()) };
    let key_bytes: usize = request.steps().iter().map(|step| step.key.len()).sum();
    if key_bytes > FEW_KEY_BYTES && !has_room_for_a_long_line() {
        return Err(Failure::Overloaded);
    }
    let mut rations = WRITES.lock();
    let Some(omitted) = rations.take(name, Instant::now()) else {
        if rations.omitted(name) == 1 {
            tokio::spawn(log_omitted(caller.name(), name.into()));
        }
        return Ok(());
    };
    drop(rations);
    let IdView { home, uuid } = id;
    let (home, uuid) = (escape(home), uuid::Uuid::from_bytes(uuid.0));
    let (action, keys) = describe(request);
    let omitted = (omitted > 0).then_some(omitted);
    info!(target: AUDIT, who = caller.name(), from = %caller.address(), action, keys, home, %uuid, omitted, "write");
    Ok(())
}

async fn log_omitted(who: String, name: String) {
    tokio::time::sleep(COUNTS_APART).await;
    if let omitted @ 1.. = WRITES.lock().take_omitted(&name) {
        warn!(target: AUDIT, who, omitted, "writes");
    }
}

/// With the number of its writes.
fn describe(request: &RequestView) -> (String, usize) {
    let writes = request.steps().iter().filter(|step| step.action.writes()).map(|step| {
        let verb = match step.action {
            Action::Put(_) | Action::TimedPut(..) => "put",
            Action::Delete => "delete",
            Action::Append(_) => "append",
            _ => "add",
        };
        format!("{verb} {}", escape(step.key))
    });
    let writes = Vec::from_iter(writes);
    (if writes.is_empty() { "close its id".into() } else { writes.join(", ") }, writes.len())
}
