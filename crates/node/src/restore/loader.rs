//! Carries out an order to load, a few ranges at a time.
//!
//! Each range has a thread that reads the archive, and one that writes table files. Nothing waits for the first, since a request
//! to a dead mount may never return.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessera_archive::{Archive, Cut, Note, NoteKind};
use tessera_budget::Work;
use tessera_model::{Age, Cell, CopyHash, CopyId, Row, Uuid, Version};
use tessera_protocol::backup::FirstCopy;
use tessera_protocol::disk::BulkWork;
use tessera_store::Store;

use super::{Job, Load, LoadError, RangeToLoad};
use crate::{ArchivedSettings, Error, Options, RevokedNames, ShippingError, threads};

/// Each takes two cores, and about 100 MB while it sorts slices.
const RANGES_MAX: usize = 4;
const BATCH_BYTES: u64 = 256 << 10;
const BATCHES_AHEAD: usize = 8;
/// A quota makes a look at the disk's room cost a look at every file.
const ROOM_CHECKED_EVERY_BYTES: u64 = 8 << 20;
/// How soon a wait for the archive notices that it was called off.
const WAKE_EVERY: Duration = Duration::from_millis(100);

pub(super) struct Loader<'a> {
    options: &'a Options,
    revoked: &'a RevokedNames,
    store: &'a Store,
    /// All that may be on the disk, with the hashes of those that are known to be sealed and sound.
    staged: Mutex<BTreeMap<CopyId, Option<CopyHash>>>,
}

/// An empty one ends the range.
#[derive(Default)]
struct Batch {
    rows: Vec<(Cell, Row)>,
    bytes: u64,
}

impl<'a> Loader<'a> {
    pub fn new(options: &'a Options, revoked: &'a RevokedNames, store: &'a Store, left: Vec<CopyId>) -> Self {
        Self {
            options,
            revoked,
            store,
            staged: Mutex::new(left.into_iter().map(|copy| (copy, None)).collect()),
        }
    }

    pub fn run(&self, job: Job) {
        match job {
            Job::Load(load) => load.note(self.load(&load)),
            Job::LetGo(copy) => _ = self.staged.lock().remove(&copy),
            Job::DiscardAllBut(kept) => {
                if let Err(error) = self.discard_all_but(&kept) {
                    tracing::warn!(%error, "rows of an unfinished restore stay on the disk until the next start");
                }
            }
        }
    }

    fn discard_all_but(&self, kept: &[CopyId]) -> Result<(), tessera_store::Error> {
        let mut staged = self.staged.lock();
        let mut others = staged.extract_if(.., |copy, _| !kept.contains(copy));
        others.try_for_each(|(copy, _)| self.store.bulk(BulkWork::Discard(copy)).map(drop))
    }

    fn load(&self, load: &Arc<Load>) -> Result<(), LoadError> {
        let (ranges, began) = (&load.order.ranges, Instant::now());
        let archive = self.open(load)?;
        self.discard_all_but(&Vec::from_iter(ranges.iter().map(|range| range.copy)))?;
        tracing::info!(url = load.order.url, at = %load.order.cut.at, ranges = ranges.len(), "loading rows for a restore");
        // A candidate has no journal to give way to, and a lost range serves nobody meanwhile.
        let _urgency = self.store.budget().urge(Work::Copy);
        let left = Mutex::new(ranges.iter());
        let work = || {
            let mut ours = std::iter::from_fn(|| left.lock().next());
            load.note(ours.try_for_each(|range| self.load_range(load, &archive, range)))
        };
        let cores = thread::available_parallelism().map_or(1, usize::from);
        thread::scope(|scope| {
            let mut threads = 0..cores.div_ceil(2).min(RANGES_MAX);
            threads.try_for_each(|_| threads::spawn_scoped(scope, "restore-write", work).map(drop))
        })
        .map_err(Error::Thread)?;
        let (ranges, bytes) = (load.copies.lock().len(), load.bytes.load(Relaxed));
        tracing::info!(ranges, bytes, took = ?began.elapsed(), "the loading has ended");
        Ok(())
    }

