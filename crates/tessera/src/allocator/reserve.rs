//! Keeps free memory resident while the process is busy, so that no transaction waits for a fresh page.
//!
//! The first touch of a huge page takes 100 µs at best, and 10 ms in a virtual machine whose host takes free pages back.
//! So a thread of its own touches the pages that the allocator will hand out next, and the allocator gives back what was
//! freed only now and then. `journal/decisions/fresh-pages.md` has the figures.

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{c_int, c_long};
use std::ops::Range;
use std::time::{Duration, Instant};
use std::{io, mem, ptr, thread};

use mimalloc::MiMalloc;
use rustix::mm::{Advice, madvise};
use rustix::time::{ClockId, clock_gettime};

use super::mi_collect;

/// With this much, memory is left over when all of a node's budgets are used up.
const AMPLE_BYTES: u64 = 7 << 30;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// mimalloc divides its memory into chunks, and fills each from its start with blocks of one kind.
const CHUNK_BYTES: usize = 32 << 20;
/// A block of each kind. The last takes the next two chunks that are wholly free.
const PROBE_BYTES: [usize; 5] = [8 << 10, 64 << 10, 256 << 10, 1 << 20, CHUNK_BYTES + HUGE_PAGE_BYTES];

/// A process that uses less of a core needs fresh pages too seldom for that to show.
const BUSY_SHARE: f64 = 0.25;
const QUIET_AFTER: Duration = Duration::from_secs(10);
const QUIET_PERIOD: Duration = Duration::from_secs(1);
const BUSY_PERIOD: Duration = Duration::from_millis(100);
/// Pages that were touched may have been given back since, with large blocks.
const ROUNDS_PER_CHECK: usize = 10;
/// A process that is never quiet must still give back the memory of a burst.
const BUSY_PURGE_DELAY_MS: c_long = 300_000;
/// Numbers of `mi_option_t`.
const PURGE_DELAY: c_int = 15;
const MINIMAL_PURGE_SIZE: c_int = 44;

unsafe extern "C" {
    safe fn mi_option_get(option: c_int) -> c_long;
    safe fn mi_option_set(option: c_int, value: c_long);
}

/// It takes about 200 MiB, so a process with a low limit on its memory does without.
pub fn keep_reserve(limit_bytes: Option<u64>) -> io::Result<()> {
    if limit_bytes.is_some_and(|bytes| bytes < AMPLE_BYTES) {
        return Ok(());
    }
    // To give back a part of a huge page is to break it up for good.
    mi_option_set(MINIMAL_PURGE_SIZE, (HUGE_PAGE_BYTES >> 10) as c_long);
    thread::Builder::new().name("reserve".into()).spawn(follow_the_load).map(drop)
}

fn follow_the_load() {
    let usual_delay = mi_option_get(PURGE_DELAY);
    loop {
        while !is_busy_during(QUIET_PERIOD) {}
        mi_option_set(PURGE_DELAY, BUSY_PURGE_DELAY_MS);
        let (mut busy_at, mut touched, mut round) = (Instant::now(), [0; PROBE_BYTES.len()], 0);
        while busy_at.elapsed() < QUIET_AFTER {
            round = (round + 1) % ROUNDS_PER_CHECK;
            for (kind, pages) in PROBE_BYTES.into_iter().map(next_pages).enumerate() {
                if mem::replace(&mut touched[kind], pages.end) != pages.end || kind == round {
                    touch(pages);
                }
            }
            if is_busy_during(BUSY_PERIOD) {
                busy_at = Instant::now();
            }
        }
        mi_option_set(PURGE_DELAY, usual_delay);
        mi_collect(true);
    }
}

fn is_busy_during(pause: Duration) -> bool {
    let used = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let before = used();
    thread::sleep(pause);
    used() >= before + pause.mul_f64(BUSY_SHARE)
}

/// The pages of the next block of this size, and as many more as a chunk has. The block is not kept, since other threads
/// would then be given fresh pages beyond it.
fn next_pages(bytes: usize) -> Range<usize> {
    let layout = Layout::array::<u8>(bytes).expect("a probe is small");
    // SAFETY: the size is not zero.
    let block = unsafe { MiMalloc.alloc(layout) };
    if block.is_null() {
        return 0..0;
    }
    // SAFETY: it was just made with this layout.
    unsafe { MiMalloc.dealloc(block, layout) };
    // Otherwise this thread would keep the emptied memory, and find the same next time.
    mi_collect(false);
    block.addr() - block.addr() % HUGE_PAGE_BYTES
        ..(block.addr() + bytes + CHUNK_BYTES).next_multiple_of(HUGE_PAGE_BYTES)
}

/// A call keeps other threads from mapping memory, so each is for one page.
fn touch(pages: Range<usize>) {
    for page in pages.step_by(HUGE_PAGE_BYTES).map(ptr::without_provenance_mut) {
        // SAFETY: this advice changes no byte, whoever has the page by now, and only fails where there is none.
        _ = unsafe { madvise(page, HUGE_PAGE_BYTES, Advice::LinuxPopulateWrite) };
    }
}

#[cfg(test)]
mod tests {
    use std::env;
    use std::hint::black_box;
    use std::process::Command;

    use super::*;

    fn page_faults() -> usize {
        let figures = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        figures.rsplit_once(") ").unwrap().1.split(' ').nth(7).unwrap().parse().unwrap()
    }

    #[test]
    fn the_next_blocks_of_each_kind_need_no_fresh_pages() {
        // Other tests would take the pages, or give them back.
        if !env::args().any(|argument| argument == "--exact") {
            let mut alone = Command::new(env::current_exe().unwrap());
            let output = alone.args(["--exact", thread::current().name().unwrap()]).output().unwrap();
            return assert!(String::from_utf8_lossy(&output.stdout).contains(" 1 passed"), "{output:?}");
        }
        let _kept = PROBE_BYTES.map(|bytes| {
            PROBE_BYTES.into_iter().map(next_pages).for_each(touch);
            let before = page_faults();
            let blocks =
                black_box(Vec::from_iter((0..CHUNK_BYTES.div_ceil(bytes)).map(|_| vec![1_u8; bytes])));
            let faults = page_faults() - before;
            assert!(faults < CHUNK_BYTES / HUGE_PAGE_BYTES / 2, "{faults} for blocks of {bytes} bytes");
            blocks
        });
    }

    #[test]
    fn the_options_have_the_numbers_that_they_had() {
        // The last is the size of the largest block in an arena, in KiB.
        let options = [PURGE_DELAY, MINIMAL_PURGE_SIZE, MINIMAL_PURGE_SIZE + 1];
        assert_eq!(options.map(|option| mi_option_get(option)), [1000, 0, 2 << 20]);
    }
}
