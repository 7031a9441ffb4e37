//! An operator's word to one node, behind `tessera node trust` and `tessera range resume`.

use tessera_api::pb::overrule_request::Ruling;
use tessera_api::{Invalid, pb};
use tessera_model::{IncarnationId, NodeId, RangeId};
use tessera_node::Handle;
use tessera_protocol::report::Stuck;
use tessera_protocol::{Overrule, Trust};
use tonic::Status;

use super::{STUCK_MAX, not_running};

/// The node is called `me`.
pub async fn obey(
    node: &Handle,
    me: &str,
    request: pb::OverruleRequest,
) -> Result<pb::OverruleResponse, Status> {
    let ruling = match request.ruling {
        Some(Ruling::TrustDisk(_) | Ruling::TrustReboot(_)) => {
            let reason = "must name a life, or it does not say which folder is meant. Use a `tessera` that has \
                          `node trust --life`, and give the command that the alarm of its `status` names";
            return Err(Invalid::new("ruling", reason).into());
        }
        Some(Ruling::TrustLife(pb::TrustedLife { name, life, rebooted })) if name == me => {
            Overrule::TrustLife(IncarnationId(life), if rebooted { Trust::Unproven } else { Trust::Suspect })
        }
        Some(Ruling::Reinstate(pb::SetAsideDisk { name, label })) if name == me => {
            Overrule::Reinstate(IncarnationId(label))
        }
        Some(Ruling::Resume(range)) => Overrule::Resume(RangeId(range)),
        Some(Ruling::KeepRows(pb::KeptRows { name, range, force })) if name == me => {
            if force {
                Overrule::KeepRowsByForce(RangeId(range))
            } else {
                Overrule::KeepRows(RangeId(range))
            }
        }
        Some(Ruling::MakeWay(pb::Keeper { member, range, force })) => {
            Overrule::MakeWay { range: RangeId(range), keeper: NodeId(member), is_forced: force }
        }
        Some(Ruling::CallOffKeep(pb::Keeper { member, range, .. })) => {
            Overrule::CallOffKeep { range: RangeId(range), keeper: NodeId(member) }
        }
        Some(Ruling::EndOrphans(pb::Orphans { attempts })) => return end_orphans(node, &attempts).await,
        Some(Ruling::TrustLife(_) | Ruling::Reinstate(_) | Ruling::KeepRows(_)) | None => {
            return Err(Invalid::new("ruling", "must name a range, or this node").into());
        }
    };
    let has_changed = node.overrule(ruling).await.map_err(not_running)?;
    Ok(pb::OverruleResponse { unchanged: !has_changed })
}

async fn end_orphans(node: &Handle, attempts: &[String]) -> Result<pb::OverruleResponse, Status> {
    for Stuck { attempt, request, keys, .. } in node.stuck(STUCK_MAX as usize).await {
        if attempts.contains(&format!("{attempt:?}")) {
            tracing::warn!(?attempt, ?request, ?keys, "ending a transaction that another range has lost");
            node.overrule(Overrule::EndOrphan(attempt)).await.map_err(not_running)?;
        }
    }
    Ok(pb::OverruleResponse::default())
}

/// For the audit log.
pub fn describe(request: &pb::OverruleRequest) -> String {
    match &request.ruling {
        Some(Ruling::TrustDisk(_) | Ruling::TrustReboot(_)) => "node trust".into(),
        Some(Ruling::TrustLife(it)) if it.rebooted => format!("node trust --rebooted --life {}", it.life),
        Some(Ruling::TrustLife(it)) => format!("node trust {} --life {}", it.name, it.life),
        Some(Ruling::Reinstate(it)) => format!("node trust {} --set-aside {}", it.name, it.label),
        Some(Ruling::Resume(range)) => format!("range resume {range}"),
        Some(Ruling::KeepRows(it)) => {
            format!("range resume {} --keep {}{}", it.range, it.name, if it.force { " --force" } else { "" })
        }
        Some(Ruling::MakeWay(it)) => {
            format!("range resume {}, making way for member {}", it.range, it.member)
        }
        Some(Ruling::CallOffKeep(it)) => {
            format!("range resume {}, not keeping member {}", it.range, it.member)
        }
        Some(Ruling::EndOrphans(it)) => format!("range resume, ending {} orphans", it.attempts.len()),
        None => "an unknown ruling".into(),
    }
}
