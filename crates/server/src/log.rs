//! Where the log goes, and whether a line got there.
//!
//! The logging library tells nobody of a failed write. But it writes on the thread that logs, so the writer can leave word there.

use std::cell::Cell;
use std::io::{self, Write};

thread_local! {
    static HAS_FAILED: Cell<bool> = const { Cell::new(false) };
}

/// Stderr, for a log whose audit lines must not be lost unnoticed.
pub struct LogWriter;

impl Write for LogWriter {
    /// Takes a whole line, so that those of two threads do not mix.
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        io::stderr().write_all(line).map(|()| line.len()).inspect_err(|_| HAS_FAILED.set(true))
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stderr().flush()
    }
}

/// Whether all that `log` logs was written.
pub fn is_written(log: impl FnOnce()) -> bool {
    HAS_FAILED.set(false);
    log();
    !HAS_FAILED.get()
}
