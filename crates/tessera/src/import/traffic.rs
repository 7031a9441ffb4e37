//! Whether anybody else has used the cluster while its rows were read, by the counts that its nodes report.

use std::collections::BTreeMap;

use tessera_api::pb;
use tessera_node::Traffic;

use crate::cluster::{Cluster, PATIENCE, ask_each};

/// By the name and the start of each node that answers.
#[derive(Default)]
pub struct Requests(BTreeMap<(String, Option<u32>), Count>);

#[derive(Clone, Copy)]
struct Count {
    /// Releases before 0.9 do not count them.
    writes: Option<u64>,
    /// Reads are among them.
    committed: u64,
}

impl Requests {
    pub async fn of(cluster: &Cluster) -> Self {
        let request = pb::ReportRequest { brief: true, probe: false };
        let reports =
            ask_each(cluster.addresses(), PATIENCE, async |admin| admin.report(request).await).await;
        let count = |it: pb::ReportResponse| {
            let (writes, committed) = (it.counters.get(Traffic::WRITES), it.answers.get("committed"));
            (
                (it.name, it.life),
                Count { writes: writes.copied(), committed: committed.copied().unwrap_or(0) },
            )
        };
        Self(reports.into_iter().flatten().map(count).collect())
    }

    /// Of the nodes that are in both.
    pub fn since(self, earlier: &Self) -> Self {
        let change = |(node, now): (_, Count)| {
            let then = earlier.0.get(&node)?;
            let writes = now.writes.zip(then.writes).map(|(now, then)| now.abs_diff(then));
            Some((node, Count { writes, committed: now.committed.abs_diff(then.committed) }))
        };
        Self(self.0.into_iter().filter_map(change).collect())
    }

    pub fn has(&self, name: &str) -> bool {
        self.0.keys().any(|(other, _)| other == name)
    }

    /// A node that was sent a write.
    pub fn written_to(&self) -> Option<&str> {
        self.0.iter().find(|(_, count)| count.writes > Some(0)).map(|((name, _), _)| &**name)
    }

    /// Whether a node that cannot tell writes from reads may have answered more than the command's own reads.
    pub fn may_hide_writes(&self, own_reads: u64) -> bool {
        self.0.values().any(|count| count.writes.is_none())
            && self.0.values().map(|count| count.committed).sum::<u64>() > own_reads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_other_request_counts_as_a_write_only_beside_a_node_that_cannot_tell() {
        for writes in [None, Some(3)] {
            let requests = |committed| {
                Requests(["n1", "n2"].map(|name| ((name.into(), None), Count { writes, committed })).into())
            };
            let change = requests(15).since(&requests(10));
            assert_eq!([10, 9].map(|own| change.may_hide_writes(own)), [false, writes.is_none()]);
        }
    }
}
