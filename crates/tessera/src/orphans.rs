//! Ending the attempts that wait for a part which a resumed range has lost.
//!
//! A replica that got the part in time has applied the attempt, and the others learn the ruling from it. So an orphan is
//! ended only once a quorum has called it one for long enough to have asked, while every voter of its ranges answered.
//! Fewer may just be late: the others have then applied the attempt, and no longer list it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use tessera_api::pb::overrule_request::Ruling;
use tessera_api::{name_of, pb};
use tessera_map::Map;
use tessera_model::{NodeId, RangeId};

use crate::alarms::overrule;
use crate::cluster::Cluster;
use crate::output::{escape, note, some_of};

/// A replica asks about an attempt that is late every four seconds.
const ASKING: Duration = Duration::from_secs(5);
/// A resumed range needs a few seconds to forget an attempt, and the others then have to ask twice.
const PATIENCE: Duration = Duration::from_secs(25);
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
    more_requests: MoreRequests,
    keys: BTreeSet<String>,
    silent: BTreeSet<String>,
    #[serde(skip)]
    holders: BTreeSet<NodeId>,
    #[serde(skip)]
    is_disputed: bool,
}

/// The requests that share an attempt with its first.
#[derive(Default, Serialize)]
pub struct MoreRequests(Vec<Id>);

#[derive(Serialize)]
struct Id {
    home_key: String,
    uuid: String,
}

impl MoreRequests {
    pub fn of(seen: &pb::StuckAttempt) -> Self {
        let shown = |id: &pb::stuck_attempt::Id| {
            Some(Id {
                home_key: escape(&id.home_key),
                uuid: uuid::Uuid::from_slice(&id.uuid).ok()?.to_string(),
            })
        };
        Self(seen.more_requests.iter().filter_map(shown).collect())
    }
}

impl fmt::Display for MoreRequests {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|Id { home_key, uuid }| write!(f, ", {home_key} {uuid}"))
    }
}

/// Since when each attempt has been an orphan by all accounts.
#[derive(Default)]
struct Watch(BTreeMap<String, Instant>);

impl Watch {
    /// Returns those that may be ended now, and the rest.
    fn sort(&mut self, orphans: BTreeMap<String, Orphan>, now: Instant) -> [BTreeMap<String, Orphan>; 2] {
        let agreed = orphans.iter().filter(|(_, orphan)| orphan.silent.is_empty() && !orphan.is_disputed);
        let since = |attempt| self.0.get(attempt).copied().unwrap_or(now);
        self.0 = agreed.map(|(attempt, _)| (attempt.clone(), since(attempt))).collect();
        let is_due = |attempt: &String| self.0.get(attempt).is_some_and(|&since| now - since >= ASKING);
        let (due, left) = orphans.into_iter().partition(|(attempt, _)| is_due(attempt));
        [due, left]
    }
}

