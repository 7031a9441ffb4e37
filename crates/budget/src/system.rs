//! Two calls that only Linux has. Elsewhere a piece is synced, and reads are free.
#![allow(unsafe_code, reason = "neither the standard library nor rustix has these calls")]

use std::fs::File;
use std::io;
use std::ops::Range;

/// Sends these bytes to the disk, and waits until it has taken all that come before them. So one piece is on its
/// way while the next is made, and the disk's latency does not limit the rate.
///
/// A sync would also commit the file system's own journal, which takes several requests more. An error that is
/// returned here is not returned by the next sync.
#[cfg(target_os = "linux")]
pub fn write_back(file: &File, bytes: Range<u64>) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    use libc::{SYNC_FILE_RANGE_WAIT_AFTER, SYNC_FILE_RANGE_WAIT_BEFORE, SYNC_FILE_RANGE_WRITE};

    const PAGE_BYTES: u64 = 4096;
    let sync = |bytes: Range<u64>, flags| {
        let (offset, length) = (bytes.start as _, (bytes.end - bytes.start) as _);
        // SAFETY: the call is given no memory, and the file is open.
        let failed =
            length > 0 && unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, flags) } < 0;
        if failed { Err(io::Error::last_os_error()) } else { Ok(()) }
    };
    let earlier = 0..bytes.start - bytes.start % PAGE_BYTES;
    let wait = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    match sync(bytes, SYNC_FILE_RANGE_WRITE).and_then(|()| sync(earlier, wait)) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => file.sync_data(),
        result => result,
    }
}

/// What this thread has ever read from disks, and not from the page cache.
#[cfg(target_os = "linux")]
pub fn bytes_read_by_thread() -> u64 {
    const BLOCK_BYTES: u64 = 512;
    // SAFETY: the struct holds only integers, and the call fills it.
    let usage = unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage
    };
    usage.ru_inblock as u64 * BLOCK_BYTES
}

#[cfg(not(target_os = "linux"))]
pub fn write_back(file: &File, _: Range<u64>) -> io::Result<()> {
    file.sync_data()
}

#[cfg(not(target_os = "linux"))]
pub fn bytes_read_by_thread() -> u64 {
    0
}
