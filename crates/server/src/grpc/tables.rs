//! The transport's tables of streams never shrink, so they are charged for the most that they ever held at once.
//!
//! That includes the streams that the transport has reset by itself, which never become calls and have no limit.

use tessera_access::Charge;

use super::CALLS_PER_CONNECTION_MAX;
use crate::Caller;
use crate::caller::Buffer;

const STREAM_BYTES: usize = 1 << 10;

pub struct Tables {
    streams: usize,
    usual: Charge,
    /// Streams beyond the limit on calls make a connection heavy.
    excess: Buffer,
}

impl Tables {
    pub fn new(caller: &Caller) -> Self {
        Self { streams: 0, usual: caller.account().charge(0), excess: caller.buffer(0) }
    }

    pub fn grow_to(&mut self, streams: usize) {
        if streams > self.streams {
            let usual = streams.min(CALLS_PER_CONNECTION_MAX as usize);
            self.usual.set(usual * STREAM_BYTES);
            self.excess.set((streams - usual) * STREAM_BYTES);
            self.streams = streams;
        }
    }
}
