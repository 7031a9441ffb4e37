//! One `tessera serve` process, with its folder and its shim. It may end by itself only for a reason
//! that the harness gave it.

use std::fs::{self, File};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use crate::cluster::eventually;
use crate::shim::{Dial, Shim};

const DISK_FAILED: i32 = 74;
pub const WRONG_FOLDER: i32 = 65;
/// Large enough to shrink none of a node's budgets. The real disk need not have it.
pub const QUOTA_BYTES: u64 = 48 << 30;

pub struct Machine {
    pub name: String,
    pub folder: PathBuf,
    pub shim: Shim,
    /// The machine's own memory, as far as it outlasts a process.
    anchors: PathBuf,
    command: Mutex<Command>,
    process: Mutex<Option<Process>>,
}

struct Process {
    child: Child,
    asked_to_stop: bool,
    /// The exit code that it has been given a reason for.
    excuse: Option<i32>,
}

impl Machine {
    pub fn new(name: String, folder: PathBuf, mut command: Command) -> Result<Self> {
        fs::create_dir_all(&folder)?;
        let shim = Shim::install(&folder)?;
        shim.preload(&mut command);
        let memory = fs::canonicalize("/dev/shm").context("the nodes need /dev/shm for their anchors")?;
        let anchors = memory.join(format!("tessera-anchors-{:016x}", fastrand::u64(..)));
        command.env("TESSERA_ANCHORS", &anchors);
        let log = File::options().create(true).append(true).open(folder.join("log"))?;
        command.args(["--name", &name, "--data-dir"]).arg(folder.join("data"));
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(Self { name, folder, shim, anchors, command: command.into(), process: None.into() })
    }

    pub fn data(&self) -> PathBuf {
        self.folder.join("data")
    }

    /// Does nothing if it is running.
    pub fn start(&self, disk_failed: bool) -> Result<()> {
        self.spawn(disk_failed.then_some(DISK_FAILED))
    }

    pub fn start_to_fail(&self, code: i32) -> Result<()> {
        self.spawn(Some(code))
    }

    /// Returns once the node has made the missing folder its own, which it could not on a full disk.
    pub async fn start_empty(&self) -> Result<()> {
        self.start(false)?;
        eventually("a node claims its folder", async || {
            Ok(fs::metadata(self.data().join("current")).map(drop)?)
        })
        .await
    }

    pub fn replace_data(&self, folder: &Path) -> Result<()> {
        fs::remove_dir_all(self.data())?;
        Ok(fs::rename(folder, self.data())?)
    }

    /// Takes up the node's quota but for these bytes, as another program might.
    pub fn cram(&self, free_bytes: u64) -> Result<()> {
        self.uncram();
        let junk_bytes = QUOTA_BYTES.saturating_sub(bytes_in(&self.data()) + free_bytes);
        Ok(File::create(self.data().join("junk"))?.set_len(junk_bytes)?)
    }

    pub fn uncram(&self) {
        _ = fs::remove_file(self.data().join("junk"));
    }

    fn spawn(&self, excuse: Option<i32>) -> Result<()> {
        let mut process = self.process.lock();
        if process.is_none() {
            self.shim.set(Dial::JournalSyncsFailed, 0);
            let child = self.command.lock().spawn().context("cannot start a node; see --tessera")?;
            *process = Some(Process { child, asked_to_stop: false, excuse });
        }
        Ok(())
    }

    pub fn kill(&self) {
        if let Some(Process { mut child, .. }) = self.process.lock().take() {
            _ = child.kill();
            _ = child.wait();
        }
    }

    /// The anchor goes with the machine's memory, so the node cannot prove that its disk is not old.
    pub fn cut_power(&self) {
        self.kill();
        _ = fs::remove_dir_all(&self.anchors);
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(process) = &mut *self.process.lock() {
            process.asked_to_stop |= signal == Signal::TERM;
            _ = kill_process(Pid::from_child(&process.child), signal);
        }
    }

    /// Stops the process, and waits until all of its threads have.
    pub fn freeze(&self) {
        self.signal(Signal::STOP);
        let Some(pid) = self.pid() else { return };
        let runs = |thread: fs::DirEntry| {
            let status = fs::read_to_string(thread.path().join("stat"));
            status.is_ok_and(|status| !status.contains(") T ") && !status.contains(") Z "))
        };
        while fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().any(runs) {
            std::thread::yield_now();
        }
    }

    /// Lets the running process end because of its disk.
    pub fn excuse(&self) {
        self.process.lock().iter_mut().for_each(|process| process.excuse = Some(DISK_FAILED));
    }

    pub fn is_stopping(&self) -> bool {
        self.process.lock().as_ref().is_some_and(|process| process.asked_to_stop)
    }

    pub fn pid(&self) -> Option<u32> {
        self.process.lock().as_ref().map(|process| process.child.id())
    }

    pub fn is_running(&self) -> bool {
        self.process.lock().is_some()
    }

    /// A panic may have come just before a kill, or in a process that had another reason to end. No fault of the harness
    /// gives a wrong row that passes its checksums, so a failed proof is a false alarm.
    pub fn check_log(&self) -> Result<()> {
        let log = fs::read(self.folder.join("log"))?;
        let log = String::from_utf8_lossy(&log);
        let panic: Vec<_> = log.lines().skip_while(|line| !line.contains("panicked")).take(2).collect();
        ensure!(panic.is_empty(), "the log of {} tells of a panic:\n{}", self.name, panic.join("\n"));
        let alarm = log.lines().find(|line| line.contains("do not add up to their seals"));
        ensure!(
            alarm.is_none(),
            "the log of {} tells of a failed proof:\n{}",
            self.name,
            alarm.unwrap_or_default()
        );
        Ok(())
    }

    /// Notices the end of the process.
    pub fn examine(&self) -> Result<()> {
        let mut slot = self.process.lock();
        let Some(process) = &mut *slot else { return Ok(()) };
        let Some(status) = process.child.try_wait()? else { return Ok(()) };
        let stopped = status.success() || status.signal() == Some(Signal::TERM.as_raw());
        let excused = (process.asked_to_stop && stopped)
            || (process.excuse.is_some() && status.code() == process.excuse);
        *slot = None;
        if !excused {
            let log = fs::read_to_string(self.folder.join("log"))?;
            let last: Vec<_> = log.lines().skip(log.lines().count().saturating_sub(8)).collect();
            bail!("{} ended by itself, with {status}:\n{}", self.name, last.join("\n"));
        }
        Ok(())
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.cut_power();
    }
}

/// Of a file, or of all that a folder holds.
pub fn bytes_in(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes_in(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |metadata| metadata.len()),
    }
}
