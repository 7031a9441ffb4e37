//! Drains a full buffer on a thread that lasts only as long as that takes.

use std::sync::Arc;
use std::thread::{self, JoinHandle};

use super::Rows;
use crate::Error;

/// Scans step over each deleted row until it has been drained and compacted, and a buffer has room for millions.
const DELETIONS_MAX: usize = 1 << 17;

#[derive(Default)]
pub struct Drainer(Option<JoinHandle<Result<(), Error>>>);

impl Drainer {
    /// Waits only if the disk has fallen so far behind that the buffer is twice its size.
    pub fn make_room(&mut self, rows: &Arc<Rows>) -> Result<(), Error> {
        let overfull = rows.newest().bytes() >= 2 * rows.buffer_bytes;
        if let Some(thread) = self.0.take_if(|thread| overfull || thread.is_finished()) {
            thread.join().expect("a panic ends the process")?;
        }
        let is_full =
            rows.newest().bytes() >= rows.buffer_bytes || rows.newest().deletions() >= DELETIONS_MAX;
        if self.0.is_none() && is_full {
            let rows = rows.clone();
            self.0 = Some(thread::Builder::new().name("store-drain".into()).spawn(move || rows.drain())?);
        }
        Ok(())
    }
}

impl Drop for Drainer {
    fn drop(&mut self) {
        self.0.take().map(JoinHandle::join);
    }
}
