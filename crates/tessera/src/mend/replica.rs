//! The calls to one replica of a range that is being mended or kept.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures_util::future::join_all;
use tessera_api::pb;
use tessera_map::{Member, Range};
use tessera_model::{Key, RangeId, Span};
use tonic::{Code, Status};

use crate::cluster::{Cluster, PATIENCE, ask};
use crate::exit::Exit;
use crate::output::note;

/// A node adds up each stretch that it is asked about, at the pace of its disk's budget.
const FIT_PATIENCE: Duration = Duration::from_secs(300);
/// Of one span of one replica. A stretch has a quarter of this at most.
const READ_BYTES_MAX: usize = 256 << 20;

/// By their listed keys.
pub type Rows = BTreeMap<Bytes, pb::StoredRow>;

pub struct Replica {
    pub id: pb::ReplicaId,
    address: String,
    pub flaws: pb::FlawsResponse,
}

impl Replica {
    pub async fn of(cluster: &Cluster, member: &Member, range: RangeId) -> Result<Self, Status> {
        let id = pb::ReplicaId { name: member.profile.name.to_string(), range: range.0 };
        let address = cluster.address_of(member);
        let request = pb::FlawsRequest { replica: Some(id.clone()) };
        let flaws = ask(&address, PATIENCE, async |admin| admin.flaws(request).await).await?;
        Ok(Self { id, address, flaws })
    }

    pub async fn all_that_answer(cluster: &Cluster, range: &Range) -> Result<Vec<Self>> {
        let holders = Vec::from_iter(cluster.present().filter(|it| range.holders().contains(&it.id)));
        let answers = join_all(holders.iter().map(|member| Self::of(cluster, member, range.id))).await;
        let mut replicas = Vec::new();
        for (member, answer) in holders.iter().zip(answers) {
            match answer {
                Ok(replica) => replicas.push(replica),
                Err(status) if status.code() == Code::PermissionDenied => {
                    return Err(Exit::Denied.because(status.message()));
                }
                Err(status) => {
                    note(format_args!("{} is left out: {}", member.profile.name, status.message()))
                }
            }
        }
        match replicas.is_empty() {
            true => Err(Exit::Unreachable.because(format!("no replica of range {} answers", range.id))),
            false => Ok(replicas),
        }
    }

    pub fn is_flawed(&self) -> bool {
        self.flawed_spans().next().is_some()
    }

    pub fn flawed_spans(&self) -> impl Iterator<Item = &pb::KeySpan> {
        self.flaws.broken.iter().chain(&self.flaws.holes)
    }

    pub async fn refreshed(&self) -> Result<Self, Status> {
        let request = pb::FlawsRequest { replica: Some(self.id.clone()) };
        let flaws = ask(&self.address, PATIENCE, async |admin| admin.flaws(request).await).await?;
        Ok(Self { id: self.id.clone(), address: self.address.clone(), flaws })
    }

    /// All that its store has of the span, outside its gaps.
    pub async fn rows(&self, span: &pb::KeySpan) -> Result<Rows, Status> {
        let without = |rest: Vec<Span>, gap| rest.iter().flat_map(|it| it.without(&keys_of(gap))).collect();
        let (mut rows, mut bytes) = (Rows::new(), 0);
        for Span { start, end } in self.flaws.gaps.iter().fold(vec![keys_of(span)], without) {
            let span = pb::KeySpan { start: start.to_vec().into(), end: end.to_vec().into() };
            let mut request =
                pb::ReadStoredRequest { replica: Some(self.id.clone()), span: Some(span), cursor: None };
            loop {
                let read =
                    ask(&self.address, PATIENCE, async |admin| admin.read_stored(request.clone()).await);
                let page = read.await?;
                bytes += page.rows.iter().map(weight).sum::<usize>();
                if bytes > READ_BYTES_MAX {
                    return Err(Status::out_of_range("it has too many rows there to compare"));
                }
                rows.extend(page.rows.into_iter().map(|row| (row.key.clone(), row)));
                let Some(cursor) = page.cursor else { break };
                request.cursor = Some(cursor);
            }
        }
        Ok(rows)
    }

    pub async fn offer(&self, request: pb::MendRequest) -> Result<pb::MendResponse, Status> {
        let request = pb::MendRequest { replica: Some(self.id.clone()), ..request };
        ask(&self.address, FIT_PATIENCE, async |admin| admin.mend(request).await).await
    }
}

pub fn weight(row: &pb::StoredRow) -> usize {
    row.key.len() + row.version.len() + row.value.as_ref().map_or(0, Bytes::len)
}

fn keys_of(span: &pb::KeySpan) -> Span {
    Span { start: Key::new(&span.start), end: Key::new(&span.end) }
}
