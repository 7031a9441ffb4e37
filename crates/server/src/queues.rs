//! A queue for each caller, in which its connections wait for something that callers share.
//!
//! Only the first in a queue competes, so a caller gains nothing by opening more connections.

use std::array;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use tokio::sync::{Mutex, MutexGuard};

use crate::Caller;

/// Callers are spread over this many queues by a hash, so that nothing is kept for each.
const QUEUES: usize = 256;

/// Cheap to clone.
#[derive(Clone)]
pub struct Queues(Arc<([Mutex<()>; QUEUES], RandomState)>);

impl Queues {
    pub fn new() -> Self {
        Self(Arc::new((array::from_fn(|_| Mutex::default()), RandomState::new())))
    }

    /// The caller's next connection waits until this is dropped.
    pub async fn first(&self, caller: &Caller) -> MutexGuard<'_, ()> {
        let (queues, hasher) = &*self.0;
        queues[hasher.hash_one(caller.holder()) as usize % QUEUES].lock().await
    }
}
