//! A TCP stream that follows its task from one runtime to another.
//!
//! Tokio's own stays with the event loop that made it, whose thread would then be woken for each packet only to wake
//! another. This one lies under TLS, which so never notices a move.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{Handle, Id};

/// One task must do all the reading and writing, since a move forgets who was waiting.
pub struct Socket {
    /// `None` once a move has failed.
    stream: Option<TcpStream>,
    runtime: Id,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream: Some(stream), runtime: Handle::current().id() }
    }

    fn here(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let runtime = Handle::current().id();
        if let Some(stream) = self.stream.take_if(|_| self.runtime != runtime) {
            (self.stream, self.runtime) = (Some(TcpStream::from_std(stream.into_std()?)?), runtime);
        }
        self.stream.as_mut().map(Pin::new).ok_or(io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let stream = self.here()?;
        ready!(stream.poll_read_ready(context))?;
        // Where data flows one way, Linux would acknowledge each read with a segment of its own. It forgets this setting.
        stream.set_quickack(false)?;
        stream.poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.here()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.here()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.here()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.here()?.poll_shutdown(context)
    }
}