    fn open(&self, load: &Arc<Load>) -> Result<Archive, LoadError> {
        let (access, scratch) = (self.options.resources.archives.clone(), self.options.data_dir.clone());
        let ((sender, opened), shared) = (mpsc::sync_channel(1), load.clone());
        let admin = load.order.admin.as_ref().filter(|_| !access.is_development);
        // Only this takes keys that may list objects.
        let checks_admin = admin.is_some();
        let open = move || -> Result<_, ShippingError> {
            let archive = access.open_source(&shared.order, scratch)?;
            Ok((if checks_admin { ArchivedSettings::revoked_in(&archive)? } else { None }, archive))
        };
        threads::spawn("restore-read", move || drop(sender.send(open()))).map_err(Error::Thread)?;
        let (revoked, archive) = load.receive(&opened)??;
        let Some(admin) = admin else {
            return Ok(archive);
        };
        let revoked = revoked.ok_or(LoadError::RevokedUnknown)?;
        if revoked.contains(admin) {
            return Err(LoadError::Revoked(admin.clone()));
        }
        self.revoked.adopt(&revoked);
        Ok(archive)
    }

    fn load_range(&self, load: &Load, archive: &Archive, range: &RangeToLoad) -> Result<(), LoadError> {
        load.check()?;
        let known = *self.staged.lock().entry(range.copy).or_default();
        let hash = match known.or_else(|| self.store.check_first_copy(range.copy)) {
            Some(hash) => hash,
            None => self
                .write(load, archive, range)
                .inspect_err(|_| _ = self.store.bulk(BulkWork::Discard(range.copy)))?,
        };
        self.staged.lock().insert(range.copy, Some(hash));
        load.copies.lock().push(FirstCopy {
            cut: load.order.cut,
            span: range.span.clone(),
            id: range.copy,
            hash,
        });
        Ok(())
    }

    fn write(&self, load: &Load, archive: &Archive, range: &RangeToLoad) -> Result<CopyHash, LoadError> {
        let plan = Note { kind: NoteKind::Plan, number: load.order.cut.at.0, hash: range.plan };
        let batches = read(archive.clone(), plan, load.order.age).map_err(Error::Thread)?;
        let (mut copy, mut allowed_bytes) = (self.store.begin_first_copy(range.copy)?, 0);
        loop {
            let Batch { rows, bytes } = load.receive(&batches)?.map_err(ShippingError::from)?;
            if rows.is_empty() {
                return Ok(copy.seal()?);
            } else if !rows.iter().all(|(cell, _)| range.span.contains(cell.key())) {
                return Err(LoadError::WrongPlan);
            } else if !load.order.version.has_lifetimes() && rows.iter().any(|(_, row)| row.expiry.is_set()) {
                return Err(LoadError::HasLifetimes);
            }
            if allowed_bytes < bytes {
                allowed_bytes =
                    (self.store.room_for_copies()? / RANGES_MAX as u64).min(ROOM_CHECKED_EVERY_BYTES);
            }
            allowed_bytes = allowed_bytes.checked_sub(bytes).ok_or(LoadError::NoRoom)?;
            copy.add(&rows)?;
            load.bytes.fetch_add(bytes, Relaxed);
        }
    }
}

impl Load {
    /// The first failure ends the rest of the work.
    fn note(&self, result: Result<(), LoadError>) {
        if let Err(error) = result
            && !self.is_called_off.swap(true, Relaxed)
        {
            tracing::warn!(%error, "cannot load rows for a restore");
            *self.failure.lock() = Some(error);
        }
    }

    fn check(&self) -> Result<(), LoadError> {
        if self.is_called_off.load(Relaxed) { Err(LoadError::CalledOff) } else { Ok(()) }
    }

    fn receive<T>(&self, from: &Receiver<T>) -> Result<T, LoadError> {
        loop {
            self.check()?;
            match from.recv_timeout(WAKE_EVERY) {
                Err(RecvTimeoutError::Timeout) => {}
                received => return Ok(received.expect("the thread says how it ended")),
            }
        }
    }
}

fn read(archive: Archive, plan: Note, age: Age) -> std::io::Result<Receiver<tessera_archive::Result<Batch>>> {
    let (sender, batches) = mpsc::sync_channel(BATCHES_AHEAD);
    threads::spawn("restore-read", move || match archive.planned_cut(plan) {
        Ok(mut cut) => while sender.send(next_batch(&mut cut, age)).is_ok() {},
        Err(error) => drop(sender.send(Err(error))),
    })?;
    Ok(batches)
}

fn next_batch(cut: &mut Cut, age: Age) -> tessera_archive::Result<Batch> {
    let mut batch = Batch::default();
    while batch.bytes < BATCH_BYTES
        && let Some((cell, row)) = cut.next().transpose()?
    {
        if row.at(age).is_none() {
            continue;
        }
        let fixed_bytes = if let Cell::Value(_) = cell { Version::BYTES } else { size_of::<Uuid>() };
        batch.bytes += (cell.key().len() + row.value.len() + fixed_bytes) as u64;
        batch.rows.push((cell, row));
    }
    Ok(batch)
}
