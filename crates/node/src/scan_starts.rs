//! Takes the snapshots of scans without waiting for the store's writer, which may be seconds behind or stalled by a drain.
//!
//! A scan brings the rows that the store may lack, so all that it needs is to come before the later writes. A thread of its
//! own begins it, unless the writer gets to those first.

use std::mem;

use parking_lot::Mutex;
use tessera_protocol::disk::StoreWork;

#[derive(Default)]
pub struct ScanStarts {
    /// The core thread takes this lock, so it is never held for long.
    asked: Mutex<Vec<StoreWork>>,
    beginning: Mutex<()>,
}

impl ScanStarts {
    /// Takes the scans and their withdrawals out, and says whether there were any. Call it before the writer gets the rest.
    pub fn take_from(&self, work: &mut Vec<StoreWork>) -> bool {
        let is_ours = |work: &StoreWork| matches!(work, StoreWork::Scan(..) | StoreWork::Withdraw(_));
        let has_any = work.iter().any(is_ours);
        if has_any {
            self.asked.lock().extend(work.extract_if(.., |work| is_ours(work)));
        }
        has_any
    }

    /// Returns once all that were taken so far have begun, on this thread or another. The writer calls it before it writes.
    pub fn begin_all<E>(&self, begin: impl FnMut(StoreWork) -> Result<(), E>) -> Result<(), E> {
        let _beginning = self.beginning.lock();
        let asked = mem::take(&mut *self.asked.lock());
        asked.into_iter().try_for_each(begin)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use tessera_protocol::disk::{ReadId, ScanBudget, StoreBatch};

    use super::*;

    #[test]
    fn the_writer_waits_for_a_snapshot_that_another_thread_is_taking() {
        let (starts, has_snapshot) = (ScanStarts::default(), AtomicBool::new(false));
        let scan = StoreWork::Scan(ReadId(1), vec![], ScanBudget { rows: 1, bytes: 1 });
        let mut work = vec![StoreWork::Write(StoreBatch::default()), scan];
        assert!(starts.take_from(&mut work) && !starts.take_from(&mut work));
        assert!(matches!(work[..], [StoreWork::Write(_)]));
        let (begun, has_begun) = mpsc::channel();
        thread::scope(|scope| {
            scope.spawn(|| {
                starts.begin_all(|_| {
                    begun.send(())?;
                    thread::sleep(Duration::from_millis(50));
                    has_snapshot.store(true, SeqCst);
                    Ok::<_, mpsc::SendError<()>>(())
                })
            });
            has_begun.recv().unwrap();
            assert_eq!(starts.begin_all(|_| Err("it begins twice")), Ok(()));
            assert!(has_snapshot.load(SeqCst));
        });
    }
}
