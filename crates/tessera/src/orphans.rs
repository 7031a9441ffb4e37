//! Ending the attempts that wait for a part which a resumed range has lost.
//!
//! A replica that got the part in time has applied the attempt, and the others learn the ruling from it. So an orphan is
//! ended only while every voter of its ranges answers, and each that has it says that it is one.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use tessera_api::pb::overrule_request::Ruling;
use tessera_api::{name_of, pb};
use tessera_model::{NodeId, RangeId};

use crate::alarms::overrule;
use crate::cluster::Cluster;
use crate::output::{escape, note, some_of};

/// A replica asks about an attempt that is late every four seconds, and a resumed range needs a few to forget one.
const PATIENCE: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(500);
/// Younger attempts are those of clients who are at work.
const AGE_MIN_MS: u64 = 1000;

#[derive(Default)]
pub struct Orphans {
    pub ended: BTreeMap<String, Orphan>,
    /// Some voter does not answer, or does not agree yet.
    pub left: BTreeMap<String, Orphan>,
}

#[derive(Default, Serialize)]
pub struct Orphan {
    home_key: Option<String>,
    uuid: Option<String>,
    keys: BTreeSet<String>,
    silent: BTreeSet<String>,
    #[serde(skip)]
    holders: BTreeSet<NodeId>,
    #[serde(skip)]
    is_disputed: bool,
}

impl Orphans {
    /// Goes on until no attempt is stuck, or none has been ended for a while.
    pub async fn end_all(cluster: &Cluster) -> Result<Self> {
        let (mut orphans, mut progress_at) = (Self::default(), Instant::now());
        loop {
            let mut stuck = cluster
                .survey(|_| true, async |admin| admin.stuck(pb::StuckRequest { limit: 1000 }).await)
                .await;
            stuck.values_mut().for_each(|one| one.attempts.retain(|seen| seen.age_ms >= AGE_MIN_MS));
            let (due, left): (BTreeMap<_, _>, _) = gather(cluster, &stuck)
                .into_iter()
                .partition(|(_, orphan)| orphan.silent.is_empty() && !orphan.is_disputed);
            orphans.left = left;
            orphans.left.retain(|attempt, _| !orphans.ended.contains_key(attempt));
            for node in BTreeSet::from_iter(due.values().flat_map(|orphan| &orphan.holders)) {
                let theirs = due.iter().filter(|(_, orphan)| orphan.holders.contains(node));
                let attempts = theirs.map(|(attempt, _)| attempt.clone()).collect();
                overrule(cluster, &[*node], Ruling::EndOrphans(pb::Orphans { attempts })).await?;
            }
            for (attempt, orphan) in due {
                if orphans.ended.insert(attempt.clone(), orphan).is_none() {
                    note(format_args!("ending attempt {attempt}"));
                    progress_at = Instant::now();
                }
            }
            if stuck.values().all(|one| one.attempts.is_empty()) || progress_at.elapsed() > PATIENCE {
                return Ok(orphans);
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}

/// The attempts that any replica calls orphans, with all that the nodes say of them.
fn gather(cluster: &Cluster, stuck: &BTreeMap<NodeId, pb::StuckResponse>) -> BTreeMap<String, Orphan> {
    let all = || stuck.iter().flat_map(|(&node, one)| one.attempts.iter().map(move |seen| (node, seen)));
    let mut orphans: BTreeMap<_, _> = all()
        .filter(|(_, seen)| seen.orphan)
        .map(|(_, seen)| (seen.attempt.clone(), Orphan::default()))
        .collect();
    for (node, seen) in all() {
        let Some(orphan) = orphans.get_mut(&seen.attempt) else { continue };
        if let Ok(uuid) = uuid::Uuid::from_slice(&seen.uuid) {
            (orphan.home_key, orphan.uuid) = (Some(escape(&seen.home_key)), Some(uuid.to_string()));
        }
        orphan.keys.extend(seen.keys.iter().map(|key| escape(key)));
        if seen.orphan {
            let holders =
                cluster.map.range(RangeId(seen.range)).into_iter().flat_map(|range| range.holders());
            let unheard = holders.filter(|node| cluster.map.is_present(*node) && !stuck.contains_key(node));
            orphan.silent.extend(unheard.map(|node| name_of(&cluster.map, node)).chain(seen.silent.clone()));
            orphan.holders.insert(node);
        }
    }
    // The ranges of a wide attempt that only wait for its hub call it no orphan, and need not.
    let claims = BTreeSet::from_iter(
        all().filter(|(_, seen)| seen.orphan).map(|(_, seen)| (&seen.attempt, seen.range)),
    );
    for (_, seen) in all().filter(|(_, seen)| !seen.orphan && claims.contains(&(&seen.attempt, seen.range))) {
        orphans.entry(seen.attempt.clone()).and_modify(|orphan| orphan.is_disputed = true);
    }
    orphans
}

impl fmt::Display for Orphan {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "on {}", Vec::from_iter(self.keys.iter().cloned()).join(", "))?;
        if let Some((home_key, uuid)) = self.home_key.as_ref().zip(self.uuid.as_ref()) {
            write!(f, " (request {home_key} {uuid})")?;
        }
        if !self.silent.is_empty() {
            write!(f, "; no answer from {}", some_of(&self.silent))?;
        }
        Ok(())
    }
}

impl fmt::Display for Orphans {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let lists = [
            (
                &self.ended,
                "These were lost with it, and have been ended with no effect on their other ranges:",
            ),
            (
                &self.left,
                "These still hold their keys. Bring back or disown the nodes named, and run this again:",
            ),
        ];
        for (orphans, heading) in lists.into_iter().filter(|(orphans, _)| !orphans.is_empty()) {
            write!(f, "\n{heading}")?;
            orphans.iter().try_for_each(|(attempt, orphan)| write!(f, "\n  attempt {attempt}, {orphan}"))?;
        }
        Ok(())
    }
}