impl Orphans {
    /// Goes on until no attempt is stuck, or none has been ended for a while.
    pub async fn end_all(cluster: &Cluster) -> Result<Self> {
        let (mut orphans, mut watch, mut progress_at) = (Self::default(), Watch::default(), Instant::now());
        loop {
            let mut stuck = cluster
                .survey(|_| true, async |admin| admin.stuck(pb::StuckRequest { limit: 1000 }).await)
                .await;
            stuck.values_mut().for_each(|one| one.attempts.retain(|seen| seen.age_ms >= AGE_MIN_MS));
            let [due, left] = watch.sort(gather(&cluster.map, &stuck), Instant::now());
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
fn gather(map: &Map, stuck: &BTreeMap<NodeId, pb::StuckResponse>) -> BTreeMap<String, Orphan> {
    let all = || stuck.iter().flat_map(|(&node, one)| one.attempts.iter().map(move |seen| (node, seen)));
    let mut orphans: BTreeMap<_, _> = all()
        .filter(|(_, seen)| seen.orphan)
        .map(|(_, seen)| (seen.attempt.clone(), Orphan::default()))
        .collect();
    for (node, seen) in all() {
        let Some(orphan) = orphans.get_mut(&seen.attempt) else { continue };
        if let Ok(uuid) = uuid::Uuid::from_slice(&seen.uuid) {
            (orphan.home_key, orphan.uuid) = (Some(escape(&seen.home_key)), Some(uuid.to_string()));
            orphan.more_requests = MoreRequests::of(seen);
        }
        orphan.keys.extend(seen.keys.iter().map(|key| escape(key)));
        if seen.orphan {
            let holders = map.range(RangeId(seen.range)).into_iter().flat_map(|range| range.holders());
            let unheard = holders.filter(|node| map.is_present(*node) && !stuck.contains_key(node));
            orphan.silent.extend(unheard.map(|node| name_of(map, node)).chain(seen.silent.clone()));
            orphan.holders.insert(node);
        }
    }
    // The ranges of a wide attempt that only wait for its hub call it no orphan, and need not.
    let mut claims = BTreeMap::<_, BTreeSet<_>>::new();
    for (node, seen) in all().filter(|(_, seen)| seen.orphan) {
        claims.entry((&seen.attempt, seen.range)).or_default().insert(node);
    }
    for (_, seen) in all() {
        let Some(claimants) = claims.get(&(&seen.attempt, seen.range)) else { continue };
        let mut generations =
            map.range(RangeId(seen.range)).into_iter().flat_map(|range| range.generations());
        if !seen.orphan || !generations.any(|open| open.quorum(|node| claimants.contains(&node))) {
            orphans.entry(seen.attempt.clone()).and_modify(|orphan| orphan.is_disputed = true);
        }
    }
    orphans
}

impl fmt::Display for Orphan {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "on {}", Vec::from_iter(self.keys.iter().cloned()).join(", "))?;
        if let Some((home_key, uuid)) = self.home_key.as_ref().zip(self.uuid.as_ref()) {
            write!(f, " (request {home_key} {uuid}{})", self.more_requests)?;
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

#[cfg(test)]
mod tests {
    use tessera_map::placement::founding_layout;
    use tessera_map::{Candidate, Profile, Settings};
    use tessera_model::ClusterId;

    use super::*;

    /// Of a range on n1 to n3, which all answer. Each survey has its second, and who calls the attempt an orphan.
    fn is_ended_after(surveys: &[(u64, &[u32])]) -> bool {
        let candidate = |token| {
            let profile = Profile {
                name: format!("n{token}"),
                zone: format!("z{token}"),
                peer_address: "".into(),
                client_address: "".into(),
                http_address: "".into(),
            };
            Candidate { profile, token }
        };
        let founders: Vec<_> = (1..=3).map(candidate).collect();
        let layout = founding_layout(&founders, &[], 3);
        let map = Map::found(ClusterId(1), Settings::default(), founders, layout);
        let claim = pb::StuckAttempt { attempt: "a".into(), range: 1, orphan: true, ..Default::default() };
        let (mut watch, start) = (Watch::default(), Instant::now());
        surveys.iter().any(|&(second, claimants)| {
            let attempts = |node| Vec::from_iter(claimants.contains(&node).then(|| claim.clone()));
            let stuck = (1..=3).map(|node| (NodeId(node), pb::StuckResponse { attempts: attempts(node) }));
            let [due, _] = watch.sort(gather(&map, &stuck.collect()), start + Duration::from_secs(second));
            !due.is_empty()
        })
    }

    #[test]
    fn an_attempt_that_one_late_replica_calls_an_orphan_is_not_ended() {
        assert!(!is_ended_after(&[(0, &[3]), (60, &[3])]));
        assert!(is_ended_after(&[(0, &[2, 3]), (60, &[2, 3])]));
    }

    #[test]
    fn an_orphan_is_not_ended_before_its_replicas_have_asked_for_its_ruling() {
        let all: &[u32] = &[1, 2, 3];
        assert!(!is_ended_after(&[(0, all), (4, all)]));
        assert!(!is_ended_after(&[(0, all), (3, &[]), (6, all)]));
        assert!(is_ended_after(&[(0, all), (4, all), (5, all)]));
    }
}
