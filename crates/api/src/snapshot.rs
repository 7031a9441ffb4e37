//! The requests about snapshots, checked against the contract, and the names that snapshots go by.
//!
//! ```text
//! name   id: 16 bytes | when it ends, in milliseconds since 1970 | each prefix
//! ```
//!
//! A name lets any node find the snapshot's holders and explain a refusal. No answer rests on more than its id.

use std::time::Duration;

use bytes::Bytes;
use tessera_model::codec::{Reader, put_number, put_string};
use tessera_model::{Key, Span};

use crate::limits::KEY_BYTES_MAX;
use crate::request::{at_most, checked_scan};
use crate::{Invalid, pb};

const PREFIXES_MAX: usize = 64;
const PREFIX_BYTES_MAX: usize = 16 << 10;
const USUAL_LIFETIME: Duration = Duration::from_mins(10);
const LIFETIME_MAX: Duration = Duration::from_hours(1);

pub struct Name {
    pub id: u128,
    pub ends_unix_ms: u64,
    pub prefixes: Vec<Key>,
}

/// A [`pb::ReadSnapshotRequest`].
pub struct Read {
    pub name: Name,
    /// It may be empty.
    pub span: Span,
    pub reverse: bool,
    pub suffix: Key,
    pub limit: Option<u32>,
}

impl Name {
    pub fn encode(&self) -> Bytes {
        let mut bytes = self.id.to_be_bytes().to_vec();
        put_number(&mut bytes, self.ends_unix_ms);
        self.prefixes.iter().for_each(|prefix| put_string(&mut bytes, prefix));
        bytes.into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Invalid> {
        let read = |mut rest: Reader| {
            let mut name = Self {
                id: u128::from_be_bytes(rest.array()?),
                ends_unix_ms: rest.number()?,
                prefixes: vec![],
            };
            while name.prefixes.is_empty() || !rest.is_empty() {
                name.prefixes.push(Key::new(rest.string()?));
            }
            check_prefixes(&name.prefixes).is_ok().then_some(name)
        };
        read(Reader(bytes)).ok_or_else(|| Invalid::new("snapshot", "is not one that Open has given"))
    }

    pub fn spans(&self) -> Vec<Span> {
        self.prefixes.iter().map(|prefix| Span::of_prefix(prefix)).collect()
    }
}

pub fn check_prefixes(prefixes: &[Key]) -> Result<(), Invalid> {
    if prefixes.len() > PREFIXES_MAX {
        return Err(Invalid::new(
            "prefixes",
            format!("there are {}; name at most {PREFIXES_MAX}", prefixes.len()),
        ));
    }
    for prefix in prefixes.iter().filter(|prefix| !prefix.is_empty()) {
        crate::checked_key("prefixes", prefix)?;
    }
    at_most("prefixes", prefixes.iter().map(|prefix| prefix.len()).sum(), PREFIX_BYTES_MAX)
}

pub fn lifetime_of(request: &pb::OpenSnapshotRequest) -> Result<Duration, Invalid> {
    match Duration::from_millis(request.lifetime_ms.into()) {
        Duration::ZERO => Ok(USUAL_LIFETIME),
        lifetime if lifetime <= LIFETIME_MAX => Ok(lifetime),
        _ => Err(Invalid::new("lifetime_ms", "is over an hour; for a longer read, export the cluster")),
    }
}

/// `None` if the caller has given none.
pub fn opening_id_of(request: &pb::OpenSnapshotRequest) -> Result<Option<[u8; 16]>, Invalid> {
    let id = (!request.opening_id.is_empty()).then(|| request.opening_id[..].try_into());
    id.transpose().map_err(|_| Invalid::new("opening_id", "must have 16 bytes, or none"))
}

impl TryFrom<pb::ReadSnapshotRequest> for Read {
    type Error = Invalid;

    fn try_from(
        pb::ReadSnapshotRequest { snapshot, scan, suffix }: pb::ReadSnapshotRequest,
    ) -> Result<Self, Invalid> {
        let name = Name::decode(&snapshot)?;
        let pb::Scan { start, end, limit, reverse } =
            scan.ok_or_else(|| Invalid::new("scan", "is missing"))?;
        let (start, end) = checked_scan(&start, &end, limit.max(1))?;
        at_most("suffix", suffix.len(), KEY_BYTES_MAX)?;
        let span = Span::from(Key::new(start)..Key::new(end));
        Ok(Self { name, span, reverse, suffix: Key::new(suffix), limit: (limit > 0).then_some(limit) })
    }
}

impl Read {
    /// An answer about other keys would say that they are absent.
    pub fn check_span(&self) -> Result<(), Invalid> {
        let Self { name, span, .. } = self;
        if span.is_empty() || name.spans().iter().any(|covered| span.without(covered).next().is_none()) {
            return Ok(());
        }
        Err(Invalid::new(
            "scan",
            format!("leaves the snapshot's prefixes {:?}; open one that covers it", name.prefixes),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_is_cut_short_within_a_field_or_has_no_prefix_is_refused() {
        let name = Name { id: 7, ends_unix_ms: 1 << 40, prefixes: vec![Key::new("acct/")] }.encode();
        assert_eq!(Name::decode(&name).unwrap().spans(), [Span::of_prefix(b"acct/")]);
        assert!((0..name.len()).all(|length| Name::decode(&name[..length]).is_err()));
    }
}
