//! A process's own certificate and the authorities that it trusts, kept in step with their files.
//!
//! A thread reads the folder once a second. Files that changed are taken up only when they fit
//! together, so they can be replaced one at a time, and a mistake leaves the old ones in use.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};
use std::{fmt, io, thread};

use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tracing::{info, warn};

use crate::certificate::Certificate;
use crate::credentials::{Credentials, Files};
use crate::{Error, HostPort, Identity, Port, Role, Secured};

const ROUND: Duration = Duration::from_secs(1);
const ROUNDS_BETWEEN_WARNINGS: u64 = 60 * 60;
/// Left to itself, rustls asks the kernel for 4 KiB at a time.
const READ_BYTES: usize = 32 << 10;

/// Cheap to clone.
#[derive(Clone)]
pub struct Tls(Arc<Shared>);

struct Shared {
    folder: PathBuf,
    current: Mutex<Arc<Credentials>>,
    rounds: AtomicU64,
    /// Those at which others dial this process, if it knows them.
    addresses: Mutex<Vec<String>>,
}

impl Tls {
    /// Takes `ca.crt`, `tls.crt` and `tls.key` from the folder, now and whenever they change.
    pub fn load(folder: impl AsRef<Path>) -> Result<Self, Error> {
        let folder = folder.as_ref();
        let current = Mutex::new(Arc::new(Credentials::new(folder, Files::read(folder)?)?));
        let shared = Arc::new(Shared {
            folder: folder.into(),
            current,
            rounds: AtomicU64::new(0),
            addresses: Mutex::default(),
        });
        shared.warn_of_key();
        let watched = Arc::downgrade(&shared);
        let watcher = thread::Builder::new().name("certificates".into());
        watcher.spawn(move || watch(&watched)).map_err(Error::at(folder))?;
        Ok(Self(shared))
    }

    /// Takes up changed files now, without waiting for the next round.
    pub fn reload(&self) -> Result<(), Error> {
        self.0.reload()
    }

    /// Who this process is.
    pub fn identity(&self) -> Identity {
        self.current().identity.clone()
    }

    /// When its certificate expires, or the authority behind it if that is sooner.
    pub fn expires(&self) -> SystemTime {
        self.current().expires
    }

    /// From when that certificate has so little of its life left that it should have been replaced.
    pub fn renewal_due(&self) -> SystemTime {
        self.current().renewal_due
    }

    /// Fails with the first `HOST:PORT` whose diallers would refuse this process's certificate. Otherwise no later
    /// certificate is taken up unless it is valid at all of them.
    pub fn serve_at(&self, addresses: &[&str]) -> Result<(), String> {
        let (mut kept, current) = (self.0.addresses.lock(), self.current());
        *kept = addresses.iter().map(|&address| address.into()).collect();
        first_invalid(&current, &kept).map_or(Ok(()), |address| Err(address.clone()))
    }

    /// The handshake of the side that listens. It has no time limit of its own.
    pub async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        port: Port,
        stream: S,
    ) -> io::Result<Secured<S>> {
        let credentials = self.current();
        let stream =
            credentials.acceptors[port as usize].accept(BufReader::with_capacity(READ_BYTES, stream));
        Secured::new(stream.await?.into(), self.clone(), credentials)
    }

    /// The handshake of the side that dialled `HOST:PORT`, where only a node may answer, or for the feed its server.
    pub async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        port: Port,
        address: &str,
        stream: S,
    ) -> io::Result<Secured<S>> {
        let (credentials, stream) = (self.current(), BufReader::with_capacity(READ_BYTES, stream));
        let stream = credentials.connectors[port as usize].connect(host(address)?, stream).await?;
        let secured = Secured::new(stream.into(), self.clone(), credentials)?;
        match secured.peer() {
            Some(peer) if peer.role == Role::Node => Ok(secured),
            Some(peer) if (peer.role, port) == (Role::Feed, Port::Feed) => Ok(secured),
            _ => Err(io::Error::other("its certificate is not a node's")),
        }
    }

    pub(crate) fn current(&self) -> Arc<Credentials> {
        self.0.current.lock().clone()
    }

    /// Goes up once a second, and is cheaper to read than a clock.
    pub(crate) fn round(&self) -> u64 {
        self.0.rounds.load(Ordering::Relaxed)
    }
}

