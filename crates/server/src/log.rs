//! Where the log goes, and whether a line got there.
//!
//! A write to stderr blocks for as long as its reader stalls. So one thread does all the writing, behind a queue that drops
//! and counts what does not fit. Only an audited call waits for its line.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io::{self, Write};
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use tokio::sync::oneshot;
use tokio::time::timeout;

/// Lines that somebody waits for may take as much again.
const QUEUED_BYTES_MAX: usize = 1 << 20;
/// Longer lines have room of their own, so that they crowd out no others. Whoever logs one first [asks](has_room_for_a_long_line).
const SHORT_LINE_BYTES_MAX: usize = 32 << 10;
const QUEUED_LONG_BYTES_MAX: usize = 8 << 20;
/// How long anyone waits for the log.
const PATIENCE: Duration = Duration::from_secs(2);
/// For a stderr that was opened so as not to block.
const FULL_PAUSE: Duration = Duration::from_millis(10);

static QUEUE: Mutex<Queue> = Mutex::new(Queue::new());
static CHANGED: Condvar = Condvar::new();

thread_local! {
    /// For the next line of this thread. The logging library has no other way to pass it along.
    static RECEIPT: Cell<Option<oneshot::Sender<()>>> = const { Cell::new(None) };
}

struct Queue {
    lines: VecDeque<(Vec<u8>, Option<oneshot::Sender<()>>)>,
    /// With those of the line that is being written.
    bytes: usize,
    /// The long lines' part of those.
    long_bytes: usize,
    lost: u64,
}

impl Queue {
    const fn new() -> Self {
        Self { lines: VecDeque::new(), bytes: 0, long_bytes: 0, lost: 0 }
    }

    /// A line of many keys may turn out long or short, and must leave room for others in either case.
    fn has_room_to_spare(&self) -> bool {
        self.long_bytes < QUEUED_LONG_BYTES_MAX && self.bytes - self.long_bytes < QUEUED_BYTES_MAX / 2
    }

    fn push(&mut self, line: &[u8], receipt: Option<oneshot::Sender<()>>) {
        let has_room = match long_bytes(line) {
            0 => self.bytes - self.long_bytes < QUEUED_BYTES_MAX * if receipt.is_some() { 2 } else { 1 },
            // Several threads may have asked at once.
            _ => self.long_bytes < 8 * QUEUED_LONG_BYTES_MAX,
        };
        if has_room {
            self.bytes += line.len();
            self.long_bytes += long_bytes(line);
            self.lines.push_back((line.into(), receipt));
        } else {
            self.lost += 1;
        }
    }
}

fn long_bytes(line: &[u8]) -> usize {
    if line.len() > SHORT_LINE_BYTES_MAX { line.len() } else { 0 }
}

pub fn has_room_for_a_long_line() -> bool {
    QUEUE.lock().has_room_to_spare()
}

/// Stderr, but it never blocks.
pub struct LogWriter;

impl LogWriter {
    /// Starts the thread that writes.
    pub fn start() -> io::Result<()> {
        thread::Builder::new().name("log".into()).spawn(write_lines).map(drop)
    }

    /// Gives the last lines a moment to leave, before the process ends.
    pub fn finish() {
        CHANGED.wait_while_for(&mut QUEUE.lock(), |queue| queue.bytes > 0, PATIENCE);
    }

    /// Those that found no room in the queue, or whose write failed.
    pub fn lost_lines() -> u64 {
        QUEUE.lock().lost
    }
}

impl Write for LogWriter {
    /// Takes a whole line, so that those of two threads do not mix.
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        // The process then ends at once, and waits for no other thread.
        if tessera_node::vmclock::was_restored() && has_room() {
            return Ok(write_whole(line).map(|()| line.len())?);
        }
        QUEUE.lock().push(line, RECEIPT.try_with(Cell::take).ok().flatten());
        CHANGED.notify_all();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_lines() {
    let mut told = 0;
    loop {
        let mut queue = QUEUE.lock();
        CHANGED.wait_while(&mut queue, |queue| queue.lines.is_empty());
        let (line, receipt) = queue.lines.pop_front().expect("it has waited for one");
        drop(queue);
        let is_written = write_whole(&line).is_ok();
        receipt.filter(|_| is_written).map(|receipt| receipt.send(()));

        let mut queue = QUEUE.lock();
        queue.bytes -= line.len();
        queue.long_bytes -= long_bytes(&line);
        queue.lost += u64::from(!is_written);
        let (lost, has_caught_up) = (queue.lost, is_written && queue.lines.is_empty());
        drop(queue);
        CHANGED.notify_all();
        if has_caught_up && lost > told {
            tracing::warn!(lines = lost - told, "the log has lost lines that could not be written");
            told = lost;
        }
    }
}

fn has_room() -> bool {
    poll(&mut [PollFd::new(&io::stderr(), PollFlags::OUT)], Some(&Timespec::default())) == Ok(1)
}

/// It leaves the standard library's lock on stderr alone, for which other threads would wait.
fn write_whole(mut rest: &[u8]) -> Result<(), Errno> {
    while !rest.is_empty() {
        match rustix::io::write(io::stderr(), rest) {
            Ok(0) => return Err(Errno::NOSPC),
            Ok(bytes) => rest = &rest[bytes..],
            Err(Errno::AGAIN | Errno::INTR) => thread::sleep(FULL_PAUSE),
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Whether the line that `log` logs was written in good time. If not, it may still be.
pub async fn is_written(log: impl FnOnce()) -> bool {
    let (receipt, written) = oneshot::channel();
    RECEIPT.set(Some(receipt));
    log();
    RECEIPT.take();
    matches!(timeout(PATIENCE, written).await, Ok(Ok(())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_lines_crowd_out_no_short_ones() {
        for bytes in [SHORT_LINE_BYTES_MAX, SHORT_LINE_BYTES_MAX + 1, QUEUED_BYTES_MAX] {
            let mut queue = Queue::new();
            while queue.has_room_to_spare() && queue.lost == 0 {
                queue.push(&vec![b'x'; bytes], None);
            }
            queue.push(b"denied", None);
            assert_eq!(queue.lost, 0, "lines of {bytes} bytes");
        }
    }

    #[test]
    fn a_full_queue_counts_what_it_drops_and_keeps_room_for_audited_calls() {
        let (mut queue, line) = (Queue::new(), vec![0; QUEUED_BYTES_MAX / 32]);
        (0..34).for_each(|_| queue.push(&line, None));
        assert_eq!((queue.lines.len(), queue.lost), (32, 2));
        (0..34).for_each(|_| queue.push(&line, Some(oneshot::channel().0)));
        assert_eq!((queue.lines.len(), queue.lost), (64, 4));
    }
}
