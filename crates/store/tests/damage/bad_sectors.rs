//! Reads that fail as a disk's do. This program has its own `read` and `pread`, which RocksDB and the store both call.

#![expect(unsafe_code, reason = "they stand in for the C library's")]

use std::ffi::{CStr, c_char, c_int, c_void};
use std::fs::File;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::Mutex;

use tessera_store::zero_bad_sectors;

use super::*;

pub const SECTOR: i64 = 4096;
pub const ALL: Range<i64> = 0..i64::MAX;

/// Inodes, and the bytes of each that cannot be read.
static UNREADABLE: Mutex<Vec<(u64, Range<i64>)>> = Mutex::new(vec![]);

/// Lasts until it is dropped. The file stays open, so that no other gets its inode.
pub struct Fault(File);

impl Fault {
    pub fn new(file: &PathBuf, bytes: Range<i64>) -> Self {
        let file = File::open(file).unwrap();
        UNREADABLE.lock().unwrap().push((file.metadata().unwrap().ino(), bytes));
        Self(file)
    }
}

impl Drop for Fault {
    fn drop(&mut self) {
        let inode = self.0.metadata().unwrap().ino();
        UNREADABLE.lock().unwrap().retain(|(other, _)| *other != inode);
    }
}

fn fails(file: c_int, offset: i64, length: usize) -> bool {
    let mut status = MaybeUninit::<libc::stat>::zeroed();
    // SAFETY: any bytes are a valid status, and `errno` is this thread's.
    unsafe {
        libc::fstat(file, status.as_mut_ptr());
        let hides = |(inode, bytes): &(u64, Range<i64>)| {
            *inode == status.assume_init().st_ino
                && offset < bytes.end
                && bytes.start < offset + length as i64
        };
        let is_hidden = UNREADABLE.lock().unwrap().iter().any(hides);
        // A wait for the lock may set `errno` too.
        *libc::__errno_location() = libc::EIO;
        is_hidden
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(file: c_int, to: *mut c_void, length: usize, offset: i64) -> isize {
    // SAFETY: the arguments are the caller's.
    let call = || unsafe { libc::syscall(libc::SYS_pread64, file, to, length, offset) };
    if fails(file, offset, length) { -1 } else { call() as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread(file: c_int, to: *mut c_void, length: usize, offset: i64) -> isize {
    // SAFETY: the arguments are the caller's.
    unsafe { pread64(file, to, length, offset) }
}

/// Only whole files are read in this way.
#[unsafe(no_mangle)]
unsafe extern "C" fn read(file: c_int, to: *mut c_void, length: usize) -> isize {
    // SAFETY: the arguments are the caller's.
    let call = || unsafe { libc::syscall(libc::SYS_read, file, to, length) };
    if fails(file, 0, length) { -1 } else { call() as isize }
}

/// RocksDB reads its manifest in this way, for which the C library would not call the `read` above.
#[unsafe(no_mangle)]
unsafe extern "C" fn fread_unlocked(
    to: *mut c_void,
    size: usize,
    count: usize,
    from: *mut libc::FILE,
) -> usize {
    const ERROR_SEEN: c_int = 0x20;
    // SAFETY: the arguments are the caller's, and a stream begins with its flags.
    unsafe {
        if !fails(libc::fileno(from), libc::ftello(from), size * count) {
            return libc::fread(to, size, count, from);
        }
        *from.cast::<c_int>() |= ERROR_SEEN;
        0
    }
}

/// A file that cannot be opened, as when the sector with its inode is bad.
static UNOPENABLE: Mutex<Option<PathBuf>> = Mutex::new(None);

#[unsafe(no_mangle)]
unsafe extern "C" fn open64(path: *const c_char, flags: c_int, mode: libc::mode_t) -> c_int {
    // SAFETY: the arguments are the caller's, and `errno` is this thread's.
    unsafe {
        let name = CStr::from_ptr(path).to_str().ok();
        if UNOPENABLE.lock().unwrap().as_ref().is_none_or(|file| file.to_str() != name) {
            return libc::syscall(libc::SYS_openat, libc::AT_FDCWD, path, flags, mode) as c_int;
        }
        *libc::__errno_location() = libc::EIO;
        -1
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn open(path: *const c_char, flags: c_int, mode: libc::mode_t) -> c_int {
    // SAFETY: the arguments are the caller's.
    unsafe { open64(path, flags, mode) }
}

/// No fault here passes by itself, so a repair's pauses are skipped.
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_nanosleep(
    clock: c_int,
    flags: c_int,
    time: &libc::timespec,
    left: *mut libc::timespec,
) -> c_int {
    // SAFETY: the arguments are the caller's.
    let call = || unsafe { libc::syscall(libc::SYS_clock_nanosleep, clock, flags, time, left) };
    if flags == 0 && time.tv_sec >= 5 || call() == 0 { 0 } else { libc::EINTR }
}

/// Meets the fault as a node that starts does.
fn try_to_repair(disk: &mut Disk) -> Result<Option<PathBuf>, Error> {
    disk.store = None;
    let report = Store::open(disk.folder.path(), &Options::small())
        .and_then(|store| store.read(ReadWork::Load((0..).map(ReadId).zip(cells(0..ROWS)).collect())));
    repair(disk.folder.path(), &Options::small(), &report.unwrap_err())
}

#[test]
fn a_table_that_is_unreadable_alone_is_given_up() {
    for bytes in [SECTOR..2 * SECTOR, SECTOR..19 * SECTOR, ALL] {
        let mut disk = Disk::new();
        let _fault = Fault::new(&disk.tables()[0], bytes);
        assert!(try_to_repair(&mut disk).unwrap().is_some());
    }
}

/// A cache answers for the beginning of each table, and so for any sector that a repair reads again and again.
#[test]
fn a_long_outage_that_spares_some_sectors_costs_no_row() {
    let mut disk = Disk::new();
    let hide = |table| Fault::new(table, SECTOR..i64::MAX);
    let outage: Vec<_> = disk.files("rows-v2", ".sst").iter().map(hide).collect();
    assert!(matches!(try_to_repair(&mut disk), Err(Error::Io(_))));
    drop(outage);
    disk.reopen(&[]);
    assert_eq!(disk.count_lost(), 0);
}

#[test]
fn a_table_that_was_hidden_alone_gives_its_rows_back() {
    let mut disk = Disk::new();
    let outage = Fault::new(&disk.tables()[0], SECTOR..19 * SECTOR);
    _ = try_to_repair(&mut disk);
    drop(outage);
    disk.reopen(&[]);
    assert_eq!(disk.count_lost(), 0, "its rows stay lost");
}

#[test]
fn a_journal_loses_a_bad_sector_but_nothing_to_an_outage_of_its_own_volume() {
    let (disk, journal) = (Disk::new(), tempfile::tempdir().unwrap());
    let (segment, mut pages) = (journal.path().join("1.segment"), vec![1; 32 * SECTOR as usize]);
    fs::write(&segment, &pages).unwrap();
    let mend = |bytes| {
        let _fault = Fault::new(&segment, bytes);
        zero_bad_sectors(journal.path(), disk.folder.path())
    };
    assert!(matches!(mend(ALL), Err(Error::Io(_))));
    assert!(fs::read(&segment).unwrap() == pages);

    let kept = mend(0..SECTOR).unwrap();
    assert!(fs::read(&kept[0]).unwrap() == pages);
    pages[..SECTOR as usize].fill(0);
    assert!(fs::read(&segment).unwrap() == pages);
}

#[test]
fn an_unreadable_list_of_losses_lists_everything_until_a_copy_comes() {
    let mut disk = Disk::new();
    let _sector = Fault::new(&disk.tables()[0], SECTOR..2 * SECTOR);
    // Only the list has this loss, since the store has not been opened again.
    try_to_repair(&mut disk).unwrap();
    let _list = Fault::new(&disk.folder.path().join("lost"), ALL);
    disk.reopen(&[]);
    assert_eq!(disk.count_lost(), ROWS as usize);

    disk.store().write(&disk.stage(1)).unwrap();
    disk.store().flush().unwrap();
    disk.reopen(&[]);
    assert_eq!(disk.count_lost(), 0);
}

#[test]
fn an_unreadable_copy_costs_its_span_and_is_not_installed_again() {
    for file in ["seal", "1.sst"] {
        let mut disk = Disk::new();
        let install = disk.stage(1);
        let _fault: Vec<_> = disk.files("staged/1", file).iter().map(|file| Fault::new(file, ALL)).collect();
        let report = disk.store().write(&install).unwrap_err();
        disk.repair(&report, &install);
        disk.assert_copy_is_lost(file);
        disk.store().write(&disk.stage(2)).unwrap();
        disk.reopen(&[]);
        assert_eq!(disk.count_lost(), 0);
    }
}

/// An open bug: only a failed read counts as damage. See "Known issues" in the README.
#[test]
#[should_panic(expected = "the node ends at every start")]
fn a_table_whose_inode_is_unreadable_does_not_end_the_node() {
    let mut disk = Disk::new();
    disk.store = None;
    *UNOPENABLE.lock().unwrap() = Some(disk.tables().remove(0));
    if let Err(error @ Error::Io(_)) = Store::open(disk.folder.path(), &Options::small()) {
        assert!(!error.to_string().contains("Input/output error"), "the node ends at every start: {error}");
    }
    disk.reopen(&[]);
}