fn host(address: &str) -> io::Result<ServerName<'static>> {
    let address: HostPort = address.parse().map_err(io::Error::other)?;
    address.certified_host().try_into().map_err(io::Error::other)
}

fn first_invalid<'a>(credentials: &Credentials, addresses: &'a [String]) -> Option<&'a String> {
    addresses.iter().find(|address| !host(address).is_ok_and(|host| credentials.is_valid_for(&host)))
}

/// Why those who reach a server with the one would no longer reach it with the other.
fn misfit(current: &Credentials, next: &Credentials, addresses: &[String]) -> Option<String> {
    let (was, holder) = (&current.identity, &next.identity);
    if !was.role.serves() {
        None
    } else if !holder.role.serves()
        || was.role == Role::Node && (&holder.name, holder.role) != (&was.name, was.role)
    {
        Some(format!("it is for {holder}, and this is {was}"))
    } else if addresses.is_empty() {
        // A feed's server is not told at which of its hosts it is dialled.
        let (earlier, later) = (current.hosts(), next.hosts());
        let is_kept = |host: &String| {
            later.contains(host) || ServerName::try_from(&**host).is_ok_and(|host| next.is_valid_for(&host))
        };
        let is_lost = !earlier.is_empty() && !earlier.iter().any(is_kept);
        is_lost.then(|| format!("it is valid at none of {}; to change hosts, restart", earlier.join(", ")))
    } else {
        first_invalid(next, addresses).map(|address| format!("it is not valid at {address}"))
    }
}

fn watch(shared: &Weak<Shared>) {
    let mut failures = 0;
    while let Some(shared) = shared.upgrade() {
        match shared.reload() {
            Ok(()) => failures = 0,
            Err(error) => {
                // The first failure may be a copy that is half done.
                if failures % ROUNDS_BETWEEN_WARNINGS == 1 {
                    warn!("keeping the certificates in use: {error}");
                }
                failures += 1;
            }
        }
        if shared.rounds.fetch_add(1, Ordering::Relaxed) % ROUNDS_BETWEEN_WARNINGS == 0 {
            shared.warn_of_expiry();
        }
        drop(shared);
        thread::sleep(ROUND);
    }
}

impl Shared {
    fn reload(&self) -> Result<(), Error> {
        let (files, current) = (Files::read(&self.folder)?, self.current.lock().clone());
        if files == current.files {
            return Ok(());
        }
        let (next, addresses) = (Credentials::new(&self.folder, files)?, self.addresses.lock());
        misfit(&current, &next, &addresses).map_or(Ok(()), Err).map_err(Error::at(&self.folder))?;
        *self.current.lock() = Arc::new(next);
        info!(folder = %self.folder.display(), "reloaded the certificates");
        self.warn_of_key();
        Ok(())
    }

    fn warn_of_key(&self) {
        if Certificate::read(&self.current.lock().own).is_some_and(|own| own.has_ed25519_key()) {
            warn!(
                "the certificate's key is Ed25519, which will not do for Python's gRPC; for such clients use ECDSA P-256"
            );
        }
    }

    fn warn_of_expiry(&self) {
        let left = self.current.lock().expires.duration_since(SystemTime::now()).unwrap_or_default();
        if SystemTime::now() >= self.current.lock().renewal_due {
            let (folder, hours) = (self.folder.display(), left.as_secs() / 3600);
            warn!(
                "the certificate in {folder}, or its authority, has {hours} hours left; replace it, with no restart"
            );
        }
    }
}

impl fmt::Debug for Tls {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_tuple("Tls").field(&self.0.folder).finish()
    }
}
