//! A connection after its handshake.
//!
//! A stream may stay open for months, so the handshake's verdict is not final: a connection breaks
//! once the other side's certificate has expired, or its authority has expired or is no longer trusted.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::SystemTime;

use rustls::pki_types::CertificateDer;
use tokio::io::{AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::credentials::Credentials;
use crate::{Identity, Tls};

pub struct Secured<S = TcpStream> {
    stream: Box<TlsStream<BufReader<S>>>,
    peer: Option<Arc<Identity>>,
    tls: Tls,
    /// The certificates and the round in which the peer was last found good.
    checked_under: Arc<Credentials>,
    checked_in: u64,
    good_until: SystemTime,
}

impl<S> Secured<S> {
    pub(crate) fn new(
        stream: TlsStream<BufReader<S>>,
        tls: Tls,
        credentials: Arc<Credentials>,
    ) -> io::Result<Self> {
        let peer = chain(&stream).first().map(|certificate| Identity::read(certificate).map(Arc::new));
        let peer = peer.transpose().map_err(io::Error::other)?;
        let (good_until, checked_in) = (credentials.first_expiry(chain(&stream)), tls.round());
        let mut secured =
            Self { stream: Box::new(stream), peer, tls, checked_under: credentials, checked_in, good_until };
        secured.check_now()?;
        Ok(secured)
    }

    /// `None` only for a caller of [`Port::Http`](crate::Port::Http) that showed no certificate.
    pub fn peer(&self) -> Option<&Arc<Identity>> {
        self.peer.as_ref()
    }

    fn check(&mut self) -> io::Result<()> {
        let round = self.tls.round();
        if round != self.checked_in {
            self.check_now()?;
            self.checked_in = round;
        }
        Ok(())
    }

    fn check_now(&mut self) -> io::Result<()> {
        let Some(peer) = &self.peer else { return Ok(()) };
        let current = self.tls.current();
        if !Arc::ptr_eq(&current, &self.checked_under) || self.good_until < SystemTime::now() {
            let invalid = || {
                io::Error::other(format!("the certificate of {peer}, or its authority, is no longer valid"))
            };
            self.good_until = current.trusted_until(chain(&self.stream)).ok_or_else(invalid)?;
        }
        self.checked_under = current;
        Ok(())
    }
}

fn chain<S>(stream: &TlsStream<S>) -> &[CertificateDer<'static>] {
    stream.get_ref().1.peer_certificates().unwrap_or_default()
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Secured<S> {
    /// Reads all the records that have arrived, so that TLS does not cut a batch into many.
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.check()?;
        let mut room = buffer.remaining();
        match ready!(Pin::new(&mut self.stream).poll_read(context, buffer)) {
            // Every protocol above has frames of its own, so hanging up without notice can hide nothing.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {}
            read => read?,
        }
        while (1..room).contains(&buffer.remaining()) {
            room = buffer.remaining();
            // A broken stream stays broken, so the next read reports what this one finds.
            _ = Pin::new(&mut self.stream).poll_read(context, buffer);
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Secured<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
