//! Keeps a protocol thread on one core, whose cache then keeps the protocol's state.
//!
//! A new thread inherits the cores of the thread that starts it. So whatever a protocol thread starts
//! must be [`unpinned`], or it would compete for that one core for all its life.

pub use self::system::{Pinned, unpinned};

#[cfg(target_os = "linux")]
mod system {
    use std::cell::Cell;

    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    thread_local! {
        /// The cores that this thread had before it was pinned, while it is.
        static USUAL: Cell<Option<CpuSet>> = const { Cell::new(None) };
    }

    /// The thread keeps to its core until it drops this.
    pub struct Pinned(());

    impl Pinned {
        /// Where it cannot, nothing changes.
        pub fn to(core: usize) -> Option<Self> {
            let (usual, mut only) = (sched_getaffinity(None).ok()?, CpuSet::new());
            (core < CpuSet::MAX_CPU).then(|| only.set(core))?;
            sched_setaffinity(None, &only).ok()?;
            USUAL.set(Some(usual));
            Some(Self(()))
        }
    }

    impl Drop for Pinned {
        fn drop(&mut self) {
            move_to(USUAL.take());
        }
    }

    /// Wraps the work of a new thread, on the thread that starts it.
    pub fn unpinned<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> T {
        let usual = USUAL.get();
        move || {
            move_to(usual);
            work()
        }
    }

    fn move_to(cores: Option<CpuSet>) {
        cores.inspect(|cores| _ = sched_setaffinity(None, cores));
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    pub use std::convert::identity as unpinned;

    pub struct Pinned;

    impl Pinned {
        pub fn to(_: usize) -> Option<Self> {
            None
        }
    }
}
