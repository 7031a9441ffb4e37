//! The harness's end of `shim/faults.c`: a file of numbers that the node's process has mapped.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use strum::EnumCount;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/faults.so"));
const DIAL_BYTES: u64 = size_of::<i64>() as u64;

#[derive(Clone, Copy, EnumCount)]
pub enum Dial {
    /// The IPv4 address from which the node calls.
    Address,
    ClockSeconds,
    DiskDelayMicros,
    DiskStalled,
    DiskFull,
    /// Every sync fails, and what is written to the journal meanwhile is lost.
    SyncsFail,
    /// Counted by the shim.
    JournalSyncsFailed,
    /// These three count calls down, and the one that reaches zero fails. All but the journal counts as the store.
    JournalWritesLeft,
    StoreWritesLeft,
    StoreSyncsLeft,
    /// How many of those have failed, and how many reads.
    CallsFailed,
    /// Every read of a table, the backlog or the journal fails.
    ReadsFail,
    /// Reads fail that touch this byte of this file.
    BadInode,
    BadByte,
}

pub struct Shim {
    folder: PathBuf,
    dials: File,
}

impl Shim {
    pub fn install(folder: &Path) -> Result<Self> {
        fs::write(folder.join("faults.so"), LIBRARY)?;
        let dials = File::create_new(folder.join("dials"))?;
        dials.set_len(Dial::COUNT as u64 * DIAL_BYTES)?;
        Ok(Self { folder: folder.into(), dials })
    }

    pub fn preload(&self, command: &mut Command) {
        command.env("LD_PRELOAD", self.folder.join("faults.so"));
        command.env("HARNESS_DIALS", self.folder.join("dials"));
    }

    pub fn set(&self, dial: Dial, value: i64) {
        self.dials.write_all_at(&value.to_ne_bytes(), dial as u64 * DIAL_BYTES).expect("the dials exist");
    }

    pub fn get(&self, dial: Dial) -> i64 {
        let mut bytes = [0; DIAL_BYTES as usize];
        self.dials.read_exact_at(&mut bytes, dial as u64 * DIAL_BYTES).expect("the dials exist");
        i64::from_ne_bytes(bytes)
    }
}
