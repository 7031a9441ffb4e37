//! Two calls that only Linux has. Elsewhere a piece is synced, and reads are free.
#![allow(unsafe_code, reason = "neither the standard library nor rustix has these calls")]

use std::fs::File;
use std::io;
use std::ops::Range;

/// Waits until the disk has taken these bytes. A sync would also commit the file system's own journal, which
/// takes several requests more. An error that is returned here is not returned by the next sync.
#[cfg(target_os = "linux")]
pub fn write_back(file: &File, bytes: Range<u64>) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    let (offset, length) = (bytes.start as _, (bytes.end - bytes.start) as _);
    let wait =
        libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call is given no memory, and the file is open.
    if unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, wait) } == 0 {
        return Ok(());
    }
    let error = io::Error::last_os_error();
    if error.kind() == io::ErrorKind::Unsupported { file.sync_data() } else { Err(error) }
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
