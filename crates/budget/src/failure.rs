//! The kinds into which all users of a disk sort its errors.

use std::io;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    NoRoom,
    /// The disk is sound, but the process has met a limit. This says how to lift it.
    Limit(&'static str),
    /// Only this kind may cost data, and only once a second look has confirmed it.
    Damage,
}

/// Each with its words, which differ between C libraries. Of two that begin alike, the longer comes first.
const KNOWN: [(i32, &str, Failure); 8] = [
    (libc::ENOSPC, "No space left on device", Failure::NoRoom),
    (libc::EDQUOT, "Disk quota exceeded", Failure::NoRoom),
    (libc::EDQUOT, "Quota exceeded", Failure::NoRoom),
    (libc::ENFILE, "Too many open files in system", MACHINE_FILES),
    (libc::EMFILE, "Too many open files", FILES),
    (libc::EMFILE, "No file descriptors available", FILES),
    (libc::ENOMEM, "Cannot allocate memory", MEMORY),
    (libc::ENOMEM, "Out of memory", MEMORY),
];
const MACHINE_FILES: Failure = Failure::Limit("raise the machine's limit on open files, fs.file-max");
const FILES: Failure = Failure::Limit("raise the limit on open files (LimitNOFILE, or `ulimit -Hn`)");
const MEMORY: Failure = Failure::Limit("give the node more memory");

impl Failure {
    pub fn of(error: &io::Error) -> Self {
        KNOWN
            .iter()
            .find(|(number, ..)| error.raw_os_error() == Some(*number))
            .map_or(Self::Damage, |it| it.2)
    }

    /// RocksDB gives its causes only as text.
    pub fn of_text(cause: &str) -> Self {
        KNOWN.iter().find(|(_, words, _)| cause.contains(words)).map_or(Self::Damage, |it| it.2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_error_keeps_its_kind_as_text() {
        for error in (1..134).map(io::Error::from_raw_os_error) {
            assert_eq!(
                Failure::of_text(&format!("While appending: {error}")),
                Failure::of(&error),
                "{error}"
            );
        }
    }
}
