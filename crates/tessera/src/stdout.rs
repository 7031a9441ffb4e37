//! A command whose output is lost goes on with its work, which may be half done, and fails once that is over.

use std::io::{self, BufWriter};
use std::sync::OnceLock;

use anyhow::{Result, anyhow};

use crate::backup::to_stdout;

static LOST: OnceLock<String> = OnceLock::new();

pub fn print(write: impl FnOnce(&mut BufWriter<std::fs::File>) -> io::Result<()>) {
    if let Err(error) = to_stdout(|stdout| Ok(write(stdout)?)) {
        LOST.get_or_init(|| format!("{error:#}"));
    }
}

/// For a command that has otherwise succeeded.
pub fn check() -> Result<()> {
    LOST.get().map_or(Ok(()), |why| Err(anyhow!("the command has done its work, but {why}")))
}
