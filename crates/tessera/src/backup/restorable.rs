//! Waits until the archive can restore a cut that has all that was answered so far.
//!
//! The ranges' majorities give a time. Each holder reports from when to when its ranges can be restored. A base may end
//! after that time, and any later cut will do as well, so the result is the earliest that all keys have.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use tessera_api::pb;
use tessera_console::{ArchiveHealth, is_heard};
use tessera_map::{Map, Range};
use tessera_model::{Epoch, NodeId, RangeId, Timestamp};
use tonic::Code;

use super::health::failures;
use super::last_copy::may_have_last_copy;
use crate::cluster::{Cluster, PATIENCE, ask};
use crate::exit::Exit;
use crate::output::{note, some_of};

/// Longer than a node waits for the ranges.
const NOW_PATIENCE: Duration = Duration::from_secs(15);
const ASKED_EVERY: Duration = Duration::from_millis(100);
const SHOWN_EVERY: Duration = Duration::from_secs(5);

/// What a node says of a range, and whether it can write to the archive.
type Word<'a> = (NodeId, &'a pb::ArchivedSpan, bool);

pub async fn wait_until_restorable(cluster: &mut Cluster, new_base: bool) -> Result<Timestamp> {
    let none = || Exit::Refused.because("the cluster has no archive; set one with `tessera backup start`");
    let since = cluster.map.archive().ok_or_else(none)?.since;
    let now = ask_now(cluster, since).await?;
    let base_from = if new_base { now } else { 0 };
    let (mut writers, mut unlogged, mut shown_at) = (HashMap::new(), HashSet::new(), Instant::now());
    loop {
        let (began, reports) = (Instant::now(), cluster.reports(|_| true).await);
        let (mut at, mut until, mut unbased) = (now, (u64::MAX, RangeId(0)), vec![]);
        for range in cluster.map.ranges().filter(|range| !range.is_system()) {
            let word_of = |node| {
                let archive =
                    reports.get(&node)?.archive.as_ref().filter(|archive| archive.since == since.0)?;
                let has_its_keys = |span: &&pb::ArchivedSpan| {
                    *span.start == *range.span.start && *span.end == *range.span.end
                };
                Some((node, archive.spans.iter().find(has_its_keys)?, archive.failure.is_empty()))
            };
            let words: Vec<_> = range.holders().into_iter().filter_map(word_of).collect();
            let windows = words.iter().filter_map(|(_, span, _)| {
                Some((span.base.filter(|base| base.from >= base_from)?.to, span.until))
            });
            match windows.max_by_key(|&(_, end)| end) {
                Some((start, end)) => (at, until) = (at.max(start), until.min((end, range.id))),
                None => {
                    unbased.push(range.id);
                    if new_base {
                        let words = those_that_log(words, &unlogged, |word| word.0)?;
                        unlogged.extend(order_base(&cluster.map, range, &words, now, &mut writers).await);
                    }
                }
            }
        }
        if unbased.is_empty() && at <= until.0 {
            return Ok(Timestamp(at));
        }
        if shown_at.elapsed() >= SHOWN_EVERY {
            shown_at = Instant::now();
            match unbased.len() {
                0 => note(format_args!("waiting for the writes of range {}", until.1)),
                left => note(format_args!("waiting for {left} bases, of ranges {}", some_of(unbased))),
            }
            ArchiveHealth::of(&cluster.map, reports.values()).iter().filter_map(failures).for_each(note);
        }
        tokio::time::sleep(ASKED_EVERY + began.elapsed().min(SHOWN_EVERY)).await;
        refresh(cluster, since, reports.values().map(|report| report.epoch).max()).await?;
    }
}

/// Also waits until no node has older writes that only it could ship. A new holder's base can make the present restorable before that.
pub async fn wait_until_shipped(cluster: &mut Cluster) -> Result<Timestamp> {
    let at = wait_until_restorable(cluster, false).await?;
    // A holder that does not serve neither ships nor learns what others have, so it counts as silent.
    let is_behind = |report: &pb::ReportResponse| {
        let archive = report.archive.as_ref().filter(|archive| report.serving || archive.has_leftovers)?;
        Some((1..at.0).contains(&archive.unshipped_from))
    };
    let (mut left, mut shown_at) =
        (Vec::from_iter(cluster.present().map(|member| member.id)), Instant::now());
    loop {
        let reports = cluster.reports(|node| left.contains(&node)).await;
        let word_of = |node: &NodeId| reports.get(node).and_then(is_behind);
        left.retain(|node| word_of(node) != Some(false));
        if left.iter().all(|node| word_of(node).is_none()) && !may_have_last_copy(cluster, &left, at).await? {
            return Ok(at);
        }
        if shown_at.elapsed() >= SHOWN_EVERY {
            shown_at = Instant::now();
            let names = left.iter().filter_map(|&node| Some(&cluster.map.member(node)?.profile.name));
            note(format_args!("waiting for the older writes of {}", some_of(names)));
        }
        tokio::time::sleep(ASKED_EVERY).await;
    }
}

