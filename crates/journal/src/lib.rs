//! One node's journal: numbered records, appended in groups and synced once for each group.
#![allow(unused_variables)]

use std::io;
use std::marker::PhantomData;
use std::path::PathBuf;

use tessera_protocol::Position;

pub trait Folder: Clone {}

/// A folder on a real disk.
#[derive(Clone)]
pub struct DiskFolder;
impl Folder for DiskFolder {}
impl DiskFolder {
    /// Creates the folder if it is missing.
    pub fn open(path: impl Into<PathBuf>) -> io::Result<Self> {
        unimplemented!()
    }
}

/// A folder in memory. Clones are handles on the same folder.
#[derive(Clone)]
pub struct MemoryFolder;
impl Folder for MemoryFolder {}
impl MemoryFolder {
    pub fn new(seed: u64) -> Self {
        unimplemented!()
    }
    /// An independent copy, to roll back to.
    pub fn fork(&self) -> Self {
        unimplemented!()
    }
    /// Lets this many more changes or syncs succeed and fails the rest, until `crash` or `mend`.
    /// `fail_after(1)`, `Journal::sync`, `crash` is a power cut in the middle of a sync.
    pub fn fail_after(&self, operations: usize) {
        unimplemented!()
    }
    /// Ends the failures and loses nothing, as when only the process died.
    pub fn mend(&self) {
        unimplemented!()
    }
    /// Cuts the power: each unsynced sector, creation and removal is kept or lost.
    pub fn crash(&self) {
        unimplemented!()
    }
    /// Flips one bit of one file.
    pub fn flip_bit(&self) {
        unimplemented!()
    }
}

#[derive(Clone, Debug, Default)]
pub struct Options {
    pub segment_bytes_min: u64,
    pub segment_bytes_max: u64,
    pub spare_bytes_max: u64,
}
impl Options {
    /// Segments of a few pages of a `MemoryFolder`.
    pub fn tiny() -> Self {
        unimplemented!()
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the journal is damaged: {0}")]
    Corrupt(String),
    #[error("unknown format: {0}")]
    UnknownFormat(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Yields the records, all of them durable, from the last trim on.
pub struct Replay<F>(PhantomData<F>);
impl<F: Folder> Iterator for Replay<F> {
    type Item = Result<(Position, Vec<u8>), Error>;
    fn next(&mut self) -> Option<Self::Item> {
        unimplemented!()
    }
}
impl<F: Folder> Replay<F> {
    pub fn finish(self) -> Result<Journal<F>, Error> {
        unimplemented!()
    }
}

pub struct Journal<F>(PhantomData<F>);
impl<F: Folder> Journal<F> {
    pub fn open(folder: F, options: Options) -> Result<Replay<F>, Error> {
        unimplemented!()
    }
    /// The last record appended, or 0.
    pub fn last(&self) -> Position {
        unimplemented!()
    }
    /// Only buffers.
    pub fn append(&mut self, position: Position, record: &[u8]) {
        unimplemented!()
    }
    /// Takes effect with the next sync.
    pub fn trim(&mut self, position: Position) {
        unimplemented!()
    }
    /// Makes appends and trims durable, and returns the last position. An error is fatal.
    pub fn sync(&mut self) -> Result<Position, Error> {
        unimplemented!()
    }
    /// Lets a replay tell damage to the last group from a torn write. Call it before a clean exit.
    pub fn seal(&mut self) -> Result<(), Error> {
        unimplemented!()
    }
    /// Slow work on spare segments. Ask after each sync, and run it on another thread.
    /// If nobody does, `sync` does the work itself when it must.
    pub fn chore(&mut self) -> Option<Chore<F>> {
        unimplemented!()
    }
    pub fn bytes_on_disk(&self) -> u64 {
        unimplemented!()
    }
}

pub struct Chore<F>(PhantomData<F>);
impl<F: Folder> Chore<F> {
    /// A failure is reported by a later `Journal::sync`.
    pub fn run(self) {
        unimplemented!()
    }
}
