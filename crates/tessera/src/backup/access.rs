//! How a command gets at an archive, shows its progress, and ends if it fails.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, BufWriter, ErrorKind, Write};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use tessera_archive::{Archive, Error, Options};
use tessera_protocol::disk::is_outcome_row;

use crate::exit::Exit;
use crate::output::note;

const SHOWN_EVERY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Source {
    /// The archive: file:///FOLDER, or s3://BUCKET/PREFIX with the usual AWS_* variables
    #[arg(long, value_name = "URL")]
    from: String,
    #[command(flatten)]
    access: Access,
}

#[derive(clap::Args)]
pub struct Access {
    /// Without keys in the environment, ask the cloud's metadata service for those of the machine's role
    #[arg(long, env = "TESSERA_MACHINE_ROLE")]
    machine_role: bool,
    /// A folder for temporary files [default: $TMPDIR, or /var/tmp]
    #[arg(long, env = "TMPDIR", hide_env = true, value_name = "DIR")]
    // `/tmp` is often memory.
    #[arg(default_value = "/var/tmp", hide_default_value = true)]
    scratch: PathBuf,
}

impl Access {
    pub fn options(self) -> Options {
        // Each of the library's threads would touch a little of many huge pages, which triples the command's memory.
        #[cfg(target_os = "linux")]
        rustix::thread::disable_transparent_huge_pages(true).ok();
        Options {
            uses_machine_role: self.machine_role,
            scratch: self.scratch,
            ..Options::new(is_outcome_row)
        }
    }
}

impl Source {
    pub fn open(self) -> Result<Archive, Error> {
        Archive::open(&self.from, self.access.options())
    }

    /// Its reads fail if a folder hangs for so long.
    pub fn open_with_patience(self, folder_patience: Duration) -> Result<Archive, Error> {
        Archive::open(&self.from, Options { folder_patience, ..self.access.options() })
    }

    /// Does the work on the archive, and shows its progress.
    pub async fn read<T: Send + 'static>(
        self,
        work: impl FnOnce(&Archive, &Counts) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        Counts::show(|counts| work(counts.watch(self.open()?), counts)).await
    }
}

/// How far a long command has come.
#[derive(Default)]
pub struct Counts {
    archive: OnceLock<Archive>,
    inputs_read: AtomicU64,
    rows_written: AtomicU64,
    /// The flags with which the command would go on from here.
    resumption: Mutex<String>,
}

impl Counts {
    /// Does the work on a thread that may block.
    pub async fn show<T: Send + 'static>(
        work: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let counts = Arc::new(Self::default());
        let shared = counts.clone();
        let mut work = tokio::task::spawn_blocking(move || work(&shared));
        loop {
            match tokio::time::timeout(SHOWN_EVERY, &mut work).await {
                Ok(done) => return done?,
                Err(_) => note(counts.words()),
            }
        }
    }

    /// What is read of it is shown.
    pub fn watch(&self, archive: Archive) -> &Archive {
        self.archive.get_or_init(|| archive)
    }

    /// Counts a line, or a row from a cluster, and returns its number.
    pub fn add_input(&self) -> u64 {
        self.inputs_read.fetch_add(1, Ordering::Relaxed) + 1
    }

    pub fn add_row(&self) {
        self.rows_written.fetch_add(1, Ordering::Relaxed);
    }

    pub fn rows(&self) -> usize {
        self.rows_written.load(Ordering::Relaxed) as usize
    }

    pub fn resume_with(&self, flags: impl Display) {
        *self.resumption.lock().unwrap_or_else(PoisonError::into_inner) = format!("resume with {flags}");
    }

    fn words(&self) -> String {
        let [step, read] = match self.archive.get() {
            Some(archive) => {
                [archive.progress().to_string(), format!("{} read", ByteSize(archive.read_bytes()))]
            }
            None => [String::new(), format!("{} rows read", self.inputs_read.load(Ordering::Relaxed))],
        };
        let written = if self.rows() == 0 { String::new() } else { format!("{} rows written", self.rows()) };
        let mut words =
            vec![step, read, written, self.resumption.lock().unwrap_or_else(PoisonError::into_inner).clone()];
        words.retain(|part| !part.is_empty());
        words.join(", ")
    }
}

/// For output of any length. A reader that has gone away, as `head` does, is no failure, but a full disk is.
pub fn to_stdout(write: impl FnOnce(&mut BufWriter<File>) -> Result<()>) -> Result<()> {
    // `Stdout` would hold back what follows the last line break.
    let mut stdout = BufWriter::with_capacity(256 << 10, io::stdout().as_fd().try_clone_to_owned()?.into());
    let Err(error) = write(&mut stdout).and_then(|()| Ok(stdout.flush()?)) else { return Ok(()) };
    match error.downcast_ref().map(io::Error::kind) {
        Some(ErrorKind::BrokenPipe) => Ok(()),
        Some(_) => Err(error).context("the output cannot be written"),
        None => Err(error),
    }
}

pub fn exit_of(error: &Error) -> Option<Exit> {
    match error {
        Error::Settings(_) | Error::Invalid(_) | Error::RepeatedKey { .. } => Some(Exit::Invalid),
        Error::NoArchive { .. } | Error::Unreachable { .. } | Error::Overdue { .. } => {
            Some(Exit::Unreachable)
        }
        Error::Refused { .. } => Some(Exit::Denied),
        Error::Gap(_)
        | Error::Doubted(_)
        | Error::Interrupted { .. }
        | Error::Pruned { .. }
        | Error::NoCalendar { .. }
        | Error::Foreign { .. } => Some(Exit::Refused),
        Error::SlicesDiffer { .. } | Error::BasesDiffer { .. } => Some(Exit::Differ),
        Error::Missing { .. }
        | Error::Damaged { .. }
        | Error::NewerFormat { .. }
        | Error::UnknownForm { .. }
        | Error::Scratch(_) => None,
    }
}
