//! Whether the members have a map on their disks, so that no power cut makes them forget whom it shuts out.

use std::time::{Duration, Instant};

use tessera_api::pb;

use crate::cluster::Cluster;

const GRACE: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(50);

/// The names of the members that have not synced the command's map.
pub async fn unconfirmed(cluster: &Cluster) -> Vec<String> {
    let (request, hash) = (pb::ConfirmRequest { epoch: cluster.map.epoch().0 }, cluster.map.hash());
    let (mut behind, began) = (Vec::from_iter(cluster.present()), Instant::now());
    loop {
        let is_behind = |node| behind.iter().any(|member| member.id == node);
        let answers = cluster.survey(is_behind, async |admin| admin.confirm(request).await).await;
        behind.retain(|member| {
            answers.get(&member.id).is_none_or(|it| (it.member, it.map_hash) != (member.id.0, Some(hash)))
        });
        if behind.is_empty() || began.elapsed() >= GRACE {
            return behind.iter().map(|member| member.profile.name.clone()).collect();
        }
        tokio::time::sleep(PAUSE).await;
    }
}
