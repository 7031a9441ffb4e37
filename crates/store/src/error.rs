//! What can go wrong, sorted by what must be done about it.

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0} is in use by another process; stop that process, or give this node a folder of its own")]
    Locked(String),
    /// Something that was durable is damaged or missing. Close the store, and [`repair`](crate::repair) it.
    #[error("the store is damaged: {0}")]
    Corrupt(String),
    /// The same, but it was found by an install, whose span is already among the lost.
    #[error("a copy of a range could not be installed: {0}")]
    LostCopy(String),
    /// The same, for the row with this key in RocksDB, or one near it. [Flush](crate::Store::flush) the store first if it can be, or a
    /// replay may install the copy again that has the row.
    #[error("the store is damaged: a row fails its own checksum, as after a fault of the machine's memory")]
    WrongRow(Vec<u8>),
    /// A repair has found nothing wrong and changed nothing, so the store can be opened again.
    #[error("all its files are sound, although it reported that {0}")]
    Unfounded(String),
    #[error("{0} has a format that this version does not know; run the version that wrote it")]
    UnknownFormat(String),
    /// What is on disk can still be trusted, and a restart carries on from it.
    #[error("the store failed: {0}; check the disk's health and free space, then start the node again")]
    Io(String),
    /// As with [`Error::Io`], what is on disk can still be trusted.
    #[error("a copy of a range {0}; start the node again, and check the memory and network of both ends")]
    BadCopy(&'static str),
}

impl Error {
    /// RocksDB's C interface gives an error only as text, which begins with its kind.
    pub(crate) fn of_status(status: String) -> Self {
        if status.starts_with("Corruption") || is_failed_read(&status) {
            Self::Corrupt(status)
        } else {
            Self::Io(status)
        }
    }

    /// In RocksDB's words, so that it is dealt with likewise.
    pub(crate) fn of_failed_read(what: &str, error: &std::io::Error) -> Self {
        Self::Corrupt(format!("While pread of {what}: {error}"))
    }

    /// RocksDB reports no damage for a file that it names and cannot find, or for a manifest that lacks a family.
    pub(crate) fn of_opening(error: rocksdb::Error) -> Self {
        const MISSING: [&str; 2] = ["No such file", "Column family not found"];
        match error.into() {
            Self::Io(cause) if MISSING.iter().any(|missing| cause.contains(missing)) => Self::Corrupt(cause),
            error => error,
        }
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Io(error.to_string())
    }
}

impl From<rocksdb::Error> for Error {
    fn from(error: rocksdb::Error) -> Self {
        Self::of_status(error.into_string())
    }
}

/// If one opening of a file fails and the next does not, RocksDB drops the cause and blames direct I/O, which the store never
/// asks for. The failure has passed by then, so the store is opened again.
pub(crate) fn with_true_cause<T>(open: impl Fn() -> Result<T, rocksdb::Error>) -> Result<T, rocksdb::Error> {
    const TRIES: usize = 4;
    (1..TRIES).fold(open(), |opened, _| match opened {
        Err(error) if error.as_ref().contains("Direct I/O is not supported") => open(),
        opened => opened,
    })
}

/// A disk reports a bad sector as a failed read. The repair reads it again, and gives up nothing if that succeeds.
/// RocksDB gives the cause only as text, so a test of the node makes such a read fail.
pub(crate) fn is_failed_read(cause: &str) -> bool {
    const READS: [&str; 6] = [
        "While pread",
        "While reading file sequentially",
        // These read the file's inode.
        "While open a file for random read",
        "While opening a file for sequentially reading",
        "while stat a file for size",
        "while open a file for lock",
    ];
    // Those of `is_bad_sector`.
    const ERRORS: [&str; 3] =
        [": Input/output error", ": No data available", ": Invalid or incomplete multibyte"];
    READS.iter().any(|read| cause.contains(read)) && ERRORS.iter().any(|error| cause.contains(error))
}
