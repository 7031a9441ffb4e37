//! One reading of a holder's folder, and the TLS configurations that are made of it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use rustls::client::Resumption;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::certificate::{Certificate, expiry_of};
use crate::{Error, Identity};

/// The files of a holder's folder, named as in a Kubernetes TLS secret.
pub const AUTHORITIES_FILE: &str = "ca.crt";
pub const CERTIFICATE_FILE: &str = "tls.crt";
pub const KEY_FILE: &str = "tls.key";

/// The three ports of a node, and the one of a feed's server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Port {
    Client,
    Peer,
    /// The only one that completes a handshake without a certificate, for health checks.
    Http,
    Feed,
}

#[derive(PartialEq, Eq)]
pub struct Files {
    trusted: String,
    chain: String,
    key: String,
}

impl Files {
    pub fn read(folder: &Path) -> Result<Self, Error> {
        let [trusted, chain, key] = paths(folder).map(|path| read_pem(&path));
        Ok(Self { trusted: trusted?, chain: chain?, key: key? })
    }
}

/// Leaves out byte-order marks. A bundle has one for each file that was joined.
pub fn read_pem(path: &Path) -> Result<String, Error> {
    Ok(String::from_utf8_lossy(&fs::read(path).map_err(Error::at(path))?).replace('\u{feff}', ""))
}

pub struct Credentials {
    pub files: Files,
    pub identity: Identity,
    /// When the holder's own certificate, or the authority behind it, expires.
    pub expires: SystemTime,
    pub renewal_due: SystemTime,
    pub own: CertificateDer<'static>,
    authorities: Authorities,
    /// Both by [`Port`].
    pub acceptors: [TlsAcceptor; 4],
    pub connectors: [TlsConnector; 4],
}

/// A handshake takes an authority for a key and a name, and never looks at its dates. So each is also kept
/// apart, with its expiry.
struct Authorities(Vec<(Arc<dyn ClientCertVerifier>, SystemTime)>);

impl Authorities {
    fn trusted_until(&self, chain: &[CertificateDer]) -> Option<SystemTime> {
        let now = SystemTime::now();
        let vouching = self
            .0
            .iter()
            .filter(|(verifier, expires)| now <= *expires && verify(&**verifier, chain, now).is_ok());
        let ends = vouching.filter_map(|(verifier, expires)| {
            // A bundle may have intermediates that are not on the path.
            let expiries = chain.iter().filter_map(|certificate| expiry_of(certificate));
            Some(expiries.filter(|&at| verify(&**verifier, chain, at).is_ok()).max()?.min(*expires))
        });
        ends.max()
    }
}

