//! What the transport does with a socket, held within bounds.
//!
//! It would read for as long as there are bytes, before any call could count them and while all other
//! connections wait. So a connection reads in turns.
//!
//! A call that has ended stays in the transport until its last headers are written, and a caller that
//! does not read can put that off for ever. So its charge is kept until the socket is next flushed.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tessera_access::Charge;
use tessera_node::vmclock::end_if_restored;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::task::AbortOnDropHandle;

use crate::Caller;
use crate::ingress::Socket;
use crate::lanes::Lanes;

const TURN_BYTES: usize = 64 << 10;

pub struct Watched {
    socket: Socket,
    caller: Caller,
    lanes: Lanes,
    /// Since the socket was last found empty, or the turn began.
    read_bytes: usize,
    next_turn: Option<AbortOnDropHandle<()>>,
    unflushed: Unflushed,
}

#[derive(Clone)]
pub struct Unflushed(Arc<Mutex<Charge>>);

impl Watched {
    pub fn new(socket: Socket, caller: Caller, lanes: Lanes) -> (Self, Unflushed) {
        let unflushed = Unflushed(Arc::new(Mutex::new(caller.account().charge(0))));
        (
            Self { socket, caller, lanes, read_bytes: 0, next_turn: None, unflushed: unflushed.clone() },
            unflushed,
        )
    }
}

impl Unflushed {
    pub fn keep(&self, charge: Charge) {
        let mut kept = self.0.lock();
        let bytes = kept.bytes() + charge.bytes();
        drop(charge);
        kept.set(bytes);
    }
}

impl AsyncRead for Watched {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.read_bytes >= TURN_BYTES {
            self.next_turn = Some(self.lanes.next_turn(&self.caller));
            self.read_bytes = 0;
        }
        if let Some(turn) = &mut self.next_turn {
            _ = ready!(Pin::new(turn).poll(context));
            self.next_turn = None;
        }
        let before = buffer.filled().len();
        let read = self.socket.as_mut().poll_read(context, buffer);
        self.read_bytes = if read.is_ready() { self.read_bytes + buffer.filled().len() - before } else { 0 };
        read
    }
}

impl AsyncWrite for Watched {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        end_if_restored();
        self.socket.as_mut().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        end_if_restored();
        self.socket.as_mut().poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.socket.as_mut().poll_flush(context))?;
        self.unflushed.0.lock().set(0);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.socket.as_mut().poll_shutdown(context)
    }
}
