//! Reaching an address by name, and doing other work that blocks, without a panic when no thread can be made.
//!
//! Tokio's pool for such work panics then, and a panic ends a node.
//!
//! A lookup can take longer than anyone waits for a connection, as when the first name server is dead. So it goes on
//! after its asker has given up, and its answer stands in for any later lookup that is slow.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

/// A resolver that hangs keeps a thread for each name, even after the asker has given up.
static THREADS: Semaphore = Semaphore::const_new(512);
static NAMES: Mutex<BTreeMap<String, Arc<Name>>> = Mutex::new(BTreeMap::new());
/// How long a lookup is waited for if there is an earlier answer. It leaves every caller time to connect.
const LOOKUP_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Name {
    /// Held by the one lookup that is under way.
    turn: Arc<tokio::sync::Mutex<()>>,
    last_answer: Mutex<Option<Vec<SocketAddr>>>,
}

impl Name {
    async fn resolve(
        self: Arc<Self>,
        look_up: impl FnOnce() -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        let name = self.clone();
        let mut lookup = pin!(async move {
            let turn = name.turn.clone().lock_owned().await;
            let work = move || {
                let _turn = turn;
                look_up().inspect(|answer| *name.last_answer.lock() = Some(answer.clone()))
            };
            on_own_thread("resolve", work).await?
        });
        loop {
            if let Ok(answer) = timeout(LOOKUP_PATIENCE, &mut lookup).await {
                return answer;
            }
            if let Some(answer) = self.last_answer.lock().clone() {
                return Ok(answer);
            }
        }
    }
}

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
    let name = NAMES.lock().entry(address.clone()).or_default().clone();
    name.resolve(move || Ok(address.to_socket_addrs()?.collect())).await
}

/// Connects to `HOST:PORT`.
pub async fn dial(address: &str) -> io::Result<TcpStream> {
    TcpStream::connect(&*resolve(address).await?).await
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    fn answer(port: u16) -> Vec<SocketAddr> {
        vec![([127, 0, 0, 1], port).into()]
    }

    #[tokio::test]
    async fn a_lookup_that_outlasts_its_asker_serves_the_next() {
        let name = Arc::new(Name::default());
        // Each lookup ends only after its asker has left.
        let ask = async |port, patience| {
            let (asker, gone) = mpsc::channel::<()>();
            let look_up = move || {
                _ = gone.recv();
                Ok(answer(port))
            };
            let found = timeout(patience, name.clone().resolve(look_up)).await;
            drop(asker);
            drop(name.turn.lock().await);
            found.ok().map(Result::unwrap)
        };
        assert_eq!(ask(1, Duration::from_millis(10)).await, None);
        assert_eq!(ask(2, Duration::from_secs(10)).await, Some(answer(1)));
        assert_eq!(ask(3, Duration::from_secs(10)).await, Some(answer(2)));
    }
}
