//! One node's rows, staged copies and backlog. Every call blocks, and any thread may make it.
#![allow(unused_variables)]

use std::path::Path;

use tessera_protocol::Position;
use tessera_protocol::disk::{BulkWork, Completion, ReadWork, StoreBatch};

#[derive(Clone, Debug, Default)]
pub struct Options {
    pub cache_bytes: usize,
    pub write_buffer_bytes: usize,
    pub background_threads: usize,
    pub backlog_bytes: u64,
}
impl Options {
    /// For many nodes on one machine. The default is for a busy node.
    pub fn small() -> Self {
        unimplemented!()
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Another process has the folder open.
    #[error("{0} is in use")]
    Locked(String),
    #[error("the store is damaged: {0}")]
    Corrupt(String),
    #[error("unknown format: {0}")]
    UnknownFormat(String),
    #[error("{0}")]
    Io(String),
}

#[derive(Clone, Debug, Default)]
pub struct Usage {
    pub table_bytes: u64,
    pub memory_bytes: u64,
    pub compaction_debt_bytes: u64,
    pub backlog_bytes: u64,
}

pub struct Store;
impl Store {
    /// Creates the folder if it is missing, and locks it: open the store before the journal.
    pub fn open(folder: &Path, options: &Options) -> Result<Self, Error> {
        unimplemented!()
    }
    /// The position of the last batch held, or 0.
    pub fn mark(&self) -> Position {
        unimplemented!()
    }
    /// Drops the staged copies that a crash left. Call it once the replayed batches are written.
    pub fn finish_replay(&self) -> Result<(), Error> {
        unimplemented!()
    }
    /// One thread at a time. The more batches at once, the cheaper each is.
    pub fn write(&self, batches: &[StoreBatch]) -> Result<(), Error> {
        unimplemented!()
    }
    /// Returns once all earlier writes are durable. Other threads may go on writing.
    pub fn flush(&self) -> Result<(), Error> {
        unimplemented!()
    }
    pub fn read(&self, work: ReadWork) -> Result<Completion, Error> {
        unimplemented!()
    }
    /// One thread at a time.
    pub fn bulk(&self, work: BulkWork) -> Result<Option<Completion>, Error> {
        unimplemented!()
    }
    pub fn usage(&self) -> Usage {
        unimplemented!()
    }
}
