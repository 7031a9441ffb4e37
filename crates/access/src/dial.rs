//! Reaching an address by name, and doing other work that blocks, without a panic when no thread can be made.
//!
//! Tokio's pool for such work panics then, and a panic ends a node.

use std::net::{SocketAddr, ToSocketAddrs};
use std::{io, thread};

use tokio::net::TcpStream;
use tokio::sync::{Semaphore, oneshot};

/// A resolver that hangs keeps a thread for each question, even after the asker has given up.
static THREADS: Semaphore = Semaphore::const_new(512);

/// Does the work on a thread of its own.
pub async fn on_own_thread<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    let (permit, (done, result)) = (THREADS.acquire().await.map_err(io::Error::other)?, oneshot::channel());
    thread::Builder::new().name(name.into()).spawn(move || {
        _ = done.send(work());
        drop(permit);
    })?;
    result.await.map_err(io::Error::other)
}

/// The addresses of `HOST:PORT`.
pub async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(numeric) = address.parse() {
        return Ok(vec![numeric]);
    }
    let address = address.to_owned();
    on_own_thread("resolve", move || Ok(address.to_socket_addrs()?.collect())).await?
}

/// Connects to `HOST:PORT`.
pub async fn dial(address: &str) -> io::Result<TcpStream> {
    TcpStream::connect(&*resolve(address).await?).await
}
