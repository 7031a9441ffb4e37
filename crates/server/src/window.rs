//! Counts the bytes of something that one connection may have only so much of.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use tokio::sync::Notify;

use crate::caller::Buffer;

/// Two of the largest batches of responses, so that one is made while the other is sent.
pub const WINDOW_BYTES: usize = 2 * tessera_api::limits::RESPONSE_BATCH_BYTES_MAX;

#[derive(Default)]
pub struct Window {
    bytes: AtomicUsize,
    opened: Notify,
}

/// Bytes that count against a window until this is dropped.
pub struct Portion(Arc<Window>, usize);

impl Window {
    pub fn is_full(&self) -> bool {
        self.is_full_without(0)
    }

    pub fn is_full_without(&self, bytes: usize) -> bool {
        self.bytes.load(SeqCst) >= WINDOW_BYTES + bytes
    }

    pub async fn open(&self) {
        while self.is_full() {
            let opened = self.opened.notified();
            if self.is_full() {
                opened.await;
            }
        }
    }

    pub fn fill(self: &Arc<Self>, bytes: usize) -> Portion {
        self.bytes.fetch_add(bytes, SeqCst);
        Portion(self.clone(), bytes)
    }
}

impl Drop for Portion {
    fn drop(&mut self) {
        let before = self.0.bytes.fetch_sub(self.1, SeqCst);
        if before >= WINDOW_BYTES && before - self.1 < WINDOW_BYTES {
            self.0.opened.notify_waiters();
        }
    }
}

/// Stands for an answer that the caller has yet to take, in its window and in its account.
pub struct Unread {
    pub charge: Buffer,
    pub _portion: Portion,
}

impl Unread {
    /// The bytes count until the transport lets go of them.
    pub fn wrap(self, bytes: impl AsRef<[u8]> + Send + 'static) -> Bytes {
        Bytes::from_owner(Wrapped(bytes, self))
    }
}

struct Wrapped<B>(B, Unread);

impl<B: AsRef<[u8]>> AsRef<[u8]> for Wrapped<B> {
    fn as_ref(&self) -> &[u8] {
        self.0.as_ref()
    }
}

impl<B> Drop for Wrapped<B> {
    fn drop(&mut self) {
        self.1.charge.caller().account().progressed();
    }
}
