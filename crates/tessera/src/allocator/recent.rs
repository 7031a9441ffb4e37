//! The small blocks that a thread has freed last, which are the first that it gets again.
//!
//! mimalloc hands out all of a page's other free blocks before one that was just freed. By then they have left the
//! processor's cache, so nearly every allocation is a miss, however briefly it lives (`journal/decisions/cheaper-attempts.md`).

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use mimalloc::MiMalloc;

/// The step between sizes, and the alignment of every block.
const STEP_BYTES: usize = 16;
const SIZES: usize = 64;
/// With their count they fill one line of the cache. A thread keeps at most 228 KiB.
const KEPT_MAX: usize = 7;

thread_local! {
    static RECENT: Recent = const { Recent([const { Stack::new() }; SIZES]) };
}

struct Recent([Stack; SIZES]);

#[repr(align(64))]
struct Stack {
    count: Cell<usize>,
    blocks: [Cell<*mut u8>; KEPT_MAX],
}

/// All layouts of one size share their blocks.
#[derive(Clone, Copy)]
pub(super) struct Size(usize);

impl Size {
    /// `None` unless such blocks are kept.
    #[inline]
    pub fn of(layout: Layout) -> Option<Self> {
        let number = layout.size().wrapping_sub(1) / STEP_BYTES;
        (number < SIZES && layout.align() <= STEP_BYTES).then_some(Self(number))
    }

    #[inline]
    pub fn allocate(self) -> *mut u8 {
        let kept = RECENT.try_with(|recent| recent.0[self.0].pop()).ok().flatten();
        // SAFETY: the layout is not empty.
        kept.unwrap_or_else(|| unsafe { MiMalloc.alloc(self.layout()) })
    }

    /// # Safety
    ///
    /// The block must have come from [`Self::allocate`] for this size, on any thread, and must not be used again.
    #[inline]
    pub unsafe fn free(self, block: *mut u8) {
        if RECENT.try_with(|recent| recent.0[self.0].push(block)).ok().flatten().is_none() {
            unsafe { MiMalloc.dealloc(block, self.layout()) }
        }
    }

    #[inline]
    fn layout(self) -> Layout {
        Layout::from_size_align((self.0 + 1) * STEP_BYTES, STEP_BYTES).expect("a small layout is valid")
    }
}

impl Stack {
    const fn new() -> Self {
        Self { count: Cell::new(0), blocks: [const { Cell::new(std::ptr::null_mut()) }; KEPT_MAX] }
    }

    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let block = self.blocks.get(self.count.get().wrapping_sub(1))?;
        self.count.update(|count| count - 1);
        Some(block.get())
    }

    /// `None` if it is full.
    #[inline]
    fn push(&self, block: *mut u8) -> Option<()> {
        self.blocks.get(self.count.get())?.set(block);
        self.count.update(|count| count + 1);
        Some(())
    }
}

impl Drop for Recent {
    fn drop(&mut self) {
        for (number, stack) in self.0.iter().enumerate() {
            while let Some(block) = stack.pop() {
                // SAFETY: mimalloc made it with this layout, and only the stack had it.
                unsafe { MiMalloc.dealloc(block, Size(number).layout()) }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    #[test]
    fn the_block_that_was_freed_last_comes_first() {
        let address = |bytes| {
            let block = black_box(Vec::<u8>::with_capacity(bytes));
            block.as_ptr().addr()
        };
        assert_eq!(address(200), address(208));
    }

    #[test]
    fn blocks_keep_their_bytes_as_they_grow_shrink_and_pass_between_threads() {
        let mut blocks = vec![Vec::<u8>::new(); 200];
        for round in 0..100 {
            let change = move || {
                for (mark, block) in (1..=u8::MAX).zip(&mut blocks) {
                    assert!(block.iter().all(|&byte| byte == mark));
                    let bytes = usize::from(mark) * round % 1200;
                    assert!(black_box(vec![0_u8; bytes]).iter().all(|&byte| byte == 0));
                    block.resize(bytes, mark);
                    block.shrink_to_fit();
                }
                blocks
            };
            blocks = std::thread::spawn(change).join().unwrap();
        }
    }
}
