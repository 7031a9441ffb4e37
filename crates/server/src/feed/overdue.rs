//! The cursors at which feeds have given up waiting for slices that may yet come.
//!
//! Such a feed ends with UNAVAILABLE, so its client calls again, and tells the application only if no batch comes for a while.
//! A new call would wait anew, and send empty batches meanwhile. So it is refused at once, until the wait is over.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_archive::{Cursor, Error, Feed};
use tonic::Status;

use super::reader::status_of;

const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Overdue(Mutex<BTreeMap<Cursor, Status>>);

impl Overdue {
    pub fn check(&self, cursor: Option<Cursor>) -> Result<(), Status> {
        cursor.and_then(|cursor| self.0.lock().get(&cursor).cloned()).map_or(Ok(()), Err)
    }

    /// If the feed's slices are overdue, has calls at its cursor refused. Returns whether that is new, and the caller must
    /// [watch](Self::watch).
    pub fn begin(&self, feed: &Feed, error: &Error) -> bool {
        let &Error::Overdue { ref wait, silence, mark } = error else { return false };
        let mut for_anyone = Error::Overdue { wait: wait.clone(), silence, mark };
        for_anyone.hide_keys();
        self.0.lock().insert(feed.cursor(), status_of(&for_anyone)).is_none()
    }

    /// Returns once the feed has anything else to say.
    pub fn watch(&self, mut feed: Feed) {
        let cursor = feed.cursor();
        while let Err(error @ Error::Overdue { .. }) = feed.poll() {
            self.begin(&feed, &error);
            sleep(LOOK_EVERY);
        }
        self.0.lock().remove(&cursor);
    }
}
