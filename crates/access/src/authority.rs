//! A certificate authority in a folder.
//!
//! ```text
//! ca.crt  ca.key                          the authority; the key never leaves this folder
//! NAME/ca.crt  NAME/tls.crt  NAME/tls.key  all that one holder needs
//! ```

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    PublicKeyData,
};
use tessera_durable::Contents;

use crate::credentials::{AUTHORITIES_FILE, CERTIFICATE_FILE, KEY_FILE, read_pem};
use crate::{Error, Identity};

const AUTHORITY_KEY_FILE: &str = "ca.key";
/// A new certificate works at once on a machine whose clock is behind by less than this.
const BACKDATING: Duration = Duration::from_secs(60 * 60);
const PUBLIC: u32 = 0o644;
const SECRET: u32 = 0o600;

pub struct Authority {
    folder: PathBuf,
    /// Its own certificate, and after it any others that holders should trust.
    trusted: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    pub fn create(folder: &Path, expires: SystemTime) -> Result<Self, Error> {
        let key_path = folder.join(AUTHORITY_KEY_FILE);
        if key_path.exists() {
            return Err(Error::Exists(key_path));
        }
        let key = KeyPair::generate().map_err(Error::at(folder))?;
        // While one authority replaces another, their names must differ.
        let mark: String = key.der_bytes()[1..5].iter().map(|byte| format!("{byte:02x}")).collect();
        let mut fields = CertificateParams::default();
        fields.distinguished_name = DistinguishedName::new();
        fields.distinguished_name.push(DnType::CommonName, format!("Tessera authority {mark}"));
        fields.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        fields.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        (fields.not_before, fields.not_after) = ((SystemTime::now() - BACKDATING).into(), expires.into());
        let certificate = fields.self_signed(&key).map_err(Error::at(folder))?;
        let (certificate, key) = (certificate.pem(), key.serialize_pem());
        write(folder, [(AUTHORITIES_FILE, &certificate, PUBLIC), (AUTHORITY_KEY_FILE, &key, SECRET)])?;
        Self::open(folder)
    }

    pub fn open(folder: &Path) -> Result<Self, Error> {
        let [trusted_path, key_path] = [AUTHORITIES_FILE, AUTHORITY_KEY_FILE].map(|name| folder.join(name));
        let key = KeyPair::from_pem(&read_pem(&key_path)?).map_err(Error::at(&key_path))?;
        let trusted = read_pem(&trusted_path)?;
        let issuer = Issuer::from_ca_cert_pem(&trusted, key).map_err(Error::at(&trusted_path))?;
        Ok(Self { folder: folder.into(), trusted, issuer })
    }

    /// Makes or renews the holder's folder, with a new key, and returns its path.
    pub fn issue(&self, holder: &Identity, hosts: &[String]) -> Result<PathBuf, Error> {
        let folder = self.folder.join(&holder.name);
        let key = KeyPair::generate().map_err(Error::at(&folder))?;
        let mut fields = holder.fields(hosts).map_err(Error::at(&folder))?;
        fields.not_before = (SystemTime::now() - BACKDATING).into();
        let certificate = fields.signed_by(&key, &self.issuer).map_err(Error::at(&folder))?;
        let (certificate, key) = (certificate.pem(), key.serialize_pem());
        write(
            &folder,
            [
                (AUTHORITIES_FILE, &self.trusted, PUBLIC),
                (KEY_FILE, &key, SECRET),
                (CERTIFICATE_FILE, &certificate, PUBLIC),
            ],
        )?;
        Ok(folder)
    }
}

fn write<const N: usize>(folder: &Path, files: [(&str, &str, u32); N]) -> Result<(), Error> {
    let files =
        files.map(|(name, text, mode)| Contents { path: folder.join(name), bytes: text.as_bytes(), mode });
    tessera_durable::create_folder(folder)
        .and_then(|()| tessera_durable::write_together(&files))
        .map_err(Error::at(folder))
}