/// Goes on to a newer map if some node has one, and fails unless that names the same archive.
async fn refresh(cluster: &mut Cluster, since: Epoch, newest: Option<u64>) -> Result<()> {
    if newest > Some(cluster.map.epoch().0) {
        cluster.follow().await;
    }
    let same = cluster.map.archive().filter(|setting| setting.since == since);
    same.map(drop)
        .ok_or_else(|| Exit::Declined.because("the backup was stopped meanwhile, or given another archive"))
}

async fn ask_now(cluster: &mut Cluster, since: Epoch) -> Result<u64> {
    let mut unlogged = HashSet::new();
    loop {
        let reports = cluster.reports(|_| true).await;
        // Without the system range no node serves clients for long (D6), but the other ranges still give a time.
        let lacks_leases = !is_heard(&cluster.map, cluster.map.system_range(), |node| reports.get(&node))
            && !reports.values().any(|report| report.serving);
        let serving = reports.iter().filter(|(_, it)| (it.serving || lacks_leases) && it.archive.is_some());
        let serving: Vec<_> = serving.filter_map(|(&node, _)| cluster.map.member(node)).collect();
        if let Some(member) = fastrand::choice(those_that_log(serving, &unlogged, |member| member.id)?) {
            let address = &member.profile.client_address;
            match ask(address, NOW_PATIENCE, async |admin| admin.cut_now(pb::CutNowRequest {}).await).await {
                Ok(answer) => return Ok(answer.at),
                Err(status) if status.code() == Code::PermissionDenied => {
                    return Err(Exit::Denied.because(status.message()));
                }
                Err(status) if status.code() == Code::ResourceExhausted => {
                    unlogged.insert(member.id);
                    continue;
                }
                Err(status) => note(format_args!(
                    "asking again, since {} found no time: {}",
                    member.profile.name,
                    status.message()
                )),
            }
        } else {
            note("waiting for a node that serves");
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
        refresh(cluster, since, reports.values().map(|report| report.epoch).max()).await?;
    }
}

/// Leaves out the nodes that have refused for want of their audit log, and fails if that is all of them.
fn those_that_log<T>(mut all: Vec<T>, unlogged: &HashSet<NodeId>, node: fn(&T) -> NodeId) -> Result<Vec<T>> {
    let had_some = !all.is_empty();
    all.retain(|one| !unlogged.contains(&node(one)));
    if had_some && all.is_empty() {
        return Err(
            Exit::Refused.because("no node that could do this can write its audit log; see to their logs")
        );
    }
    Ok(all)
}

/// Keeps to the holder that was asked, unless that cannot write to the archive and another can.
///
/// It prefers one that did not write the last base, so that verifying the archive compares two replicas.
fn choose_writer(words: &[Word], asked: Option<NodeId>) -> Option<NodeId> {
    let bases = words.iter().filter_map(|(_, span, _)| span.base);
    let last = bases.max_by_key(|base| base.from).map(|base| NodeId(base.writer));
    let fit = words.iter().filter(|(_, span, _)| span.resolved > 0);
    let merit = |&&(node, _, can_write): &&Word| {
        (can_write, Some(node) == asked, Some(node) != last, fastrand::u32(..))
    };
    fit.max_by_key(merit).map(|&(node, ..)| node)
}

/// It reminds the writer now and then, since that may have restarted. Returns the writer if that cannot write its audit log.
async fn order_base(
    map: &Map,
    range: &Range,
    words: &[Word<'_>],
    from: u64,
    writers: &mut HashMap<RangeId, (NodeId, Instant)>,
) -> Option<NodeId> {
    let asked = writers.get(&range.id).copied();
    let writer = choose_writer(words, asked.map(|(node, _)| node))?;
    if asked.is_none_or(|(node, at)| node != writer || at.elapsed() >= SHOWN_EVERY)
        && let Some(member) = map.member(writer)
    {
        let request = pb::WriteBaseRequest { range: range.id.0, from };
        let answer =
            ask(&member.profile.client_address, PATIENCE, async |admin| admin.write_base(request).await)
                .await;
        writers.insert(range.id, (writer, Instant::now()));
        return answer.is_err_and(|status| status.code() == Code::ResourceExhausted).then_some(writer);
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_holder_that_cannot_write_to_the_archive_is_asked_only_if_none_can() {
        let span = pb::ArchivedSpan { resolved: 1, ..Default::default() };
        let [asked, other] = [1, 2].map(NodeId);
        for (can_write, chosen) in [([true, true], asked), ([false, true], other), ([false, false], asked)] {
            let words = [(asked, &span, can_write[0]), (other, &span, can_write[1])];
            assert_eq!(choose_writer(&words, Some(asked)), Some(chosen));
        }
    }
}
