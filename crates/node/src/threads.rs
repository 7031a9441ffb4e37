//! Starts the node's threads, and keeps a protocol thread on one core, whose cache then keeps the protocol's state.
//!
//! A new thread inherits the cores of the thread that starts it, and would compete with a pinned one for as long as it runs.
//! Those that are started here leave that core first, and `clippy.toml` sees to it that all of this crate's are.
#![expect(clippy::disallowed_methods, reason = "this is the one place")]

use std::io;
use std::thread::{Builder, JoinHandle, Scope, ScopedJoinHandle};

pub use self::system::Pinned;
use self::system::unpinned;

pub fn spawn<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    Builder::new().name(name.into()).spawn(unpinned(work))
}

pub fn spawn_scoped<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    work: impl FnOnce() -> T + Send + 'scope,
) -> io::Result<ScopedJoinHandle<'scope, T>> {
    Builder::new().name(name.into()).spawn_scoped(scope, unpinned(work))
}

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
