//! What is read from a certificate beside its holder: its dates, its hosts, its purposes and its kind of key.

use std::net::IpAddr;
use std::time::{Duration, SystemTime};

use x509_parser::prelude::{ASN1Time, GeneralName, X509Certificate};
use x509_parser::public_key::PublicKey;

/// Tools that renew certificates do so with a third of the life left, so less than that means that they have failed.
const RENEWAL_PARTS: u32 = 4;
const RENEWAL_LEAD_MAX: Duration = Duration::from_secs(14 * 24 * 60 * 60);
const ED25519: &str = "1.3.101.112";

pub struct Certificate<'a>(pub X509Certificate<'a>);

impl<'a> Certificate<'a> {
    /// It verifies nothing.
    pub fn read(der: &'a [u8]) -> Option<Self> {
        Some(Self(x509_parser::parse_x509_certificate(der).ok()?.1))
    }

    pub fn expires(&self) -> SystemTime {
        moment(self.0.validity().not_after)
    }

    pub fn renewal_due(&self) -> SystemTime {
        let life = self.expires().duration_since(moment(self.0.validity().not_before)).unwrap_or_default();
        self.expires() - RENEWAL_LEAD_MAX.min(life / RENEWAL_PARTS)
    }

    pub fn may_serve(&self) -> bool {
        self.0.extended_key_usage().is_ok_and(|usage| usage.is_none_or(|usage| usage.value.server_auth))
    }

    /// The names and IP addresses among its alternative names.
    pub fn hosts(&self) -> Vec<String> {
        let names = self.0.subject_alternative_name().ok().flatten();
        let host = |name: &GeneralName| match *name {
            GeneralName::DNSName(name) => Some(name.into()),
            GeneralName::IPAddress(bytes) => {
                let short = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
                Some(short.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?.to_string())
            }
            _ => None,
        };
        names.iter().flat_map(|names| &names.value.general_names).filter_map(host).collect()
    }

    pub fn has_ed25519_key(&self) -> bool {
        self.0.public_key().algorithm.algorithm.to_id_string() == ED25519
    }

    /// The kind of its key, if the TLS library cannot use that. It checks signatures of larger RSA keys than it signs with.
    pub fn unusable_key(&self) -> Option<String> {
        let key = self.0.public_key();
        let curve = key.algorithm.parameters.as_ref().and_then(|it| Some(it.as_oid().ok()?.to_id_string()));
        let name = match (&*key.algorithm.algorithm.to_id_string(), curve.as_deref()) {
            _ if let Ok(PublicKey::RSA(rsa)) = key.parsed() => {
                let (bits, bits_max) = (rsa.key_size(), if self.0.is_ca() { 8192 } else { 4096 });
                return (!(2048..=bits_max).contains(&bits)).then(|| format!("RSA of {bits} bits"));
            }
            (ED25519, _) | (_, Some("1.2.840.10045.3.1.7" | "1.3.132.0.34")) => return None,
            (_, Some("1.3.132.0.35")) => "ECDSA P-521",
            (_, Some("1.3.132.0.33")) => "ECDSA P-224",
            (_, Some("1.3.132.0.10")) => "ECDSA secp256k1",
            (_, Some(curve)) if curve.starts_with("1.3.36.3.3.2.8.") => "ECDSA on a brainpool curve",
            ("1.2.840.10045.2.1", _) => "ECDSA on an unknown or unnamed curve",
            ("1.3.101.113", _) => "Ed448",
            ("1.2.840.113549.1.1.10", _) => "RSA-PSS",
            ("1.2.840.10040.4.1", _) => "DSA",
            (other, _) => return Some(format!("of the algorithm {other}")),
        };
        Some(name.into())
    }
}

pub fn expiry_of(der: &[u8]) -> Option<SystemTime> {
    Some(Certificate::read(der)?.expires())
}

fn moment(time: ASN1Time) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(time.timestamp().max(0) as u64)
}
