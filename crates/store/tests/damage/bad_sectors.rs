//! Reads that fail as a disk's do. This program has its own `read` and `pread`, which RocksDB and the store both call.

#![expect(unsafe_code, reason = "they stand in for the C library's")]

use std::ffi::{c_char, c_int, c_long, c_void};
use std::fs::File;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::Mutex;

use libc::AT_FDCWD;
use tessera_store::zero_bad_sectors;

use super::given_up::Node;
use super::taking_back::Step;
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

/// Inodes whose own sector is bad.
static UNOPENABLE: Mutex<Vec<u64>> = Mutex::new(vec![]);

/// The file can be neither opened, nor looked at, nor linked, under any name. It lasts as a [`Fault`] does.
pub struct BadInode {
    inode: u64,
    _file: File,
}

impl BadInode {
    pub fn new(file: &PathBuf) -> Self {
        let inode = file.metadata().unwrap().ino();
        let fault = Self { inode, _file: File::open(file).unwrap() };
        UNOPENABLE.lock().unwrap().push(inode);
        fault
    }
}

impl Drop for BadInode {
    fn drop(&mut self) {
        UNOPENABLE.lock().unwrap().retain(|other| *other != self.inode);
    }
}

/// Makes the call unless the path leads to such a file.
unsafe fn look_up(folder: c_int, path: *const c_char, call: impl FnOnce() -> c_long) -> c_int {
    let mut status = MaybeUninit::<libc::stat>::zeroed();
    // SAFETY: the path is the caller's, any bytes are a valid status, and `errno` is this thread's.
    unsafe {
        libc::syscall(libc::SYS_newfstatat, folder, path, status.as_mut_ptr(), 0);
        if !UNOPENABLE.lock().unwrap().contains(&status.assume_init().st_ino) {
            return call() as c_int;
        }
        *libc::__errno_location() = libc::EIO;
        -1
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn stat(path: *const c_char, to: *mut libc::stat) -> c_int {
    // SAFETY: the arguments are the caller's.
    unsafe { look_up(AT_FDCWD, path, || libc::syscall(libc::SYS_newfstatat, AT_FDCWD, path, to, 0)) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn statx(
    at: c_int,
    path: *const c_char,
    flags: c_int,
    mask: u32,
    to: *mut c_void,
) -> c_int {
    // SAFETY: the arguments are the caller's.
    unsafe { look_up(at, path, || libc::syscall(libc::SYS_statx, at, path, flags, mask, to)) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn linkat(
    at: c_int,
    path: *const c_char,
    to_at: c_int,
    to: *const c_char,
    flags: c_int,
) -> c_int {
    // SAFETY: the arguments are the caller's.
    unsafe { look_up(at, path, || libc::syscall(libc::SYS_linkat, at, path, to_at, to, flags)) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn open64(path: *const c_char, flags: c_int, mode: libc::mode_t) -> c_int {
    // SAFETY: the arguments are the caller's.
    unsafe { look_up(AT_FDCWD, path, || libc::syscall(libc::SYS_openat, AT_FDCWD, path, flags, mode)) }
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

#[test]
fn a_copy_with_one_unreadable_seal_costs_no_row() {
    let mut disk = Disk::new();
    let install = disk.stage(1);
    let _fault = Fault::new(&disk.files("staged/1", "seal")[0], ALL);
    disk.repair(&disk.store().write(&install).unwrap_err(), &install);
    disk.store().flush().unwrap();
    disk.reopen(&[]);
    assert_eq!(disk.count_lost(), 0);
}

#[test]
fn a_table_whose_inode_is_unreadable_does_not_end_the_node() {
    let mut disk = Disk::new();
    disk.store = None;
    let _fault = BadInode::new(&disk.tables()[0]);
    if let Err(error @ Error::Io(_)) = Store::open(disk.folder.path(), &Options::small()) {
        assert!(!error.to_string().contains("Input/output error"), "the node ends at every start: {error}");
    }
    disk.reopen(&[]);
}

#[test]
fn a_bad_inode_costs_only_the_rows_of_its_file_and_only_while_it_lasts() {
    for (name, bytes, lost) in [(".sst", &label(7)[..], 60..=61), ("MANIFEST", b"short", 600..=600)] {
        let mut node = Node::new();
        for step in [Step::Put(100..160, 7), Step::Put(0..0, 0)] {
            node.write(step).unwrap();
        }
        node.trim().unwrap();
        node.disk.store = None;
        let file = node.disk.files("rows-v2", name).into_iter().find(|file| find(file, bytes).is_some());
        let fault = BadInode::new(&file.unwrap());
        for first in [90, 150] {
            node.start();
            assert!(lost.contains(&node.count_lost()));
            node.write(Step::Delete(first..first + 20)).unwrap();
            node.trim().unwrap();
        }
        drop(fault);
        node.start();
        assert_eq!(node.disk.lost, []);
    }
}

/// The second outage spares one table, as a cache may.
#[test]
fn tables_that_cannot_be_opened_for_a_moment_or_in_an_outage_cost_no_row() {
    let mut disk = Disk::new();
    // Each leaves two tables of notes, too few for a compaction.
    for _ in 0..10 {
        disk.write(StoreEdit::Write(put(0..1, 2))).unwrap();
        disk.store().flush().unwrap();
    }
    disk.store = None;
    for spared in [0, 1] {
        let outage: Vec<_> = disk.files("rows-v2", ".sst")[spared..].iter().map(BadInode::new).collect();
        let report = Store::open(disk.folder.path(), &Options::small()).err().unwrap();
        let repair = || repair(disk.folder.path(), &Options::small(), &report);
        assert!(matches!(repair(), Err(Error::Io(_))));
        drop(outage);
        assert!(matches!(repair(), Err(Error::Unfounded(_))));
    }
    disk.reopen(&[]);
    assert_eq!((disk.count_lost(), disk.store().applied_position() > Position(0)), (0, true));
}

#[test]
fn another_file_whose_inode_is_unreadable_does_not_end_the_node() {
    let lost_beside = |name: &str| {
        let mut node = Node::new();
        for step in [Step::Put(100..160, 7), Step::Put(0..0, 0)] {
            node.write(step).unwrap();
        }
        node.trim().unwrap();
        node.disk.store = None;
        // Earlier releases have left this.
        fs::write(node.disk.folder.path().join("lock"), "").unwrap();
        let fault = BadInode::new(&node.disk.folder.path().join(name));
        node.start();
        let lost = node.count_lost();
        node.write(Step::Delete(90..110)).unwrap();
        node.trim().unwrap();
        drop(fault);
        node.start();
        assert_eq!((node.count_lost(), &node.disk.lost), (0, &vec![]));
        lost
    };
    let lost = std::thread::scope(|scope| {
        let nodes = ["lock", "rows-v2/LOCK", "rows-v2/IDENTITY", "rows-v2/CURRENT"];
        nodes.map(|name| scope.spawn(move || lost_beside(name))).map(|node| node.join().unwrap())
    });
    assert_eq!(lost, [0, 0, ROWS as usize, ROWS as usize]);
}

/// An open bug: only RocksDB's files are done without. See the known issues.
#[test]
#[should_panic(expected = "the node ends at every start")]
fn a_folder_whose_inode_is_unreadable_does_not_end_the_node() {
    let mut disk = Disk::new();
    disk.store = None;
    let _fault = BadInode::new(&disk.folder.path().join("staged"));
    if let Err(error @ Error::Io(_)) = Store::open(disk.folder.path(), &Options::small()) {
        panic!("the node ends at every start: {error}");
    }
}
