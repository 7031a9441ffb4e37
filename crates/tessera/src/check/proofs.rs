//! Has each node add up the rows of its replicas, which finds wrong ones even where all replicas agree.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tessera_api::name_of;
use tessera_api::pb::{self, Finding};
use tessera_map::{Map, Range};
use tessera_model::{Key, NodeId, RangeId};
use tokio::time::timeout;
use tonic::{Code, Status};

use super::walk::Checked;
use crate::cluster::{CALLS_AT_ONCE, admin};
use crate::output::escape;

/// A step reads at least one stretch, of up to 64 MiB, at the pace of the disk's budget.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default, serde::Serialize)]
pub struct Proofs {
    pub broken: Vec<Broken>,
    /// Stretches that have no seal yet, or have lost rows.
    unsealed: u64,
    /// By node, why it has not proved all its replicas.
    unproved: BTreeMap<String, String>,
    /// Some node failed, which one that has no seals yet does not.
    #[serde(skip)]
    pub is_cut_short: bool,
}

/// A stretch of keys whose rows do not add up to their seal.
#[derive(serde::Serialize)]
pub struct Broken {
    range: RangeId,
    node: String,
    /// These are home keys if they are outcomes.
    start: String,
    end: String,
    outcomes: bool,
}

impl fmt::Display for Broken {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { range, node, start, end, outcomes } = self;
        let rows = if *outcomes { "outcomes" } else { "rows" };
        write!(
            f,
            "range {range} on {node} has {rows} that do not add up to their seal, between \"{start}\" and \"{end}\""
        )
    }
}

impl Proofs {
    pub fn lines(&self) -> Vec<String> {
        let unproved =
            self.unproved.iter().map(|(node, cause)| format!("the seals of {node} are not proved: {cause}"));
        let unsealed = (self.unsealed > 0)
            .then(|| format!("stretches of keys that have no seal yet: {}", self.unsealed));
        self.broken.iter().map(Broken::to_string).chain(unproved).chain(unsealed).collect()
    }
}

/// It leaves out the replicas that did not answer the comparison.
pub async fn prove(map: &Map, checked: &[Checked], repair: bool) -> Proofs {
    let mut held = BTreeMap::<NodeId, Vec<&Range>>::new();
    for Checked { range, replicas, .. } in checked {
        let answering = replicas.iter().filter(|(_, it)| it.finding != Finding::Unchecked);
        answering.for_each(|(&node, _)| held.entry(node).or_default().push(range));
    }
    let by_node = stream::iter(held).map(async |(node, ranges)| {
        let mut proofs = Proofs::default();
        if let Err(status) = prove_on(map, node, &ranges, repair, &mut proofs).await {
            proofs.is_cut_short = status.code() != Code::Unimplemented;
            let cause = if proofs.is_cut_short { status.message() } else { "its release has none" };
            proofs.unproved.insert(name_of(map, node), cause.into());
        }
        proofs
    });
    let join = async |mut all: Proofs, other: Proofs| {
        all.broken.extend(other.broken);
        all.unproved.extend(other.unproved);
        Proofs {
            unsealed: all.unsealed + other.unsealed,
            is_cut_short: all.is_cut_short | other.is_cut_short,
            ..all
        }
    };
    by_node.buffered(CALLS_AT_ONCE).fold(Proofs::default(), join).await
}

async fn prove_on(
    map: &Map,
    node: NodeId,
    ranges: &[&Range],
    repair: bool,
    proofs: &mut Proofs,
) -> Result<(), Status> {
    // It may have been removed since it was compared.
    let Some(member) = map.member(node) else { return Ok(()) };
    let mut admin =
        admin(&member.profile.client_address).map_err(|error| Status::unavailable(error.to_string()))?;
    for (range, mut span) in
        ranges.iter().flat_map(|it| [(it.id, it.span.clone()), (it.id, it.span.listing())])
    {
        while !span.is_empty() {
            let [start, end] = [&span.start, &span.end].map(|key| Bytes::copy_from_slice(key));
            let request = pb::ProveRequest { start, end };
            let step = async {
                if repair { admin.prove_and_repair(request).await } else { admin.prove(request).await }
            };
            let step = timeout(PATIENCE, step).await;
            let step = step.map_err(|_| Status::deadline_exceeded("it did not answer"))??.into_inner();
            for stretch in step.broken {
                let [start, end] = [stretch.start, stretch.end].map(|key| escape(&Key::new(key).home()));
                proofs.broken.push(Broken {
                    range,
                    node: name_of(map, node),
                    start,
                    end,
                    outcomes: span.is_listing(),
                });
            }
            proofs.unsealed += step.unsealed;
            span.start = Key::new(step.end);
        }
    }
    Ok(())
}