impl Credentials {
    pub fn new(folder: &Path, files: Files) -> Result<Self, Error> {
        let [trusted_path, chain_path, key_path] = paths(folder);
        #[allow(
            deprecated,
            reason = "ring lacks post-quantum key exchange, but builds with no further tools"
        )]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let (mut roots, mut authorities) = (RootCertStore::empty(), Authorities(vec![]));
        let trusted = certificates(&files.trusted).map_err(Error::at(&trusted_path))?;
        for authority in trusted.clone() {
            let mut alone = RootCertStore::empty();
            let expires = expiry_of(&authority)
                .ok_or("a certificate is malformed")
                .map_err(Error::at(&trusted_path))?;
            alone.add(authority).map_err(Error::at(&trusted_path))?;
            roots.extend(alone.roots.clone());
            let verifier =
                WebPkiClientVerifier::builder_with_provider(alone.into(), provider.clone()).build();
            authorities.0.push((verifier.map_err(Error::at(&trusted_path))?, expires));
        }
        let mut chain = certificates(&files.chain).map_err(Error::at(&chain_path))?;
        // Some authorities put the holder's own last.
        chain.sort_by_key(|der| Certificate::read(der).is_some_and(|it| it.0.is_ca()));
        unusable_key(&chain[..1]).map_or(Ok(()), Err).map_err(Error::at(&chain_path))?;
        let is_encrypted = files.key.contains("ENCRYPTED");
        let key = PrivateKeyDer::from_pem_slice(files.key.as_bytes()).ok().filter(|_| !is_encrypted);
        let key =
            key.ok_or("it needs a private key in PEM, with no passphrase").map_err(Error::at(&key_path))?;

        let roots = Arc::new(roots);
        let verifiers = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let verifier = verifiers.clone().build().map_err(Error::at(&trusted_path))?;
        let lenient = verifiers.allow_unauthenticated().build().map_err(Error::at(&trusted_path))?;
        let blame = |error: rustls::Error| match unusable_key(chain.iter().chain(&trusted)) {
            Some(problem) => Error::at(&chain_path)(problem),
            None if is_about_dates(&error) => {
                Error::Untimely { path: chain_path.clone(), problem: error.to_string() }
            }
            None => Error::at(&chain_path)(error),
        };
        verify(&*verifier, &chain, SystemTime::now()).map_err(blame)?;
        let expired = || Error::Untimely { path: trusted_path, problem: "the authority has expired".into() };
        let expires = authorities.trusted_until(&chain).ok_or_else(expired)?;
        let identity = Identity::read(&chain[0]).map_err(Error::at(&chain_path))?;
        if identity.role.serves() && !Certificate::read(&chain[0]).is_some_and(|own| own.may_serve()) {
            return Err(Error::at(&chain_path)(format!(
                "a {}'s certificate needs the extended key usage serverAuth too",
                identity.role
            )));
        }
        let all = chain.iter().chain(&trusted).filter_map(|der| Certificate::read(der));
        let renewal_due =
            all.filter(|it| it.expires() == expires).fold(expires, |due, it| due.min(it.renewal_due()));

        // No session is resumed, so each connection shows a certificate that is valid at the time.
        let acceptor = |verifier, protocol: &str| {
            let mut config = ServerConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(&[&rustls::version::TLS13])?
                .with_client_cert_verifier(verifier)
                .with_single_cert(chain.clone(), key.clone_key())?;
            config.alpn_protocols = vec![protocol.into()];
            config.send_tls13_tickets = 0;
            Ok::<_, rustls::Error>(Arc::new(config).into())
        };
        let connector = |protocol: &str| {
            let mut config = ClientConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(&[&rustls::version::TLS13])?
                .with_root_certificates(roots.clone())
                .with_client_auth_cert(chain.clone(), key.clone_key())?;
            config.alpn_protocols = vec![protocol.into()];
            config.resumption = Resumption::disabled();
            Ok::<_, rustls::Error>(Arc::new(config).into())
        };
        let both = || {
            let acceptors = [
                acceptor(verifier.clone(), "h2")?,
                acceptor(verifier.clone(), "tessera")?,
                acceptor(lenient, "http/1.1")?,
                acceptor(verifier.clone(), "h2")?,
            ];
            Ok::<_, rustls::Error>((
                acceptors,
                [connector("h2")?, connector("tessera")?, connector("http/1.1")?, connector("h2")?],
            ))
        };
        let (acceptors, connectors) = both().map_err(|error| match error {
            rustls::Error::InconsistentKeys(_) => {
                Error::Untimely { path: key_path, problem: error.to_string() }
            }
            _ => Error::at(&key_path)(error),
        })?;
        Ok(Self {
            files,
            identity,
            expires,
            renewal_due,
            own: chain[0].clone(),
            authorities,
            acceptors,
            connectors,
        })
    }

    /// Whether those who dial this host will accept the holder's certificate.
    pub fn is_valid_for(&self, host: &ServerName) -> bool {
        (&self.own).try_into().is_ok_and(|own| rustls::client::verify_server_name(&own, host).is_ok())
    }

    pub fn hosts(&self) -> Vec<String> {
        Certificate::read(&self.own).map_or(vec![], |own| own.hosts())
    }

    /// `None` if the chain is not trusted now.
    pub fn trusted_until(&self, chain: &[CertificateDer]) -> Option<SystemTime> {
        self.authorities.trusted_until(chain)
    }

    /// Until then a chain that a handshake has accepted needs no second look.
    pub fn first_expiry(&self, chain: &[CertificateDer]) -> SystemTime {
        let authorities = self.authorities.0.iter().map(|(_, expires)| *expires);
        let all = chain.iter().filter_map(|certificate| expiry_of(certificate)).chain(authorities);
        all.min().expect("there is an authority")
    }
}

fn certificates(pem: &str) -> Result<Vec<CertificateDer<'static>>, String> {
    let all: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes())
        .collect::<Result<_, _>>()
        .map_err(|it| it.to_string())?;
    Some(all).filter(|all| !all.is_empty()).ok_or("it has no certificate in PEM".into())
}

/// The TLS library's own errors do not say which key it cannot use.
fn unusable_key<'a>(certificates: impl IntoIterator<Item = &'a CertificateDer<'a>>) -> Option<String> {
    certificates.into_iter().filter_map(|der| Certificate::read(der)).find_map(|it| {
        let (holder, kind) = (it.0.subject(), it.unusable_key()?);
        Some(format!(
            "the key of {holder} is {kind}, which is not supported; use ECDSA P-256 or P-384, or RSA of 2048 to 4096 bits"
        ))
    })
}

fn verify(
    verifier: &dyn ClientCertVerifier,
    chain: &[CertificateDer],
    at: SystemTime,
) -> Result<(), rustls::Error> {
    let (own, intermediates) = chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
    let at = UnixTime::since_unix_epoch(at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default());
    verifier.verify_client_cert(own, intermediates, at).map(drop)
}

fn is_about_dates(error: &rustls::Error) -> bool {
    use rustls::CertificateError::{ExpiredContext, NotValidYetContext};
    matches!(error, rustls::Error::InvalidCertificate(ExpiredContext { .. } | NotValidYetContext { .. }))
}

fn paths(folder: &Path) -> [PathBuf; 3] {
    [AUTHORITIES_FILE, CERTIFICATE_FILE, KEY_FILE].map(|name| folder.join(name))
}
