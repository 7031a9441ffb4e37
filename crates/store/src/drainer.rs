//! Drains a full buffer on a thread that lasts only as long as that takes.

use std::sync::Arc;
use std::thread::{self, JoinHandle};

use tessera_budget::{Urgency, Work};

use crate::Error;
use crate::rows::Rows;

/// Scans step over each deleted row until it has been drained and compacted, and a buffer has room for millions.
const DELETIONS_MAX: usize = 1 << 17;

#[derive(Default)]
pub struct Drainer {
    thread: Option<JoinHandle<Result<(), Error>>>,
    /// Held while the next buffer is full too.
    urgency: Option<Urgency>,
    /// The weight of the buffers that pins have ended since the last drain began.
    ended: usize,
}

impl Drainer {
    pub fn note_ended_buffer(&mut self, weight: usize) {
        self.ended += weight;
    }

    /// Waits only if the disk has fallen so far behind that the buffer is twice its size.
    pub fn make_room(&mut self, rows: &Arc<Rows>) -> Result<(), Error> {
        let bytes = rows.newest().weight() + self.ended;
        let is_behind = bytes >= rows.buffer_bytes && rows.buffers().len() > 1;
        self.urgency = is_behind.then(|| rows.tables.budget.urge(Work::Flush));
        if let Some(thread) =
            self.thread.take_if(|thread| bytes >= 2 * rows.buffer_bytes || thread.is_finished())
        {
            let _urgency = rows.tables.budget.urge(Work::Flush);
            thread.join().expect("a panic ends the process")?;
        }
        let is_full =
            rows.newest().weight() >= rows.buffer_bytes || rows.newest().deletions() >= DELETIONS_MAX;
        if self.thread.is_none() && (is_full || self.ended > 0) {
            self.ended = 0;
            let rows = rows.clone();
            let thread = thread::Builder::new().name("store-drain".into());
            self.thread = Some(thread.spawn(move || rows.drain())?);
        }
        Ok(())
    }
}

impl Drop for Drainer {
    fn drop(&mut self) {
        self.thread.take().map(JoinHandle::join);
    }
}
