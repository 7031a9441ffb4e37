//! One budget of memory for all the connections that others have opened to a port.
//!
//! A connection has an account, which is charged for the connection itself and for all that the node
//! keeps on its behalf. A charge is never refused and never waits, since whoever holds memory can hold
//! it for ever. When the total passes the limit, the caller who holds most loses a connection: the one
//! that has kept the most bytes idle for the longest. So a caller may use all that others leave free,
//! and cannot be pushed out by one who holds more.

use std::collections::HashMap;
use std::fmt;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use slotmap::{DefaultKey, DenseSlotMap};
use socket2::SockRef;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tracing::warn;

/// The buffers of a socket's TLS and HTTP.
const CONNECTION_BYTES: usize = 96 << 10;
/// Strangers count as so many times heavier, so they push out nobody who holds less than most of the budget.
const STRANGERS_WEIGHT: usize = 16;
/// An eviction looks at every account, so it frees one part in this many and is not soon needed again.
const SLACK: usize = 128;
/// No connection counts as less idle than this, so that among busy ones the largest goes.
const IDLE_MIN: Duration = Duration::from_millis(100);
const WARNINGS_APART: Duration = Duration::from_secs(1);

/// Lets as many connections wait to be accepted as the system allows. With the usual 128, a burst of them
/// has the kernel drop others, which then try again only after a second.
pub fn widen_backlog(listener: &TcpListener) {
    _ = SockRef::from(listener).listen(i32::MAX);
}

/// Whose connections are added up.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Holder {
    /// All who have yet to show who they are. They are one holder, since addresses are cheap.
    Strangers,
    /// A caller of a node without TLS.
    Address(IpAddr),
    /// The name in a certificate.
    Name(Arc<str>),
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Budget(Arc<Mutex<Books>>);

#[derive(Clone, Copy, Debug)]
pub struct Usage {
    pub connections: usize,
    pub bytes: usize,
    pub bytes_max: usize,
    /// Connections closed so far to keep within the limit.
    pub evictions: u64,
}

struct Books {
    entries: DenseSlotMap<DefaultKey, Entry>,
    connection_bytes: usize,
    bytes: usize,
    bytes_max: usize,
    evictions: u64,
    next_warning: Instant,
}

struct Entry {
    holder: Holder,
    bytes: usize,
    progressed: Instant,
    evicted: CancellationToken,
}

/// One connection's part of a budget. Once the connection has ended, nothing is charged to it.
#[derive(Clone)]
pub struct Account {
    budget: Budget,
    key: DefaultKey,
}

/// Bytes that count against an account until this is dropped.
pub struct Charge {
    account: Account,
    bytes: usize,
}

impl Budget {
    /// Connections take at most a quarter of the process's open files, which leaves the store its own.
    pub fn new(bytes_max: usize) -> Self {
        let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
        Self::with_connections(bytes_max, files.map_or(usize::MAX, |files| files as usize / 4))
    }

    fn with_connections(bytes_max: usize, connections_max: usize) -> Self {
        Self(Arc::new(Mutex::new(Books {
            entries: DenseSlotMap::new(),
            connection_bytes: CONNECTION_BYTES.max(bytes_max / connections_max.max(1)),
            bytes: 0,
            bytes_max,
            evictions: 0,
            next_warning: Instant::now(),
        })))
    }

    /// Opens a stranger's account, and runs its connection until that ends or, with `None`, is evicted.
    pub async fn run<F: Future>(self, connection: impl FnOnce(Account) -> F) -> Option<F::Output> {
        let (account, evicted) = self.open();
        let end = evicted.run_until_cancelled(connection(account.clone())).await;
        self.0.lock().close(account.key);
        end
    }

    pub fn usage(&self) -> Usage {
        let Books { ref entries, bytes, bytes_max, evictions, .. } = *self.0.lock();
        Usage { connections: entries.len(), bytes, bytes_max, evictions }
    }

    fn open(&self) -> (Account, CancellationToken) {
        let (mut books, evicted) = (self.0.lock(), CancellationToken::new());
        let (holder, bytes) = (Holder::Strangers, books.connection_bytes);
        let entry = Entry { holder, bytes: 0, progressed: Instant::now(), evicted: evicted.clone() };
        let key = books.entries.insert(entry);
        books.change(key, 0, bytes);
        (Account { budget: self.clone(), key }, evicted)
    }
}

impl Books {
    fn change(&mut self, key: DefaultKey, from: usize, to: usize) {
        let Some(entry) = self.entries.get_mut(key) else { return };
        entry.bytes = entry.bytes - from + to;
        self.bytes = self.bytes - from + to;
        if self.bytes > self.bytes_max {
            self.evict();
        }
    }

    fn close(&mut self, key: DefaultKey) -> Option<Entry> {
        self.entries.remove(key).inspect(|entry| self.bytes -= entry.bytes)
    }

