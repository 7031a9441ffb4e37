//! The audit log: what admins have asked for, how that ended, and what anyone was denied.

mod writes;

use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tessera_api::limits::KEY_BYTES_MAX;
use tessera_node::Handle;
use tonic::{Code, Status};
use tracing::{info, warn};

pub use self::writes::log_write;
use crate::Caller;
use crate::log::is_written;
use crate::ration::Rations;
use crate::revocations::{REPAIR_PATIENCE, hear_from_peers};

/// The target of the audit log's lines.
pub const AUDIT: &str = "audit";
/// A reason may quote any caller's keys.
const REASON_CHARACTERS_MAX: usize = 512;
/// Enough for the longest key, with every byte escaped. Only an action that is then refused has more.
const ACTION_CHARACTERS_MAX: usize = 5 * KEY_BYTES_MAX;
/// An action that takes many calls is logged anew this often.
const REPEATS_APART: Duration = Duration::from_secs(60);
const REFUSALS_PER_MINUTE: u32 = 60;

/// One for the process, as the log is.
static REFUSALS: Mutex<Rations> = Mutex::new(Rations::new(REFUSALS_PER_MINUTE));

/// How many calls an action takes.
#[derive(Clone, Copy)]
pub enum Calls {
    One,
    /// Those that follow each other on a connection share their lines, until one fails.
    Many,
    /// Likewise, but it is done only when this holds of a message and its answer.
    Until(fn(Bytes, Bytes) -> bool),
}

pub struct Action {
    words: String,
    calls: Calls,
    message: Bytes,
}

/// What the log has of a connection's latest action.
#[derive(Clone)]
pub struct Logged {
    words: String,
    asked_at: Instant,
    end: Option<Code>,
}

impl Action {
    pub fn new(words: &str, calls: Calls, message: Bytes) -> Self {
        Self { words: words.chars().take(ACTION_CHARACTERS_MAX).collect(), calls, message }
    }

    fn continues(&self, logged: &Logged) -> bool {
        !matches!(self.calls, Calls::One)
            && logged.words == self.words
            && logged.asked_at.elapsed() < REPEATS_APART
    }

    /// `None` while it goes on.
    fn end(&self, result: &Result<Bytes, Status>) -> Option<Code> {
        match (result, self.calls) {
            (Err(status), _) => Some(status.code()),
            (Ok(answer), Calls::Until(is_done)) => {
                is_done(self.message.clone(), answer.clone()).then_some(Code::Ok)
            }
            (Ok(_), Calls::One | Calls::Many) => Some(Code::Ok),
        }
    }
}

/// Runs an admin's action. It is logged before it starts, since it may outlive the call, and is refused if it cannot be.
pub async fn administer(
    caller: &Caller,
    node: &Handle,
    asked: Action,
    work: impl Future<Output = Result<Bytes, Status>>,
) -> Result<Bytes, Status> {
    let (who, from, action) = (caller.name(), caller.address(), asked.words.as_str());
    caller.may_administer(action, node)?;
    let earlier = caller.logged().lock().take().filter(|logged| asked.continues(logged));
    if earlier.is_none() {
        if !is_written(|| info!(target: AUDIT, who, %from, action, "asked")).await {
            warn!(target: AUDIT, who, %from, action, reason = "the log could not be written", "failed");
            return Err(Status::resource_exhausted(
                "the node cannot write its audit log, and so did nothing; see to its log, or ask another node",
            ));
        }
        if caller.certified_name().is_some() {
            hear_from_peers(node, REPAIR_PATIENCE).await;
        }
        // The caller may have been revoked during these waits.
        caller.may_administer(action, node)?;
    }
    let logged =
        earlier.unwrap_or_else(|| Logged { words: action.into(), asked_at: Instant::now(), end: None });
    let result = work.await;
    let log_end = || match &result {
        Ok(_) => info!(target: AUDIT, who, %from, action, "done"),
        Err(status) if status.code() == Code::Unavailable => {
            warn!(target: AUDIT, who, %from, action, reason = shorten(status.message()), "unconfirmed")
        }
        Err(status) => warn!(target: AUDIT, who, %from, action, reason = shorten(status.message()), "failed"),
    };
    let end = asked.end(&result);
    let is_logged = end.is_none() || end == logged.end || is_written(log_end).await;
    // What follows a failure is a new try.
    if is_logged && result.is_ok() {
        *caller.logged().lock() = Some(Logged { end, ..logged });
    }
    result
}

pub fn log_refusal(caller: &Caller, action: Option<&str>, reason: &str, verdict: &str) {
    let who = caller.name();
    let Some(omitted) = REFUSALS.lock().take(&who, Instant::now()) else { return };
    let omitted = (omitted > 0).then_some(omitted);
    warn!(target: AUDIT, who, from = %caller.address(), action, reason = shorten(reason), omitted, "{verdict}");
}

fn shorten(text: &str) -> String {
    text.chars().take(REASON_CHARACTERS_MAX).collect()
}
