//! A thread for the TLS handshakes of those who dial the port for peers.
//!
//! Anyone who reaches the port can ask for one, and each takes fresh memory and milliseconds of arithmetic.
//! That must not be on the thread that votes.

use std::io;

use tessera_access::{Port, Secured, Tls};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use super::socket::Socket;
use crate::threads;

pub struct Handshakes {
    tls: Tls,
    thread: Handle,
    /// The thread ends when this is dropped.
    _alive: oneshot::Sender<()>,
}

impl Handshakes {
    pub fn start(tls: Tls) -> io::Result<Self> {
        let (runtime, (_alive, dropped)) =
            (Builder::new_current_thread().enable_io().build()?, oneshot::channel());
        let handle = runtime.handle().clone();
        threads::spawn("handshakes", move || runtime.block_on(dropped))?;
        Ok(Self { tls, thread: handle, _alive })
    }

    pub async fn accept(&self, stream: Socket) -> io::Result<Secured<Socket>> {
        let tls = self.tls.clone();
        // Boxed, so that its memory is taken on that thread too.
        let handshake = async move { Box::pin(tls.accept(Port::Peer, stream)).await };
        AbortOnDropHandle::new(self.thread.spawn(handshake)).await?
    }

    /// Returns once the thread has done what it was asked before, such as closing the sockets of the evicted.
    pub async fn catch_up(&self) {
        _ = self.thread.spawn(async {}).await;
    }
}
