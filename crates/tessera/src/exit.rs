//! How a command ends. A script can tell "nothing changed" from "unknown" by the exit code alone.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::io::Errno;
use tessera_server::LogWriter;

pub const HELP: &str = "\
Exit codes:
  0      done
  1      failed in another way
  2      bad arguments; nothing changed
  3      too few nodes answered, or the archive cannot be reached; nothing changed
  4      refused, for the reason given; nothing changed
  5      unknown whether it took effect
  6      a transaction did not commit, or a move, merge or drain was called off
  7      no such key
  8      the certificate or the archive's keys do not allow it; nothing changed
  9      replicas differ, or an archive's objects do
  10     some replicas could not be checked or purged
  65     the data folder is another node's, or in an unknown format; it was left as it is
  69     a port is taken
  71     out of threads, open files or memory
  72     a node's certificate has expired, is not valid yet, or does not fit its key
  74     the disk failed
  75     another process has the data folder
  76     the node's machine was restored from a snapshot; start the node again
  77     the cluster has removed or refused this node
  78     the config file, the certificates or --vmclock cannot be used
  134    (SIGABRT) a node met a bug, and its log says where it panicked";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Invalid = 2,
    Unreachable = 3,
    Refused = 4,
    Unknown = 5,
    Declined = 6,
    Absent = 7,
    Denied = 8,
    Differ = 9,
    Unchecked = 10,
    PortTaken = 69,
    Shortage = 71,
    Untimely = 72,
    Misconfigured = 78,
}

#[derive(Debug, thiserror::Error)]
#[error("{1}")]
struct Failure(Exit, String);

impl Exit {
    pub fn because(self, message: impl ToString) -> anyhow::Error {
        Failure(self, message.to_string()).into()
    }

    pub fn of(error: &anyhow::Error) -> Option<Self> {
        error.downcast_ref().map(|Failure(exit, _)| *exit)
    }
}

static HAS_CHANGED: AtomicBool = AtomicBool::new(false);

/// Something has taken effect, so no later step's failure may say that nothing changed.
pub fn note_change() {
    HAS_CHANGED.store(true, Relaxed);
}

/// The failure of a whole command, given that of its last step.
pub fn overall(error: anyhow::Error) -> anyhow::Error {
    let unchanged = [Exit::Invalid, Exit::Unreachable, Exit::Refused, Exit::Denied].map(|exit| exit as u8);
    if HAS_CHANGED.load(Relaxed) && unchanged.contains(&code(&error)) {
        return anyhow::anyhow!("the command has taken effect in part, and then a step failed: {error:#}");
    }
    error
}

pub fn code(error: &anyhow::Error) -> u8 {
    let ours = Exit::of(error).map(|exit| exit as u8);
    let certificates = error.is::<tessera_access::Error>().then_some(Exit::Misconfigured as u8);
    let errno = error.downcast_ref().and_then(Errno::from_io_error);
    let shortage = matches!(errno, Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::AGAIN));
    ours.or(certificates)
        .or_else(|| error.downcast_ref().and_then(crate::backup::exit_of).map(|exit| exit as u8))
        .or(shortage.then_some(Exit::Shortage as u8))
        .or_else(|| error.downcast_ref().map(tessera_node::Error::exit_code))
        .unwrap_or(1)
}

/// A node with one of its threads or tasks missing must not run on, so any panic ends it with SIGABRT.
/// Cargo's setting for that would have tests, which must unwind, compile every dependency a second time.
pub fn abort_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), Backtrace::capture());
        let trace =
            if trace.status() == BacktraceStatus::Captured { trace.to_string() } else { String::new() };
        _ = LogWriter
            .write(format!("thread '{}' {panic}\n{trace}", thread.name().unwrap_or("unnamed")).as_bytes());
        LogWriter::finish();
        std::process::abort()
    }));
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;
    use std::{env, thread};

    use rustix::process::{Resource, Rlimit, Signal, setrlimit};

    #[test]
    fn a_panic_on_any_thread_ends_the_process() {
        if env::var_os("IS_CHILD").is_some() {
            setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
            super::abort_on_panic();
            return drop(thread::spawn(|| panic!("on purpose")).join());
        }
        let mut child = Command::new(env::current_exe().unwrap());
        let ended = child.arg("a_panic_on_any_thread").env("IS_CHILD", "1").output().unwrap();
        assert_eq!(ended.status.signal(), Some(Signal::ABORT.as_raw()), "{ended:?}");
    }
}
