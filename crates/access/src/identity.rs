//! What a certificate says of its holder. Only ordinary fields are used, so any authority can issue one.
//!
//! ```text
//! subject CN           the name
//! subject OU           the role; any other OU is ignored
//! alternative names    a node's hosts, or a URI tessera:prefix:BYTES for each of a client's prefixes
//! ```

use std::fmt;
use std::time::SystemTime;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use rcgen::{
    CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, KeyUsagePurpose, SanType,
};
use tessera_model::Key;
use x509_parser::prelude::GeneralName;

use crate::certificate::Certificate;

const PREFIX_URI: &str = "tessera:prefix:";
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString)]
#[strum(serialize_all = "kebab-case")]
pub enum Role {
    Node,
    Admin,
    ReadWrite,
    ReadOnly,
    /// Serves the change feed. It is no member of the cluster, and nodes let it touch no key.
    Feed,
    /// Sees how the cluster is doing, and neither rows nor the keys that requests name.
    Watch,
}

impl Role {
    /// Whether others dial its holder.
    pub fn serves(self) -> bool {
        matches!(self, Self::Node | Self::Feed)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub name: String,
    pub role: Role,
    /// The keys of a read-write or read-only client begin with one of these. With none, it has no keys.
    pub prefixes: Vec<Key>,
    pub expires: SystemTime,
}

impl Identity {
    /// Reads a certificate without verifying it.
    pub(crate) fn read(certificate: &[u8]) -> Result<Self, &'static str> {
        const MALFORMED: &str = "the certificate is malformed";
        let certificate = Certificate::read(certificate).ok_or(MALFORMED)?;
        let (expires, Certificate(certificate)) = (certificate.expires(), certificate);
        let subject = certificate.subject();
        let name = only(subject.iter_common_name()).and_then(|name| name.as_str().ok());
        let name = name.ok_or("the certificate needs one name (CN)")?;
        let role =
            only(subject.iter_organizational_unit().filter_map(|unit| unit.as_str().ok()?.parse().ok()))
                .ok_or(
                    "the certificate needs one role (OU): node, feed, admin, watch, read-write or read-only",
                )?;
        let names = certificate.subject_alternative_name().map_err(|_| MALFORMED)?;
        let prefixes = names.iter().flat_map(|names| &names.value.general_names).filter_map(|name| {
            let GeneralName::URI(uri) = name else { return None };
            Some(Key::new(percent_decode_str(uri.strip_prefix(PREFIX_URI)?).collect::<Vec<_>>()))
        });
        Ok(Self { name: name.into(), role, prefixes: prefixes.collect(), expires })
    }

    /// The fields that [`Identity::read`] reads back. A client's certificate cannot serve.
    pub(crate) fn fields(&self, hosts: &[String]) -> Result<CertificateParams, rcgen::Error> {
        let mut fields = CertificateParams::new(hosts)?;
        fields.distinguished_name = DistinguishedName::new();
        fields.distinguished_name.push(DnType::OrganizationalUnitName, self.role.to_string());
        fields.distinguished_name.push(DnType::CommonName, &self.name);
        for prefix in &self.prefixes {
            let uri = format!("{PREFIX_URI}{}", percent_encode(prefix, ESCAPED));
            fields.subject_alt_names.push(SanType::URI(uri.try_into()?));
        }
        fields.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        fields.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if self.role.serves() {
            fields.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        fields.use_authority_key_identifier_extension = true;
        fields.not_after = self.expires.into();
        Ok(fields)
    }
}

fn only<T>(mut values: impl Iterator<Item = T>) -> Option<T> {
    values.next().filter(|_| values.next().is_none())
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} ({})", self.name.escape_debug(), self.role)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn through_a_certificate(fields: CertificateParams) -> Result<Identity, &'static str> {
        Identity::read(fields.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap().der())
    }

    #[test]
    fn a_prefix_may_hold_any_bytes() {
        let identity = Identity {
            name: "wallet".into(),
            role: Role::ReadOnly,
            prefixes: vec![Key::new("acct/"), Key::new(b"%41 \x00\xfe"), Key::default()],
            expires: SystemTime::UNIX_EPOCH + Duration::from_secs(2_000_000_000),
        };
        assert_eq!(through_a_certificate(identity.fields(&[]).unwrap()), Ok(identity));
    }

    #[test]
    fn a_certificate_without_a_role_is_nobody() {
        assert!(through_a_certificate(CertificateParams::default()).unwrap_err().contains("role"));
    }
}
