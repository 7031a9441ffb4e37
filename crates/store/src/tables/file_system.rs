//! Puts RocksDB's work on table files under the disk's budget.
//!
//! RocksDB's own rate limiter neither waits for the disk nor can be steered through the binding, and its interface
//! for file systems exists only in C++. So `file_system.cc` implements that, and calls the hooks here.
//! The manifest and the log, which are small and written under locks, are left alone.
//!
//! It is also the only place at which a table that RocksDB has made can be [read back](read_back) before it is used.
#![expect(unsafe_code, reason = "this is the border with C++")]

use std::ffi::{CStr, OsStr, c_char, c_int, c_void};
use std::fs::File;
use std::mem::ManuallyDrop;
use std::os::fd::FromRawFd;
use std::os::unix::ffi::OsStrExt;
use std::{io, slice};

use librocksdb_sys::rocksdb_env_t;
use rocksdb::Env;
use rustix::io::Errno;
use tessera_budget::{DiskBudget, Work};

use crate::damage::read_back;

/// Tables that neither a flush nor a compaction writes count as `work`.
pub fn within(budget: &DiskBudget, work: Work) -> Env {
    let context = Box::new(Context { budget: budget.clone(), work });
    // SAFETY: the call returns a new environment that nobody else owns.
    unsafe { Env::from_raw(tessera_budgeted_env(Hooks { context, write, read, check, remove, release })) }
}

struct Context {
    budget: DiskBudget,
    work: Work,
}

#[repr(u8)]
#[expect(dead_code, reason = "only C++ makes these")]
enum Cause {
    Flush,
    Compaction,
    Other,
}

/// Those that can fail return an `errno`, or 0.
#[repr(C)]
struct Hooks {
    context: Box<Context>,
    write: unsafe extern "C" fn(&Context, Cause, c_int, u64, *const u8, usize) -> c_int,
    read: unsafe extern "C" fn(&Context, unsafe extern "C" fn(*mut c_void), *mut c_void),
    check: unsafe extern "C" fn(*const c_char, &mut bool) -> c_int,
    remove: unsafe extern "C" fn(&Context, *const c_char) -> c_int,
    release: extern "C" fn(Box<Context>),
}

unsafe extern "C" {
    #[expect(improper_ctypes, reason = "C++ only hands the context back")]
    fn tessera_budgeted_env(hooks: Hooks) -> *mut rocksdb_env_t;
}

unsafe extern "C" fn write(
    context: &Context,
    cause: Cause,
    file: c_int,
    offset: u64,
    bytes: *const u8,
    length: usize,
) -> c_int {
    // SAFETY: the caller lends an open file and so many bytes for the length of the call.
    let (file, bytes) =
        unsafe { (ManuallyDrop::new(File::from_raw_fd(file)), slice::from_raw_parts(bytes, length)) };
    let work = match cause {
        Cause::Flush => Work::Flush,
        Cause::Compaction => Work::Compaction,
        Cause::Other => context.work,
    };
    errno(context.budget.write(work, &file, offset, bytes))
}

unsafe extern "C" fn read(context: &Context, run: unsafe extern "C" fn(*mut c_void), read: *mut c_void) {
    // SAFETY: the caller gives a function and the argument that it is meant for.
    context.budget.read(Work::Compaction, || unsafe { run(read) });
}

unsafe extern "C" fn check(path: *const c_char, is_sound: &mut bool) -> c_int {
    // SAFETY: the caller lends a C string for the length of the call.
    let path = OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes());
    errno(read_back(path.as_ref(), |_, _| {}).map(|tombstones| *is_sound = tombstones.is_some()))
}

unsafe extern "C" fn remove(context: &Context, path: *const c_char) -> c_int {
    // SAFETY: the caller lends a C string for the length of the call.
    let path = OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes());
    errno(context.budget.remove_file(path.as_ref()))
}

extern "C" fn release(_: Box<Context>) {}

fn errno(result: io::Result<()>) -> c_int {
    result.map_or_else(|error| error.raw_os_error().unwrap_or(Errno::IO.raw_os_error()), |()| 0)
}