    #[cold]
    fn evict(&mut self) {
        let now = Instant::now();
        let mut holders = HashMap::<_, Vec<_>>::new();
        for (key, entry) in &self.entries {
            let idle = now.duration_since(entry.progressed) + IDLE_MIN;
            let weight = if entry.holder == Holder::Strangers { STRANGERS_WEIGHT } else { 1 };
            let waste = entry.bytes as u128 * idle.as_micros();
            holders.entry(&entry.holder).or_default().push((waste, key, entry.bytes * weight));
        }
        let with_total = |mut connections: Vec<(u128, DefaultKey, usize)>| {
            connections.sort_unstable();
            (connections.iter().map(|&(.., bytes)| bytes).sum::<usize>(), connections)
        };
        let mut holders: Vec<_> = holders.into_values().map(with_total).collect();
        while self.bytes > self.bytes_max - self.bytes_max / SLACK
            && let Some((total, connections)) = holders.iter_mut().max_by_key(|(total, _)| *total)
            && let Some((_, key, weighted)) = connections.pop()
            && let Some(Entry { holder, bytes, evicted, .. }) = self.close(key)
        {
            *total -= weighted;
            self.evictions += 1;
            evicted.cancel();
            if now >= self.next_warning {
                self.next_warning = now + WARNINGS_APART;
                warn!(%holder, bytes, "connections are out of memory, so whoever holds most has lost one");
            }
        }
    }
}

impl Account {
    pub fn belongs_to(&self, holder: Holder) {
        self.edit(|entry| entry.holder = holder);
    }

    /// The other side has finished sending something, or has taken something that it was sent.
    pub fn progressed(&self) {
        self.edit(|entry| entry.progressed = Instant::now());
    }

    pub fn charge(&self, bytes: usize) -> Charge {
        let mut charge = Charge { account: self.clone(), bytes: 0 };
        charge.set(bytes);
        charge
    }

    /// For one more socket that is opened on the connection's behalf. `None` if the connection has been evicted.
    pub fn charge_socket(&self) -> Option<Charge> {
        let bytes = self.budget.0.lock().connection_bytes;
        let charge = self.charge(bytes);
        let is_open = self.budget.0.lock().entries.contains_key(self.key);
        is_open.then_some(charge)
    }

    fn edit(&self, edit: impl FnOnce(&mut Entry)) {
        self.budget.0.lock().entries.get_mut(self.key).map(edit);
    }
}

impl Charge {
    pub fn account(&self) -> &Account {
        &self.account
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn set(&mut self, bytes: usize) {
        if bytes != self.bytes {
            self.account.budget.0.lock().change(self.account.key, self.bytes, bytes);
            self.bytes = bytes;
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl fmt::Display for Holder {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Strangers => f.write_str("strangers"),
            Self::Address(address) => address.fmt(f),
            Self::Name(name) => name.fmt(f),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn open(budget: &Budget, name: &str, bytes: usize) -> (Charge, CancellationToken) {
        let (account, evicted) = budget.open();
        account.belongs_to(Holder::Name(name.into()));
        (account.charge(bytes), evicted)
    }

    #[test]
    fn the_caller_who_holds_most_pays_however_it_is_spread() {
        let budget = Budget::with_connections(100 * MIB, usize::MAX);
        let (_held, modest) = open(&budget, "modest", 40 * MIB);
        let greedy: Vec<_> = (0..500).map(|_| open(&budget, "greedy", MIB)).collect();
        assert!(!modest.is_cancelled() && budget.usage().bytes <= 100 * MIB);
        drop(greedy);
        let usage = budget.usage();
        assert_eq!(usage.bytes, 40 * MIB + usage.connections * CONNECTION_BYTES);
    }

    #[test]
    fn strangers_push_out_each_other_and_keep_within_the_open_files() {
        let budget = Budget::with_connections(100 * MIB, 50);
        let (_held, known) = open(&budget, "known", 80 * MIB);
        let strangers: Vec<_> = (0..500).map(|_| budget.open().1).collect();
        assert!(!known.is_cancelled() && strangers[0].is_cancelled() && !strangers[499].is_cancelled());
        assert!(budget.usage().connections <= 10);
    }

    #[test]
    fn tunnels_count_as_connections_of_whoever_opens_them() {
        let budget = Budget::with_connections(100 * MIB, 50);
        let [(watcher, evicted), (admin, _)] = ["watcher", "admin"].map(|name| open(&budget, name, 0));
        let _idle = [(); 48].map(|()| watcher.account().charge_socket().unwrap());
        assert!(!evicted.is_cancelled());
        assert!(admin.account().charge_socket().is_some());
        assert!(evicted.is_cancelled() && watcher.account().charge_socket().is_none());
    }

    #[test]
    fn a_caller_loses_what_is_idle_before_what_is_in_use() {
        let budget = Budget::with_connections(100 * MIB, usize::MAX);
        let (idle, idle_evicted) = open(&budget, "one", 30 * MIB);
        idle.account().edit(|entry| entry.progressed -= Duration::from_secs(10));
        let (_held, busy_evicted) = open(&budget, "one", 80 * MIB);
        assert!(idle_evicted.is_cancelled() && !busy_evicted.is_cancelled());
    }
}
