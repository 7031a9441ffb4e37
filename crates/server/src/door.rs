//! Accepts connections on one port, and finds out who is calling before any service sees them.
//!
//! Handshakes run side by side, each with a time limit, so a caller that stalls keeps nobody out.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::extract::connect_info;
use axum::serve::{IncomingStream, Listener};
use tessera_access::{Port, Tls};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use tonic::transport::server::Connected;
use tracing::warn;

use crate::Caller;

const HANDSHAKES_MAX: usize = 4096;
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(5);
/// Anyone who reaches the port can fail a handshake, and must not fill the disk with its log.
const WARNINGS_APART: Duration = Duration::from_secs(1);

pub struct Door {
    listener: TcpListener,
    port: Port,
    tls: Option<Tls>,
    handshakes: JoinSet<(SocketAddr, io::Result<Connection>)>,
    next_warning: Instant,
}

pub struct Connection {
    stream: Pin<Box<dyn Stream>>,
    caller: Caller,
}

trait Stream: AsyncRead + AsyncWrite + Send {}
impl<S: AsyncRead + AsyncWrite + Send> Stream for S {}

impl Door {
    pub fn new(listener: TcpListener, port: Port, tls: Option<Tls>) -> Self {
        Self { listener, port, tls, handshakes: JoinSet::new(), next_warning: Instant::now() }
    }

    pub async fn next(&mut self) -> Connection {
        loop {
            tokio::select! {
                (stream, from) = Listener::accept(&mut self.listener), if self.handshakes.len() < HANDSHAKES_MAX => {
                    _ = stream.set_nodelay(true);
                    let Some(tls) = self.tls.clone() else {
                        return Connection { stream: Box::pin(stream), caller: Caller::unchecked(from) };
                    };
                    let port = self.port;
                    self.handshakes.spawn(async move { (from, shake_hands(&tls, port, stream, from).await) });
                }
                Some(Ok((from, result))) = self.handshakes.join_next() => match result {
                    Ok(connection) => return connection,
                    Err(reason) => self.warn(from, &reason),
                },
            }
        }
    }

    /// A load balancer that only tests the port hangs up without a word.
    fn warn(&mut self, from: SocketAddr, reason: &io::Error) {
        if reason.kind() != io::ErrorKind::UnexpectedEof && Instant::now() >= self.next_warning {
            self.next_warning = Instant::now() + WARNINGS_APART;
            warn!(%from, port = ?self.port, "a TLS handshake failed: {reason}");
        }
    }
}

async fn shake_hands(tls: &Tls, port: Port, stream: TcpStream, from: SocketAddr) -> io::Result<Connection> {
    let stream = timeout(HANDSHAKE_TIME_MAX, tls.accept(port, stream)).await??;
    Ok(Connection { caller: Caller::showing(stream.peer().cloned(), from), stream: Box::pin(stream) })
}

impl Listener for Door {
    type Io = Connection;
    type Addr = ();

    async fn accept(&mut self) -> (Connection, ()) {
        (self.next().await, ())
    }

    fn local_addr(&self) -> io::Result<()> {
        Ok(())
    }
}

impl connect_info::Connected<IncomingStream<'_, Door>> for Caller {
    fn connect_info(incoming: IncomingStream<Door>) -> Self {
        incoming.io().caller.clone()
    }
}

impl Connected for Connection {
    type ConnectInfo = Caller;

    fn connect_info(&self) -> Caller {
        self.caller.clone()
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.stream.as_mut().poll_read(context, buffer)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.stream.as_mut().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.stream.as_mut().poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream.as_mut().poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream.as_mut().poll_shutdown(context)
    }
}
