//! The messages that a caller sends in one call.
//!
//! What arrives is taken from the transport at once, where it could not be counted. The caller's window
//! opens again only when the service has caught up, so one that is not served stops sending.

use std::collections::VecDeque;
use std::mem;
use std::task::{Context, Poll};

use bytes::Bytes;
use h2::RecvStream;
use tessera_api::Invalid;
use tonic::Status;

use super::PREFIX_BYTES;
use crate::Caller;
use crate::caller::Buffer;

/// What a message costs beside its bytes.
const MESSAGE_BYTES: usize = 256;

pub struct Incoming {
    stream: RecvStream,
    bytes_max: usize,
    whole: VecDeque<Bytes>,
    partial: Message,
    /// Received since the caller's window was last opened.
    unreleased: usize,
    /// Set once nothing more will be received. It is told after the last whole message.
    end: Option<Result<(), Status>>,
}

/// With its prefix.
struct Message {
    bytes: Vec<u8>,
    charge: Buffer,
}

impl Incoming {
    pub fn new(stream: RecvStream, bytes_max: usize, caller: &Caller) -> Self {
        let partial = Message::new(caller);
        Self { stream, bytes_max, whole: VecDeque::new(), partial, unreleased: 0, end: None }
    }

    pub(super) fn receive(&mut self, context: &mut Context) {
        while let Poll::Ready(data) = self.stream.poll_data(context) {
            let end = match data {
                Some(Ok(_)) if self.end.is_some() => continue,
                Some(Ok(data)) => {
                    self.end = self.append(&data).err().map(Err);
                    continue;
                }
                Some(Err(error)) => Err(Status::cancelled(error.to_string())),
                None if self.partial.bytes.is_empty() => Ok(()),
                None => Err(Status::internal("the call ended in the middle of a message")),
            };
            self.end.get_or_insert(end);
            return;
        }
    }

    /// The next message among those received.
    pub fn take(&mut self) -> Poll<Result<Option<Bytes>, Status>> {
        let message = self.whole.pop_front();
        if self.whole.is_empty() && self.unreleased > 0 {
            self.whole.shrink_to(4);
            _ = self.stream.flow_control().release_capacity(mem::take(&mut self.unreleased));
        }
        match (message, &self.end) {
            (Some(message), _) => {
                self.partial.charge.caller().account().progressed();
                Poll::Ready(Ok(Some(message)))
            }
            (None, Some(end)) => Poll::Ready(end.clone().map(|()| None)),
            (None, None) => Poll::Pending,
        }
    }

    /// A message's buffer grows with what has come, so a length that is only claimed takes no memory.
    fn append(&mut self, mut data: &[u8]) -> Result<(), Status> {
        self.unreleased += data.len();
        while !data.is_empty() {
            let length =
                self.length(if self.partial.bytes.is_empty() { data } else { &self.partial.bytes })?;
            let Message { bytes, charge } = &mut self.partial;
            let piece;
            (piece, data) = data.split_at(data.len().min(length - bytes.len()));
            if bytes.len() + piece.len() > bytes.capacity() {
                bytes.reserve_exact(piece.len().max(bytes.len()).min(length - bytes.len()));
                charge.set(MESSAGE_BYTES + bytes.capacity());
            }
            bytes.extend_from_slice(piece);
            if self.partial.bytes.len() == self.length(&self.partial.bytes)? {
                let next = Message::new(self.partial.charge.caller());
                self.whole.push_back(Bytes::from_owner(mem::replace(&mut self.partial, next)));
            }
        }
        Ok(())
    }

    /// Of the message that begins so, with its prefix, as far as is known.
    fn length(&self, start: &[u8]) -> Result<usize, Status> {
        let Some(&[compressed, a, b, c, d]) = start.first_chunk() else { return Ok(PREFIX_BYTES) };
        let (length, max) = (u32::from_be_bytes([a, b, c, d]) as usize, self.bytes_max);
        if compressed != 0 {
            return Err(Status::unimplemented("messages cannot be compressed; turn compression off"));
        } else if length > max {
            let problem = format!("is too large; a message has at most {max} bytes, and this one {length}");
            return Err(Invalid::new("request", problem).into());
        }
        Ok(PREFIX_BYTES + length)
    }
}

impl Message {
    fn new(caller: &Caller) -> Self {
        Self { bytes: vec![], charge: caller.buffer(0) }
    }
}

impl AsRef<[u8]> for Message {
    fn as_ref(&self) -> &[u8] {
        &self.bytes[PREFIX_BYTES..]
    }
}
