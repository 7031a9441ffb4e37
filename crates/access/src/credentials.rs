//! One reading of a holder's folder, and the TLS configurations that are made of it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use rustls::client::Resumption;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::identity::expiry_of;
use crate::{Error, Identity};

/// The files of a holder's folder, named as in a Kubernetes TLS secret.
pub const AUTHORITIES_FILE: &str = "ca.crt";
pub const CERTIFICATE_FILE: &str = "tls.crt";
pub const KEY_FILE: &str = "tls.key";

/// The three ports of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Port {
    Client,
    Peer,
    /// The only one that completes a handshake without a certificate, for health checks.
    Http,
}

#[derive(PartialEq, Eq)]
pub struct Files {
    trusted: Vec<u8>,
    pub chain: Vec<u8>,
    key: Vec<u8>,
}

impl Files {
    pub fn read(folder: &Path) -> Result<Self, Error> {
        let [trusted, chain, key] = paths(folder).map(|path| fs::read(&path).map_err(Error::at(&path)));
        Ok(Self { trusted: trusted?, chain: chain?, key: key? })
    }
}

pub struct Credentials {
    pub files: Files,
    pub identity: Identity,
    /// When the holder's own certificate, or the authority behind it, expires.
    pub expires: SystemTime,
    authorities: Authorities,
    /// Both by [`Port`].
    pub acceptors: [TlsAcceptor; 3],
    pub connectors: [TlsConnector; 3],
}

/// A handshake takes an authority for a key and a name, and never looks at its dates. So each is also kept
/// apart, with its expiry.
struct Authorities(Vec<(Arc<dyn ClientCertVerifier>, SystemTime)>);

impl Authorities {
    fn trusted_until(&self, chain: &[CertificateDer]) -> Option<SystemTime> {
        let now = SystemTime::now();
        let vouching =
            self.0.iter().filter(|(verifier, expires)| now <= *expires && verify(&**verifier, chain).is_ok());
        let last = vouching.map(|(_, expires)| *expires).max()?;
        Some(chain.iter().filter_map(|certificate| expiry_of(certificate)).fold(last, SystemTime::min))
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
        for authority in CertificateDer::pem_slice_iter(&files.trusted) {
            let (authority, mut alone) =
                (authority.map_err(Error::at(&trusted_path))?, RootCertStore::empty());
            let expires = expiry_of(&authority)
                .ok_or("a certificate is malformed")
                .map_err(Error::at(&trusted_path))?;
            alone.add(authority).map_err(Error::at(&trusted_path))?;
            roots.extend(alone.roots.clone());
            let verifier =
                WebPkiClientVerifier::builder_with_provider(alone.into(), provider.clone()).build();
            authorities.0.push((verifier.map_err(Error::at(&trusted_path))?, expires));
        }
        let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&files.chain).collect();
        let chain = chain.map_err(Error::at(&chain_path))?;
        let key = PrivateKeyDer::from_pem_slice(&files.key).map_err(Error::at(&key_path))?;

        let roots = Arc::new(roots);
        let verifiers = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let verifier = verifiers.clone().build().map_err(Error::at(&trusted_path))?;
        let lenient = verifiers.allow_unauthenticated().build().map_err(Error::at(&trusted_path))?;
        verify(&*verifier, &chain).map_err(Error::at(&chain_path))?;
        let expires = authorities.trusted_until(&chain).ok_or("the authority has expired");
        let expires = expires.map_err(Error::at(&trusted_path))?;
        let identity = Identity::read(&chain[0]).map_err(Error::at(&chain_path))?;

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
            ];
            Ok::<_, rustls::Error>((
                acceptors,
                [connector("h2")?, connector("tessera")?, connector("http/1.1")?],
            ))
        };
        let (acceptors, connectors) = both().map_err(Error::at(&key_path))?;
        Ok(Self { files, identity, expires, authorities, acceptors, connectors })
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

fn verify(verifier: &dyn ClientCertVerifier, chain: &[CertificateDer]) -> Result<(), rustls::Error> {
    let (own, intermediates) = chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
    verifier.verify_client_cert(own, intermediates, UnixTime::now()).map(drop)
}

fn paths(folder: &Path) -> [PathBuf; 3] {
    [AUTHORITIES_FILE, CERTIFICATE_FILE, KEY_FILE].map(|name| folder.join(name))
}
