//! A disk: the real journal on a folder in memory, a [`Store`], and the work that waits for them.

use std::collections::{BTreeMap, VecDeque};

use fastrand::Rng;
use tessera_changelog::{Changelog, MemoryFiles};
use tessera_model::{JournalHash, Position};
use tessera_protocol::disk::{BulkWork, DeferredScans, JournalWork, ReadId, ReadWork, StoreWork};
use tessera_wal::{Error, Journal, MemoryFolder, Options};

use crate::backlog::Backlog;
use crate::pledges::Pledges;
use crate::store::Store;

type Records = Vec<(Position, Vec<u8>)>;
type Hashes = BTreeMap<Position, JournalHash>;

/// What outlives a process.
#[derive(Clone)]
pub struct Disk {
    folder: MemoryFolder,
    pub store: Store,
    pub backlog: Backlog,
    pub log: MemoryFiles,
    /// The journal has promised to keep this much.
    pub synced: Position,
    pub pledges: Pledges,
    flipped: bool,
    /// Its node may rightly be told to discard it.
    pub suspect: bool,
}

impl Disk {
    pub fn new(rng: &mut Rng) -> Self {
        let folder = MemoryFolder::new(rng.u64(..));
        Self {
            folder,
            store: Store::default(),
            backlog: Backlog::default(),
            log: MemoryFiles::default(),
            synced: Position(0),
            pledges: Pledges::default(),
            flipped: false,
            suspect: false,
        }
    }

    pub fn copy(&self) -> Self {
        Self { folder: self.folder.fork(), log: self.log.fork(), ..self.clone() }
    }

    pub fn suspect(self) -> Self {
        Self { suspect: true, ..self }
    }

    /// A sync that was under way gets some of the way.
    pub fn crash(&mut self, mut drive: Drive, power_cut: bool, rng: &mut Rng) {
        if drive.syncing {
            self.folder.fail_after(rng.usize(..4));
            drive.journal.sync().ok();
        }
        if power_cut {
            self.folder.crash()
        } else {
            self.folder.mend()
        }
        self.store.crash(rng);
    }

    /// As if its blocks had all been written back before a crash.
    pub fn settle_backlog(&mut self, drive: &Drive, bytes_max: usize) {
        for work in &drive.for_bulk {
            if let BulkWork::Spill(number, block) = work {
                self.backlog.spill(*number, block, bytes_max).expect("blocks are spilled in order");
            }
        }
    }

    /// Reads the journal to its end. `None` if that finds the damage which was done to it.
    pub fn open(&mut self) -> Result<Option<(Records, Hashes, Journal<MemoryFolder>)>, Error> {
        let flipped = std::mem::take(&mut self.flipped);
        let opened = Journal::open(self.folder.clone(), Options::tiny()).and_then(|mut reader| {
            let hashes = reader.hashes()?;
            let records = reader.by_ref().collect::<Result<_, Error>>()?;
            Ok((records, hashes, reader.finish()?))
        });
        match opened {
            Err(Error::Corrupt(_) | Error::UnknownFormat(_)) if flipped => Ok(None),
            opened => opened.map(Some),
        }
    }

    /// Seals the journal first, since damage to its very last group passes for a torn write.
    pub fn flip_bit(&mut self) {
        Journal::open(self.folder.clone(), Options::tiny()).and_then(|replay| replay.finish()).ok();
        self.folder.flip_bit();
        self.flipped = true;
    }
}

/// What dies with a process.
pub struct Drive {
    pub journal: Journal<MemoryFolder>,
    /// The journal's, at each of its batches.
    pub hashes: Hashes,
    pub log: Changelog<MemoryFiles>,
    pub for_journal: Vec<JournalWork>,
    pub syncing: bool,
    pub for_store: VecDeque<StoreWork>,
    pub storing: bool,
    /// Visible to reads, but not yet reported.
    pub stored: Vec<Position>,
    /// Each with the number of batches that it covers.
    pub flushes: VecDeque<(Position, u64)>,
    pub for_bulk: VecDeque<BulkWork>,
    pub deferred_scans: DeferredScans,
    /// Those of them whose turn has come, and that are large.
    pub waiting_scans: Vec<ReadId>,
}

impl Drive {
    pub fn new(journal: Journal<MemoryFolder>, hashes: Hashes, log: Changelog<MemoryFiles>) -> Self {
        Self {
            journal,
            hashes,
            log,
            for_journal: vec![],
            syncing: false,
            for_store: VecDeque::new(),
            storing: false,
            stored: vec![],
            flushes: VecDeque::new(),
            for_bulk: VecDeque::new(),
            deferred_scans: DeferredScans::default(),
            waiting_scans: vec![],
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Lane {
    Journal,
    Store,
    Reads,
    Bulk,
}

impl Lane {
    pub const ALL: [Self; 4] = [Self::Journal, Self::Store, Self::Reads, Self::Bulk];
}

pub enum Job {
    Sync,
    Write,
    Flush,
    Read(ReadWork),
    Scan(ReadId),
    Bulk,
}

impl Job {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Sync => Lane::Journal,
            Self::Write | Self::Flush => Lane::Store,
            Self::Read(_) | Self::Scan(_) => Lane::Reads,
            Self::Bulk => Lane::Bulk,
        }
    }
}
