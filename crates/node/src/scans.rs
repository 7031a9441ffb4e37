//! The threads that scan, and the scans that wait until there is room for their pages.

use std::sync::Arc;
use std::thread::Scope;

use parking_lot::Mutex;
use tessera_budget::{DiskBudget, Work};
use tessera_protocol::disk::{Completion, DeferredScans, ReadId};
use tessera_store::Scans;

use crate::Error;
use crate::workers::Workers;

pub struct ScanThreads<'scope, 'env> {
    workers: Workers<'scope, 'env, Job<'env>>,
    waiting: Arc<Mutex<Waiting<'env>>>,
}

struct Job<'env> {
    scans: Scans<'env>,
    /// A trial has shown that.
    is_large: bool,
}

#[derive(Default)]
struct Waiting<'env> {
    deferred: DeferredScans,
    jobs: Vec<Job<'env>>,
}

impl<'scope, 'env> ScanThreads<'scope, 'env> {
    pub fn new(
        scope: &'scope Scope<'scope, 'env>,
        threads_max: usize,
        budget: &'env DiskBudget,
        report: impl Fn(Result<Completion, tessera_store::Error>) + Send + Sync + 'scope,
    ) -> Self {
        let waiting = Arc::<Mutex<Waiting>>::default();
        let shared = waiting.clone();
        // The answer leaves first, and only the thread's next scan waits for the budget.
        let scan = move |job: Job<'env>| _ = budget.read(Work::Scan, || job.run(&shared).map(&report));
        Self { workers: Workers::pool(scope, "store-scan", threads_max, scan), waiting }
    }

    pub fn give(&self, scans: Scans<'env>) -> Result<(), Error> {
        self.workers.give([Job { scans, is_large: false }])
    }

    /// Those that are no longer deferred go first.
    pub fn defer(&self, deferred: DeferredScans) -> Result<(), Error> {
        let mut waiting = self.waiting.lock();
        let freed = waiting.jobs.extract_if(.., |job| !deferred.reads.contains(&job.scans.id)).collect();
        waiting.deferred = deferred;
        self.workers.give_first(freed)
    }

    /// Returns whether the scan had yet to run.
    pub fn withdraw(&self, id: ReadId) -> bool {
        let deferred = self.waiting.lock().jobs.extract_if(.., |job| job.scans.id == id).next();
        deferred.or_else(|| self.workers.withdraw(|job| job.scans.id == id)).is_some()
    }
}

impl<'env> Job<'env> {
    /// `None` if it now waits.
    fn run(mut self, waiting: &Mutex<Waiting<'env>>) -> Option<Result<Completion, tessera_store::Error>> {
        loop {
            let mut waiting = waiting.lock();
            let small_bytes = waiting.deferred.small_bytes;
            if !waiting.deferred.reads.contains(&self.scans.id) {
                drop(waiting);
                return Some(self.scans.run());
            } else if self.is_large {
                waiting.jobs.push(self);
                return None;
            }
            drop(waiting);
            if let Some(done) = self.scans.run_if_small(small_bytes).transpose() {
                return Some(done);
            }
            self.is_large = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tessera_model::{Cell, Key, Position, Span, Value, Version};
    use tessera_protocol::disk::{ScanBudget, ScanRead, StoreBatch, StoreEdit, Writes};
    use tessera_store::{Options, Store};

    use super::*;

    #[test]
    fn a_deferred_scan_waits_at_its_snapshot_unless_it_is_small() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path(), &Options::small()).unwrap();
        let write = |byte: u8| {
            let rows = (0..10).map(|key| (Cell::Value(Key::new([key])), Some(Value::new([byte; 100]))));
            let edits = vec![StoreEdit::Write(Writes::of(Version::default(), rows))];
            store.write(&[StoreBatch { position: Position(byte.into()), edits }]).unwrap();
        };
        let (done, completions) = mpsc::channel();
        let next = || match completions.recv().unwrap() {
            Ok(Completion::Scanned(id, pages)) => {
                (id.0, Vec::from_iter(pages[0].rows.iter().map(|it| it.1.value[0])))
            }
            other => panic!("{other:?}"),
        };
        write(1);
        std::thread::scope(|scope| {
            let threads = ScanThreads::new(scope, 1, store.budget(), |read| done.send(read).unwrap());
            threads.defer(DeferredScans { reads: [1, 2, 3].map(ReadId).into(), small_bytes: 300 }).unwrap();
            for (id, rows_max) in [(1, 10), (2, 10), (3, 2), (4, 10)] {
                let scan = ScanRead {
                    span: Span::data(),
                    reverse: false,
                    rows_max,
                    unstored: vec![],
                    age: Default::default(),
                };
                let budget = ScanBudget { rows: 100, bytes: 1 << 20 };
                threads.give(store.begin_scans(ReadId(id), vec![scan], budget)).unwrap();
            }
            assert_eq!([next(), next()], [(3, vec![1; 2]), (4, vec![1; 10])]);
            write(2);
            assert!(threads.withdraw(ReadId(1)) && !threads.withdraw(ReadId(3)));
            threads.defer(DeferredScans::default()).unwrap();
            assert_eq!(next(), (2, vec![1; 10]));
        });
    }
}
