//! Operators name nodes, and the protocol numbers them.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::num::NonZeroU64;

use tessera_api::{Invalid, checked_key, pb};
use tessera_map::{Change, Map, Quota, Reason};
use tessera_model::{Epoch, NodeId, RangeId};
use tessera_node::ArchiveAccess;
use tonic::Status;

use super::{archive, recovery};

/// The admin has a name only under TLS.
pub fn resolve(
    map: &Map,
    request: pb::ChangeRequest,
    admin: Option<&str>,
    archives: &ArchiveAccess,
) -> Result<Change, Status> {
    use pb::change_request::Change as Asked;
    Ok(match request.change.ok_or_else(|| Invalid::new("change", "is missing; set one"))? {
        Asked::Move(pb::MoveRange { range, from, to, for_merge }) => {
            let range = RangeId(range);
            Change::Move {
                range,
                from: Some(replica(map, range, &from).map_or_else(|| node(map, &from), Ok)?),
                to: Some(node(map, &to)?),
                reason: if for_merge { Reason::Merge } else { Reason::Operator },
            }
        }
        Asked::Cancel(pb::CancelMove { range, since }) => Change::Cancel(RangeId(range), Epoch(since)),
        Asked::Split(key) => Change::Split(checked_key("split", &key)?),
        Asked::Merge(pb::MergeRanges { left, right }) => Change::Merge(RangeId(left), RangeId(right)),
        Asked::Drain(name) => Change::Drain(node(map, &name)?),
        Asked::Activate(name) => Change::Activate(node(map, &name)?),
        Asked::Remove(name) if !map.can_remove(&name) => return Err(unknown(&name)),
        Asked::Remove(name) => {
            let member = map.member_named(&name).map(|member| member.id);
            Change::Revoke {
                name,
                member,
                removal_secret: admin.map(|_| RandomState::new().hash_one(map.epoch().0)),
            }
        }
        Asked::Revoke(name) => revocation(map, name, admin, true)?,
        Asked::Unrevoke(name) => revocation(map, name, admin, false)?,
        Asked::Quota(asked) => quota(map, asked, admin.is_some())?,
        Asked::Condemn(node) => Change::Condemn(NodeId(node)),
        Asked::Finalize(it) => Change::Finalize { version: it.version, last_node: NodeId(it.last_node) },
        Asked::Disown(node) => Change::Disown(NodeId(node)),
        Asked::StartBackup(to) => Change::Archive(Some(archive::destination(archives, &to)?)),
        Asked::StopBackup(_) => Change::Archive(None),
        Asked::Recover(stage) => Change::Recover(recovery::decode("recover", &stage)?),
        Asked::Configure(change) => Change::Configure(change.into()),
        Asked::VerifyAllWrites(is_on) => Change::VerifyAllWrites(is_on),
    })
}

fn revocation(map: &Map, name: String, admin: Option<&str>, is_revoked: bool) -> Result<Change, Status> {
    let by =
        admin.ok_or_else(|| Status::failed_precondition("a cluster without TLS asks for no certificates"))?;
    if name.is_empty() || name.contains(char::is_control) {
        Err(Invalid::new("name", "must be the name (CN) in a certificate").into())
    } else if !is_revoked && !map.revoked().contains(&name) {
        Err(Status::not_found(format!("{name} is not revoked; `tessera cert revoked` lists those that are")))
    } else {
        Ok(Change::RevokeClient { name, by: by.into(), is_revoked })
    }
}

/// A quota that no caller could have would be set with success, and limit nobody.
fn quota(
    map: &Map,
    pb::Quota { caller, requests, rows }: pb::Quota,
    has_tls: bool,
) -> Result<Change, Status> {
    let quota = Quota { requests: NonZeroU64::new(requests), rows: NonZeroU64::new(rows) };
    let address = caller.parse().ok().map(|address: IpAddr| address.to_canonical().to_string());
    if !map.version().has_quotas() {
        Err(Status::failed_precondition("quotas need cluster version 10; run `tessera upgrade finalize`"))
    } else if quota == Quota::default() {
        let lack =
            || Status::not_found(format!("{caller} has no quota; `tessera quota show` lists those that do"));
        map.quota_of(&caller).ok_or_else(lack).map(|_| Change::Quota(caller, quota))
    } else if has_tls && (caller.is_empty() || caller.contains(char::is_control)) {
        Err(Invalid::new("caller", "must be the name (CN) in a certificate").into())
    } else if !has_tls && address.as_ref() != Some(&caller) {
        Err(Invalid::new("caller", "must be an IP address, since callers have no names without TLS").into())
    } else {
        Ok(Change::Quota(caller, quota))
    }
}

/// For the audit log, in the words of the command that asks for it.
pub fn describe(request: &pb::ChangeRequest) -> String {
    use pb::change_request::Change as Asked;
    match &request.change {
        Some(Asked::Move(it)) => format!("range move {} --from {} --to {}", it.range, it.from, it.to),
        Some(Asked::Cancel(it)) => format!("range cancel {}, of the move since epoch {}", it.range, it.since),
        Some(Asked::Split(key)) => format!("range split {}", key.escape_ascii()),
        Some(Asked::Merge(it)) => format!("range merge {}, with range {}", it.left, it.right),
        Some(Asked::Drain(name)) => format!("node drain {name}"),
        Some(Asked::Activate(name)) => format!("node drain {name} --cancel"),
        Some(Asked::Remove(name)) => format!("node remove {name}"),
        Some(Asked::Revoke(name)) => format!("cert revoke {name}"),
        Some(Asked::Unrevoke(name)) => format!("cert revoke {name} --undo"),
        Some(Asked::Quota(pb::Quota { caller, requests: 0, rows: 0 })) => format!("quota remove {caller}"),
        Some(Asked::Quota(it)) => {
            format!("quota set {} --requests {} --rows {}", it.caller, it.requests, it.rows)
        }
        Some(Asked::Condemn(node)) => format!("check or node disown, which replaces member {node}"),
        Some(Asked::Disown(node)) => format!("node disown --force, which replaces member {node}"),
        Some(Asked::Finalize(it)) => format!("upgrade finalize, to version {}", it.version),
        Some(Asked::VerifyAllWrites(is_on)) => format!("settings --verify-all-writes {is_on}"),
        Some(Asked::StartBackup(to)) => archive::describe(to),
        Some(Asked::StopBackup(_)) => "backup stop".into(),
        Some(Asked::Recover(stage)) => recovery::describe(stage),
        Some(other) => format!("{other:?}"),
        None => "nothing".into(),
    }
}

fn node(map: &Map, name: &str) -> Result<NodeId, Status> {
    map.member_named(name).map(|member| member.id).ok_or_else(|| unknown(name))
}

fn unknown(name: &str) -> Status {
    Status::not_found(format!("there is no node {name}; `tessera status` lists the nodes"))
}

/// Finds a replica that lost its disk too, whose name a newer member has taken.
fn replica(map: &Map, range: RangeId, name: &str) -> Option<NodeId> {
    let has_name = |&node: &NodeId| map.member(node).is_some_and(|member| member.profile.name == name);
    map.range(range)?.replicas().iter().copied().find(has_name)
}
