//! Accepts connections on one port, and finds out who is calling before any service sees them.
//!
//! Nobody is turned away: each connection gets a task and an account at once, and the budget says who
//! must leave. So callers that stall keep nobody out.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use axum::serve::Listener;
use parking_lot::Mutex;
use tessera_access::{Account, Budget, Port, Tls, widen_backlog};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};
use tracing::warn;

use crate::Caller;
use crate::revocations::Revocations;

pub const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(5);
/// A socket that is evicted in its handshake is closed by the thread for those, which must not fall behind.
const ACCEPTS_AHEAD_MAX: u64 = 64;
/// Anyone who reaches the port can fail a handshake, and must not fill the disk with its log.
const WARNINGS_APART: Duration = Duration::from_secs(1);

pub type Socket = Pin<Box<dyn Stream>>;

pub trait Stream: AsyncRead + AsyncWrite + Send {}
impl<S: AsyncRead + AsyncWrite + Send> Stream for S {}

#[derive(Clone)]
pub struct Ingress {
    pub budget: Budget,
    pub tls: Option<Tls>,
    pub revocations: Revocations,
    /// Where handshakes are computed. Anyone can ask for one, so it is not where requests are served.
    pub handshakes: runtime::Handle,
    pub stop: CancellationToken,
}

impl Ingress {
    /// Returns once `stop` is cancelled and every connection has ended.
    pub async fn serve<F: Future<Output = ()> + Send>(
        self,
        mut listener: TcpListener,
        port: Port,
        converse: impl FnOnce(Socket, Caller) -> F + Clone + Send + 'static,
    ) {
        widen_backlog(&listener);
        let mut accepted = 0_u64;
        let (connections, next_warning) = (TaskTracker::new(), Arc::new(Mutex::new(Instant::now())));
        while let Some((stream, from)) = self.stop.run_until_cancelled(Listener::accept(&mut listener)).await
        {
            let (ingress, converse, next_warning) = (self.clone(), converse.clone(), next_warning.clone());
            connections.spawn(self.budget.clone().run(move |account| async move {
                match ingress.stop.run_until_cancelled(ingress.identify(stream, port, from, account)).await {
                    Some(Ok((socket, caller))) => tokio::select! {
                        biased;
                        () = caller.outdated() => {}
                        () = converse(socket, caller.clone()) => {}
                    },
                    Some(Err(reason)) => warn_of_handshake(&mut next_warning.lock(), port, from, &reason),
                    None => {}
                }
            }));
            // Lets the evicted close their sockets, and those who are in be served, before the next is let in.
            tokio::task::yield_now().await;
            accepted += 1;
            if accepted.is_multiple_of(ACCEPTS_AHEAD_MAX) {
                _ = self.handshakes.spawn(async {}).await;
            }
        }
        drop(listener);
        connections.close();
        connections.wait().await;
    }

    async fn identify(
        &self,
        stream: TcpStream,
        port: Port,
        from: SocketAddr,
        account: Account,
    ) -> io::Result<(Socket, Caller)> {
        _ = stream.set_nodelay(true);
        let Some(tls) = self.tls.clone() else {
            return Ok((Box::pin(stream), Caller::unchecked(from, account)));
        };
        let handshake = async move { timeout(HANDSHAKE_TIME_MAX, Box::pin(tls.accept(port, stream))).await };
        let stream = AbortOnDropHandle::new(self.handshakes.spawn(handshake)).await???;
        let caller = Caller::showing(stream.peer().cloned(), &self.revocations, from, account);
        Ok((Box::pin(stream), caller))
    }
}

/// A load balancer that only tests the port hangs up without a word.
fn warn_of_handshake(next_warning: &mut Instant, port: Port, from: SocketAddr, reason: &io::Error) {
    if reason.kind() != io::ErrorKind::UnexpectedEof && Instant::now() >= *next_warning {
        *next_warning = Instant::now() + WARNINGS_APART;
        warn!(%from, ?port, "a TLS handshake failed: {reason}");
    }
}
