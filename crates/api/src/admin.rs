//! What both ends of the admin service must read alike: maps, profiles and refusals.

use std::time::Duration;

use bytes::Bytes;
use tessera_map::{Map, Profile, Range, Refusal, SettingsChange};
use tessera_model::{Epoch, NodeId, Span};
use tonic::{Code, Status};

use crate::{Invalid, pb};

pub fn encode_map(map: &Map) -> Bytes {
    postcard::to_stdvec(map).expect("a map can be encoded").into()
}

pub fn decode_map(bytes: &[u8]) -> Result<Map, Invalid> {
    postcard::from_bytes(bytes).map_err(|error| {
        Invalid::new("map", format!("cannot be read ({error}); use a command of the nodes' version"))
    })
}

/// The map with which a cluster is to be founded.
pub fn decode_first_map(bytes: &[u8]) -> Result<Map, Invalid> {
    let unsound = || Invalid::new("map", "must be of epoch 1, and give every key to founders");
    let map = decode_map(bytes)?;
    if !map.version().is_served() {
        return Err(Invalid::new("map", "is of a cluster version that this release no longer serves"));
    }
    Some(map).filter(is_founding).ok_or_else(unsound)
}

/// The protocol takes it for granted that a map's ranges cover every key once.
fn is_founding(map: &Map) -> bool {
    let mut covered = Span::data().start;
    let sound = map.ranges().all(|range| {
        let follows = std::mem::replace(&mut covered, range.span.end.clone()) == range.span.start;
        let sets = range.current.iter().flat_map(|generation| &generation.sets);
        let held = range.current.len() == 1
            && sets.map(|set| !set.is_empty() && set.iter().all(|&node| map.is_present(node))).eq([true]);
        follows && held && range.step().is_none()
    });
    sound && map.epoch() == Epoch(1) && map.ranges().last().is_some_and(|last| last.span == Span::system())
}

/// Whether the range has a change that is not yet retired, or a replica that has lost its disk.
pub fn is_moving(map: &Map, range: &Range) -> bool {
    range.step().is_some() || !range.replicas().iter().all(|&node| map.is_present(node))
}

/// A node that the map has forgotten goes by its number.
pub fn name_of(map: &Map, node: NodeId) -> String {
    map.member(node).map_or_else(|| format!("node {node}"), |member| member.profile.name.clone())
}

pub fn status_of_refusal(refusal: &Refusal) -> Status {
    let code = match refusal {
        Refusal::UnknownRange(_) | Refusal::UnknownNode(_) => Code::NotFound,
        Refusal::BadSettings => Code::InvalidArgument,
        Refusal::Outdated => Code::Aborted,
        Refusal::Unknown => Code::Unavailable,
        _ => Code::FailedPrecondition,
    };
    Status::new(code, refusal.to_string())
}

impl From<pb::SettingsChange> for SettingsChange {
    fn from(change: pb::SettingsChange) -> Self {
        Self {
            replicas: change.replicas.map(|replicas| replicas as usize),
            copy_bytes_per_second: change.copy_bytes_per_second,
            moves_per_node: change.moves_per_node.map(|moves| moves as usize),
            strict_restarts: change.strict_restarts,
            repair: change.repair,
            split: change.split,
            merge: change.merge,
            balance: change.balance,
            repair_after: change.repair_after_ms.map(Duration::from_millis),
            merge_after: change.merge_after_ms.map(Duration::from_millis),
            range_bytes_max: change.range_bytes_max,
            range_load_max: change.range_load_max,
            ranges_per_node_min: change.ranges_per_node_min.map(|ranges| ranges as usize),
        }
    }
}

impl From<&Profile> for pb::Profile {
    fn from(profile: &Profile) -> Self {
        Self {
            name: profile.name.clone(),
            zone: profile.zone.clone(),
            peer_address: profile.peer_address.to_string(),
            client_address: profile.client_address.to_string(),
            http_address: profile.http_address.to_string(),
        }
    }
}

impl From<pb::Profile> for Profile {
    fn from(profile: pb::Profile) -> Self {
        Self {
            name: profile.name,
            zone: profile.zone,
            peer_address: profile.peer_address.into(),
            client_address: profile.client_address.into(),
            http_address: profile.http_address.into(),
        }
    }
}
