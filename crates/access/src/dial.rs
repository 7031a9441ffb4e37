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

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use crate::HostPort;

/// A resolver that hangs keeps a thread for each name, even after the asker has given up.
static THREADS: Semaphore = Semaphore::const_new(512);
static NAMES: Mutex<BTreeMap<String, Arc<Name>>> = Mutex::new(BTreeMap::new());
/// How long a lookup is waited for if there is an earlier answer. It leaves every caller time to connect.
const LOOKUP_PATIENCE: Duration = Duration::from_millis(500);
/// Within this time all of a name's addresses have been tried. Of two, the first gets the 250 ms of RFC 8305.
const ALL_TRIED_WITHIN: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Name {
    /// Held by the one lookup that is under way.
    turn: Arc<tokio::sync::Mutex<()>>,
    last_answer: Mutex<Option<Vec<SocketAddr>>>,
    /// Where the last dial began.
    last_first: Mutex<Option<SocketAddr>>,
}

impl Name {
    /// Puts another address first each time, since a frozen server's kernel still accepts connections.
    /// They take turns in sorted order, because a name server may turn its answers too.
    fn in_next_order(&self, mut addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
        let mut last_first = self.last_first.lock();
        if let Some(last) = *last_first
            && let Some(next) = (0..addresses.len()).min_by_key(|&at| (addresses[at] <= last, addresses[at]))
        {
            addresses.swap(0, next);
        }
        *last_first = addresses.first().copied();
        addresses
    }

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

/// The addresses of `HOST:PORT`, in the order in which to try them.
async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(numeric) = address.parse() {
        return Ok(vec![numeric]);
    }
    let name = NAMES.lock().entry(address.into()).or_default().clone();
    let HostPort { host, port } = address.parse().map_err(io::Error::other)?;
    let addresses = name.clone().resolve(move || look_up(&host, port.unwrap_or_default())).await?;
    Ok(name.in_next_order(addresses))
}

/// Blocks. A last dot means something to name servers, but keeps a name from being found in `/etc/hosts`.
pub fn look_up(host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    let without_dot = |error| (host.strip_suffix('.').ok_or(error)?, port).to_socket_addrs();
    Ok((host, port).to_socket_addrs().or_else(without_dot)?.collect())
}

/// Connects to `HOST:PORT`.
pub async fn dial(address: &str) -> io::Result<TcpStream> {
    first_to_connect(resolve(address).await?, TcpStream::connect).await
}

/// Tries each address as soon as the one before has failed or had its head start.
async fn first_to_connect<T, F: Future<Output = io::Result<T>>>(
    addresses: Vec<SocketAddr>,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let head_start = ALL_TRIED_WITHIN / addresses.len().max(1) as u32;
    let (mut untried, mut trying) = (addresses.into_iter(), FuturesUnordered::new());
    let mut failure = io::Error::other("the name has no address");
    loop {
        trying.extend(untried.next().map(&connect));
        match timeout(head_start, trying.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(latest))) => failure = latest,
            Ok(None) => return Err(failure),
            Err(_slow) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    fn answer(port: u16) -> Vec<SocketAddr> {
        vec![([127, 0, 0, 1], port).into()]
    }

    #[tokio::test]
    async fn addresses_that_are_silent_or_refuse_hide_no_later_one() {
        let connect = async |address: SocketAddr| match address.port() {
            1 => std::future::pending().await,
            2 => Err(io::ErrorKind::ConnectionRefused.into()),
            port => Ok(port),
        };
        assert_eq!(first_to_connect([1, 2, 1, 3].map(answer).concat(), connect).await.unwrap(), 3);
        let refused = first_to_connect([2, 2].map(answer).concat(), connect).await.unwrap_err();
        assert_eq!(refused.kind(), io::ErrorKind::ConnectionRefused);
    }

    #[test]
    fn each_dial_begins_with_another_address() {
        let name = Name::default();
        let orders = [[2, 3, 1], [2, 3, 1], [3, 1, 2], [1, 2, 3]].map(|ports| {
            Vec::from_iter(name.in_next_order(ports.map(answer).concat()).iter().map(SocketAddr::port))
        });
        assert_eq!(orders, [[2, 3, 1], [3, 2, 1], [1, 3, 2], [2, 1, 3]]);
    }

    #[tokio::test]
    async fn a_name_is_looked_up_anew_for_each_connection() {
        let name = Arc::new(Name::default());
        assert_eq!(name.clone().resolve(|| Ok(answer(1))).await.unwrap(), answer(1));
        // On a crowded machine the lookup may be slow, and then serves the next asker.
        name.clone().resolve(|| Ok(answer(2))).await.unwrap();
        drop(name.turn.lock().await);
        assert_eq!(name.resolve(|| Ok(answer(2))).await.unwrap(), answer(2));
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
