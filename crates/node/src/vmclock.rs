//! Noticing that the hypervisor has restored this machine from a snapshot, memory and all.
//!
//! The VMClock device is a page with a *generation counter*, which changes before a restored machine runs again. The
//! node may since have made promises that it no longer remembers, so the process ends, and its anchor is void.
//!
//! Every thread looks at the counter after it has made its output, and before that leaves. Whatever slips through was
//! therefore made before the snapshot, and is only a repeat.
#![expect(unsafe_code, reason = "only a mapped page can be read without a system call")]

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;
use std::ptr;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering, fence};

use rustix::mm::{MapFlags, ProtFlags, mmap};
use rustix::param::page_size;
use tracing::{error, info, warn};

const DEVICE: &str = "/dev/vmclock0";
/// The shipped unit starts the node again after this one.
const EXIT_CODE: i32 = 76;

/// Of `struct vmclock_abi` in Linux, whose fields are little-endian.
const MAGIC: &[u8] = b"VCLK";
const VERSION_AT: usize = 8;
const FLAGS_AT: usize = 24;
const HAS_COUNTER: u64 = 1 << 8;
const COUNTER_AT: usize = 104;

static MACHINE: OnceLock<Machine> = OnceLock::new();

enum Machine {
    Physical,
    /// It is virtual, and would not learn of a restore.
    Blind,
    Watched {
        counter: &'static AtomicU64,
        at_start: u64,
    },
}

/// Call it before a node starts. A device that is named must have a counter, and the usual one need not exist.
pub fn watch(device: Option<&Path>) -> io::Result<()> {
    let machine = match map_counter(device.unwrap_or(Path::new(DEVICE))) {
        Ok(counter) => {
            info!("the node ends if its machine is restored from a snapshot");
            Machine::Watched { counter, at_start: counter.load(Ordering::Relaxed) }
        }
        Err(error) if device.is_some() => return Err(error),
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            warn!("cannot use {DEVICE}: {error}; never resume this machine from a snapshot");
            Machine::Blind
        }
        Err(_) if fs::read_to_string("/proc/cpuinfo").is_ok_and(|it| it.contains(" hypervisor")) => {
            Machine::Blind
        }
        Err(_) => Machine::Physical,
    };
    _ = MACHINE.set(machine);
    Ok(())
}

/// Whether this is a virtual machine without a generation counter.
pub fn is_missing() -> bool {
    matches!(MACHINE.get(), Some(Machine::Blind))
}

/// The counter as it was when the process began.
pub(crate) fn generation() -> Option<u64> {
    match MACHINE.get()? {
        Machine::Watched { at_start, .. } => Some(*at_start),
        Machine::Physical | Machine::Blind => None,
    }
}

#[inline]
pub fn end_if_restored() {
    if was_restored() {
        end();
    }
}

#[inline]
pub fn was_restored() -> bool {
    let Some(Machine::Watched { counter, at_start }) = MACHINE.get() else { return false };
    // The counter is read after all that the output was made from.
    fence(Ordering::Acquire);
    counter.load(Ordering::Relaxed) != *at_start
}

/// Nothing is synced or flushed, since the disk may be newer than this memory.
#[cold]
fn end() -> ! {
    error!(
        "this machine was restored from a snapshot, so the node ends. Its next start counts as one after a reboot"
    );
    // SAFETY: it takes no pointer, and unlike `exit` runs no destructor of RocksDB's beside that one's threads.
    unsafe { libc::_exit(EXIT_CODE) }
}

fn map_counter(device: &Path) -> io::Result<&'static AtomicU64> {
    let (mut file, mut fields) = (File::open(device)?, [0; COUNTER_AT + size_of::<u64>()]);
    file.read_exact(&mut fields)?;
    let flags = u64::from_le_bytes(*fields[FLAGS_AT..].first_chunk().expect("the flags precede the counter"));
    if !fields.starts_with(MAGIC) || !fields[VERSION_AT..].starts_with(&1u16.to_le_bytes()) {
        return Err(io::Error::other("it is not a VMClock device of version 1"));
    } else if flags & HAS_COUNTER == 0 {
        return Err(io::Error::other("the hypervisor gives it no generation counter"));
    }
    // SAFETY: the mapping is new, is never undone, and has the counter at an aligned offset. A relaxed load of one
    // word is allowed on memory that is read-only. The driver maps exactly one page, or nothing.
    unsafe {
        let page = mmap(ptr::null_mut(), page_size(), ProtFlags::READ, MapFlags::SHARED, &file, 0)?;
        Ok(&*page.byte_add(COUNTER_AT).cast::<AtomicU64>())
    }
}
