//! `/metrics`: what this node knows by itself. A scrape asks no other node.
//!
//! No label names a range, so a node has a few hundred series however large the cluster is.

use std::collections::BTreeSet;
use std::io;
use std::time::{Duration, UNIX_EPOCH};

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use strum::IntoEnumIterator;
use tessera_api::name_of;
use tessera_map::placement::{outage, stranded};
use tessera_map::{Health, Map, Member, Range, Standing, Step};
use tessera_model::{RangeId, Timestamp};
use tessera_node::trace::Traces;
use tessera_node::{ArchiveStatus, Meters, Space, Traffic, bytes_under};
use tessera_protocol::disk::Headroom;
use tessera_protocol::report::{ClockReport, Condition, Report, Stuck};
use tessera_server::{LogWriter, process};

use crate::Host;
use crate::exposition::{CONTENT_TYPE, Exposition};

const STUCK_MAX: usize = 100;
/// The protocol stops waiting for a peer within milliseconds, which a busy one often takes.
const QUIET_MIN: Duration = Duration::from_secs(1);
const QUIET_PEERS_MAX: usize = 16;

pub async fn scrape(State(host): State<Host>) -> impl IntoResponse {
    let (report, stuck) = (host.node.report().await, host.node.stuck(STUCK_MAX).await);
    let archived = host.node.archive_status().await;
    // The thread that called also talks to clients, and must not wait for a disk or walk a large map.
    let text =
        tessera_access::on_own_thread("metrics", move || render(&host, &report, &stuck, archived)).await;
    text.map(|text| ([(header::CONTENT_TYPE, CONTENT_TYPE)], text)).map_err(|error| {
        let advice = format!("no thread could be made for this scrape: {error}; raise the node's limits\n");
        (StatusCode::SERVICE_UNAVAILABLE, advice)
    })
}

fn render(host: &Host, report: &Report, stuck: &[Stuck], archived: Option<ArchiveStatus>) -> String {
    let mut out = Exposition::default();
    let identity =
        [("node", &*host.profile.name), ("zone", &host.profile.zone), ("version", env!("CARGO_PKG_VERSION"))];
    out.gauge("tessera_node_info", "Who this node is.").labelled(&identity, 1);
    out.gauge(
        "tessera_newest_cluster_version",
        "The newest cluster version that this node's release speaks.",
    )
    .value(tessera_map::ClusterVersion::NEWEST.number());
    out.gauge("tessera_serving", "Whether the node takes requests.").value(u8::from(report.available));
    if let Some(expires) = host.tls.as_ref().and_then(|tls| tls.expires().duration_since(UNIX_EPOCH).ok()) {
        out.gauge(
            "tessera_certificate_expiry_timestamp_seconds",
            "When the node's certificate, or its authority's, expires.",
        )
        .value(expires.as_secs());
    }
    if let Some(due) = host.tls.as_ref().and_then(|tls| tls.renewal_due().duration_since(UNIX_EPOCH).ok()) {
        let help = "When it has a quarter of its life left, or 14 days if that is less.";
        out.gauge("tessera_certificate_renewal_timestamp_seconds", help).value(due.as_secs());
    }
    if let Some(bytes) = host.memory_bytes {
        out.gauge("tessera_memory_limit_bytes", "The memory that the node could take when it started.")
            .value(bytes);
    }
    traffic(&mut out, host.node.traffic());
    stages(&mut out, host.node.meters().traces());
    protocol(&mut out, report, stuck);
    let map = host.node.map().borrow().clone();
    if let Some(map) = map {
        cluster(&mut out, &map, report);
        time(&mut out, &map, report.clock);
    }
    archive(&mut out, archived);
    connections(&mut out, host);
    runtime(&mut out, host.node.meters());
    let headroom = host.node.headroom();
    out.gauge(
        "tessera_disk_headroom",
        "Which level of headroom the disk is at. A range grows only while a majority of its replicas is ample.",
    )
    .by("level", Headroom::iter().map(|level| (<&str>::from(level), u8::from(level == headroom))));
    if let Err(error) = disk(&mut out, host) {
        tracing::warn!(%error, "cannot measure the data folder, so its metrics are left out");
    }
    out.text
}

fn traffic(out: &mut Exposition, traffic: &Traffic) {
    out.counter("tessera_answers_total", "Answers to clients, by kind.")
        .by("kind", traffic.answers().map(|(kind, count)| (<&str>::from(kind), count)));
    let (reads, waited) = traffic.large_reads();
    out.counter(
        "tessera_large_reads_total",
        "Scans of many rows that have had their turn, or were refused it.",
    )
    .value(reads);
    out.counter("tessera_large_reads_waited_seconds_total", "How long those have waited for it.")
        .value(waited.as_secs_f64());
    let help = "Time from a request's arrival to its answer, refusals left out.";
    // In each decade 1, 1.5, 2.5 and 5.
    let is_shown = |index| [0, 2, 4, 7].contains(&(index % 10));
    out.histogram("tessera_request_duration_seconds", help).buckets(&[], traffic.latencies(), is_shown);
}

fn stages(out: &mut Exposition, traces: &Traces) {
    // In each decade 1, 2 and 5, up to a second.
    let is_shown = |index| index <= 40 && [0, 3, 7].contains(&(index % 10));
    out.histogram("tessera_stage_seconds", "The time of a sample of requests, by stage. Each counts in all.");
    traces.stages().for_each(|(stage, times)| out.buckets(&[("stage", stage.into())], times, is_shown));
    out.histogram(
        "tessera_wait_seconds",
        "The node's turns, rests and syncs, and the delays of its packets.",
    );
    traces.waits().for_each(|(wait, times)| out.buckets(&[("wait", wait.into())], times, is_shown));
}

fn protocol(out: &mut Exposition, report: &Report, stuck: &[Stuck]) {
    out.counter("tessera_events_total", "Events of the protocol, such as fast_path and slow_path.")
        .by("event", report.counters.iter().map(|(event, count)| (<&str>::from(event), count)));
    out.gauge("tessera_requests", "Requests being coordinated.").value(report.requests);
    out.gauge("tessera_requests_waiting", "Requests that wait for room, by what limits them.")
        .by("limit", report.waiting_by_limit().map(|(by, count)| (<&str>::from(by), count)));
    out.gauge(
        "tessera_cpu_wait_seconds",
        "What a hop has lately waited for this node's thread or for a core.",
    )
    .value(report.cpu.wait.as_secs_f64());
    out.gauge("tessera_cpu_full", "Whether that has been long for some seconds.")
        .value(u8::from(report.cpu.is_full));
    let spent = || report.cpu.spent.iter().map(|(chore, spent)| (chore, spent.as_secs_f64()));
    out.counter("tessera_cpu_budget_spent_seconds_total", "Estimated processor time of work that gives way.")
        .by("work", spent().map(|(chore, seconds)| (<&str>::from(chore), seconds)));
    out.gauge("tessera_cpu_budget_held_back", "Which of that work has lately had to wait.").by(
        "work",
        spent().map(|(chore, _)| (<&str>::from(chore), u8::from(report.cpu.held_back.contains(chore)))),
    );
    out.gauge("tessera_records", "Attempts that this node's replicas remember.").value(report.records);
    out.gauge("tessera_record_bytes", "Memory that those records hold.").value(report.record_bytes);

    let conditions = [
        ("halted", Condition::Halted),
        ("disputed", Condition::Disputed),
        ("unvouched", Condition::Unvouched),
        ("unfilled", Condition::Unfilled),
        ("damaged", Condition::Damaged),
        ("behind", Condition::Behind),
        ("current", Condition::Current),
    ];
    let count = |condition| report.ranges.iter().filter(|range| range.condition == condition).count();
    out.gauge("tessera_replicas", "This node's replicas, by condition.")
        .by("condition", conditions.map(|(name, condition)| (name, count(condition))));

    out.gauge(
        "tessera_replicas_awaiting_witnesses",
        "Those that wait for an absent replica to confirm this disk.",
    )
    .value(report.ranges.iter().filter(|range| !range.awaited.is_empty()).count());
    out.gauge(
        "tessera_replicas_unverified",
        "Those whose copied rows have yet to be compared with two others'.",
    )
    .value(report.ranges.iter().filter(|range| range.is_secondhand).count());
    out.gauge("tessera_replicas_with_orphans", "Those with a transaction whose part another range has lost.")
        .value(report.ranges.iter().filter(|range| range.has_orphans).count());
    out.gauge(
        "tessera_comparison_age_seconds",
        "The longest that any row has gone without being compared with its other replicas.",
    )
    .value(report.comparison.age.as_secs());
    out.gauge("tessera_comparison_overdue", "Whether that is longer than --compare-all allows.")
        .value(u8::from(report.comparison.is_overdue));
    out.gauge("tessera_forked_peers", "Peers whose maps have forked from this node's, which stops it.")
        .value(report.forked.len());
    out.gauge("tessera_candidate", "Whether the node has an empty disk, and waits for a place.")
        .value(u8::from(report.candidate));

    out.gauge(
        "tessera_replicas_failing",
        "Those that have tried to catch up, and lacked the room or the speed.",
    )
    .value(report.ranges.iter().filter(|range| range.failure.is_some()).count());
    let copies = || report.ranges.iter().filter_map(|range| range.copy.as_ref());
    out.gauge("tessera_copy_bytes", "Bytes so far of the copies that this node is taking.")
        .value(copies().map(|copy| copy.bytes).sum::<u64>());
    out.gauge("tessera_copy_expected_bytes", "The estimated size of those copies.")
        .value(copies().map(|copy| copy.bytes_expected).sum::<u64>());

    out.gauge("tessera_stuck_attempts", &format!("Attempts that are overdue here, up to {STUCK_MAX}."))
        .value(stuck.len());
    out.gauge("tessera_stuck_attempt_age_seconds", "The age of the oldest of them.")
        .value(stuck.iter().map(|attempt| attempt.age).max().unwrap_or_default().as_secs_f64());
}

fn time(out: &mut Exposition, map: &Map, clock: Option<ClockReport>) {
    out.gauge("tessera_clock_compared", "Whether the node has heard a clock of another zone or host.")
        .value(u8::from(clock.is_some()));
    let Some(ClockReport { own, median, timestamps }) = clock else { return };
    let seconds = |from: Timestamp, to: Timestamp| (i128::from(to.0) - i128::from(from.0)) as f64 / 1e9;
    out.gauge("tessera_clock_offset_seconds", "How far this node's clock is ahead of the cluster's.")
        .value(seconds(median, own));
    out.gauge(
        "tessera_timestamp_lead_seconds",
        "How far this node's timestamps are ahead of the cluster's clock.",
    )
    .value(seconds(median, timestamps));
    out.gauge(
        "tessera_expiry_lag_seconds",
        "How much longer than the retention time outcomes are being kept.",
    )
    .value(seconds(map.horizon() + map.settings().retention, median));
}

fn cluster(out: &mut Exposition, map: &Map, report: &Report) {
    out.gauge("tessera_epoch", "The epoch of this node's map.").value(map.epoch().0);
    out.gauge("tessera_cluster_version", "The cluster version in this node's map.")
        .value(map.version().number());
    out.gauge("tessera_ranges", "Ranges in the map, the system range included.").value(map.ranges().count());
    let standings = [
        ("joining", Standing::Joining),
        ("active", Standing::Active),
        ("draining", Standing::Draining),
        ("lost", Standing::Lost),
    ];
    let members = |standing| map.members().filter(|member| member.standing == standing).count();
    out.gauge("tessera_members", "Nodes in the map, by standing.")
        .by("standing", standings.map(|(name, standing)| (name, members(standing))));

    let flagged = |test: fn(&Member) -> bool| map.members().filter(|member| test(member)).count();
    out.gauge("tessera_members_flagged", "Nodes that are quiet, down, slow or nearly full.").by(
        "flag",
        [
            ("quiet", flagged(|member| member.health == Health::Quiet)),
            ("down", flagged(|member| member.health == Health::Down)),
            ("slow", flagged(|member| member.room.slow)),
            ("filling", flagged(|member| member.room.filling)),
        ],
    );
    out.gauge(
        "tessera_autopilot_holding_back",
        "Whether too many nodes are quiet for it to repair or balance.",
    )
    .value(u8::from(outage(map).is_some()));

    out.gauge(
        "tessera_ranges_stranded",
        "Ranges that must leave a node, and whose learners were all turned back.",
    )
    .value(stranded(map).len());

    let steps: Vec<_> = map.ranges().filter_map(|range| range.step()).collect();
    let all = [Step::Copying, Step::Joint, Step::New, Step::Splitting, Step::Merging];
    out.gauge("tessera_moves", "Moves, splits and merges in the map, by step.")
        .by("step", all.map(|step| (step.to_string(), steps.iter().filter(|&&at| at == step).count())));
    let oldest = map.moving().filter_map(|range| Some(range.movement.as_ref()?.since.0)).min();
    out.gauge("tessera_oldest_move_epoch", "The epoch that began the oldest move under way, or 0.")
        .value(oldest.unwrap_or(0));

    let quiet = || report.quiet.iter().filter(|&&(peer, quiet)| map.is_present(peer) && quiet >= QUIET_MIN);
    let quiet_peers: BTreeSet<_> = quiet().map(|&(peer, _)| peer).collect();
    let answers = |node| map.is_present(node) && !quiet_peers.contains(&node);
    let held = || report.ranges.iter().filter_map(|replica| map.range(replica.range));
    let degraded = held().filter(|range| !range.replicas().iter().all(|&node| answers(node)));
    out.gauge("tessera_ranges_degraded", "This node's ranges with a replica that is quiet or lost.")
        .value(degraded.count());
    let unavailable = held().filter(|range| !range.generations().all(|open| open.quorum(answers)));
    let mut elsewhere = flagged_unavailable(map);
    // Where nobody can be flagged, it goes by the silent peers that it keeps probing.
    let is_told_of_all = !map.settings().autopilot.is_on()
        && report.id.is_some_and(|me| map.system_range().replicas().contains(&me));
    let watched =
        quiet().flat_map(|&(peer, _)| map.held_by(peer)).filter(|range| is_told_of_all || range.is_system());
    let silent = watched.filter(|range| !range.generations().all(|open| open.quorum(answers)));
    elsewhere.extend(silent.map(|range| range.id));
    held().for_each(|range| _ = elsewhere.remove(&range.id));
    out.gauge(
        "tessera_ranges_unavailable",
        "This node's ranges in which it hears from no majority, and others that it knows to have none.",
    )
    .value(unavailable.count() + elsewhere.len());

    out.gauge("tessera_quiet_peers", "Peers that owe this node an answer.").value(quiet().count());
    out.gauge(
        "tessera_peer_quiet_seconds",
        &format!("How long each has been quiet, for up to {QUIET_PEERS_MAX}."),
    )
    .by(
        "peer",
        quiet().take(QUIET_PEERS_MAX).map(|&(peer, quiet)| (name_of(map, peer), quiet.as_secs_f64())),
    );
}

/// The ranges that have no majority by the autopilot's flags. They may have no replica left that could say so itself.
fn flagged_unavailable(map: &Map) -> BTreeSet<RangeId> {
    let is_up = |node| map.is_present(node) && map.member(node).is_some_and(|it| it.health == Health::Up);
    let has_majority = |range: &Range| range.generations().all(|open| open.quorum(is_up));
    let absent = map.unsettled_members().filter(|member| !is_up(member.id));
    let ranges = absent.flat_map(|member| map.held_by(member.id));
    ranges.filter(|range| !has_majority(range)).map(|range| range.id).collect()
}

fn archive(out: &mut Exposition, status: Option<ArchiveStatus>) {
    out.gauge("tessera_archive_set", "Whether the map names an archive.").value(u8::from(status.is_some()));
    let ArchiveStatus { failure, log_bytes, log_losses, has_doubted_gap, spans, .. } =
        status.unwrap_or_default();
    out.gauge(
        "tessera_archive_lag_seconds",
        "How old the newest archived time is, in the slowest of this node's ranges.",
    )
    .value(spans.iter().map(|span| span.lag).max().unwrap_or_default().as_secs_f64());
    out.gauge(
        "tessera_archive_ranges_without_base",
        "Ranges that this node ships, and that need a new base.",
    )
    .value(spans.iter().filter(|span| span.duty.ships && span.base.is_none()).count());
    out.gauge("tessera_archive_failing", "Whether the node's last try to write to the archive failed.")
        .value(u8::from(failure.is_some()));
    out.gauge("tessera_archive_log_bytes", "What the writes that may not be archived yet take of the disk.")
        .value(log_bytes);
    out.counter("tessera_archive_log_losses_total", "Times that the node has dropped unshipped writes.")
        .value(log_losses);
    out.gauge("tessera_archive_doubted_gap", "Whether a gap has writes that may be false.")
        .value(u8::from(has_doubted_gap));
}

fn connections(out: &mut Exposition, host: &Host) {
    let usages = [("clients", host.callers.usage()), ("peers", host.node.meters().peer_budget().usage())];
    out.gauge("tessera_connections", "Connections that others have open to this node.")
        .by("from", usages.map(|(from, usage)| (from, usage.connections)));
    out.gauge(
        "tessera_connection_bytes",
        "Memory charged to them, with unfinished messages and unread answers.",
    )
    .by("from", usages.map(|(from, usage)| (from, usage.bytes)));
    out.gauge("tessera_connection_limit_bytes", "The most that they may be charged together.")
        .by("from", usages.map(|(from, usage)| (from, usage.bytes_max)));
    out.counter("tessera_connections_evicted_total", "Connections closed to keep within that limit.")
        .by("from", usages.map(|(from, usage)| (from, usage.evictions)));
}

fn runtime(out: &mut Exposition, meters: &Meters) {
    for (meter, total) in meters.iter() {
        let name = <&str>::from(meter);
        let (name, total) = match name.strip_suffix("_microseconds") {
            Some(stem) => (format!("{stem}_seconds"), total as f64 / 1e6),
            None => (name.into(), total as f64),
        };
        let help = format!("The node's {} so far.", name.replace('_', " "));
        out.counter(&format!("tessera_{name}_total"), &help).value(total);
    }
    let background = meters.background();
    out.gauge("tessera_disk_budget_bytes_per_second", "The rate that the disk allows for background work.")
        .value(background.budget.bytes_per_second);
    out.counter(
        "tessera_disk_budget_spent_bytes_total",
        "What each kind of background work has been charged.",
    )
    .by("work", background.budget.spent_bytes().map(|(work, bytes)| (<&str>::from(work), bytes)));
    out.gauge("tessera_compaction_debt_bytes", "What compaction has yet to rewrite.")
        .value(background.compaction_debt_bytes);
    out.gauge("tessera_disk_freeing_bytes", "What deleted files still take of the disk.")
        .value(background.budget.bytes_to_free);
    out.gauge("tessera_table_index_bytes", "Memory that the tables' indexes and filters take.")
        .value(background.memory.index_bytes);
    out.gauge("tessera_table_index_limit_bytes", "The most memory that they may take.")
        .value(background.memory.index_bytes_max);
    let seals = background.seals;
    out.gauge("tessera_stretches", "Stretches of keys, by the state of their seals.")
        .by("state", [("sealed", seals.sealed), ("unsealed", seals.unsealed), ("broken", seals.broken)]);
    out.counter("tessera_log_lines_lost_total", "Lines that the log's reader did not take.")
        .value(LogWriter::lost_lines());
    if let Some((open, limit)) = process::files() {
        out.gauge("process_open_fds", "Open files and sockets.").value(open);
        out.gauge("process_max_fds", "The limit on those.").value(limit);
    }
    out.counter("process_cpu_seconds_total", "User and system time.")
        .value(process::cpu_time().as_secs_f64());
    if let Some(bytes) = process::resident_bytes() {
        out.gauge("process_resident_memory_bytes", "Resident memory.").value(bytes);
    }
}

fn disk(out: &mut Exposition, host: &Host) -> io::Result<()> {
    let Space { size_bytes, free_bytes } = Space::of(&host.data_dir, host.quota.as_ref())?;
    out.gauge("tessera_disk_size_bytes", "The size of the data folder's file system, or its quota.")
        .value(size_bytes);
    out.gauge("tessera_disk_free_bytes", "What the node may still use of it.").value(free_bytes);
    out.gauge("tessera_data_bytes", "The size of the data folder.").value(bytes_under(&host.data_dir));
    Ok(())
}

#[cfg(test)]
mod tests {
    use tessera_map::{Autopilot, Candidate, Change, Profile, Settings};
    use tessera_model::{ClusterId, NodeId, Span};

    use super::*;

    /// A range is on nodes 1 to 3, and the system range on 4 to 6.
    fn found(settings: Settings) -> Map {
        let candidate = |token| {
            let profile = Profile {
                name: format!("n{token}"),
                zone: format!("z{}", token % 3),
                peer_address: "".into(),
                client_address: "".into(),
                http_address: "".into(),
            };
            Candidate { profile, token }
        };
        let layout = vec![
            (Span::data(), (1..=3).map(NodeId).collect()),
            (Span::system(), (4..=6).map(NodeId).collect()),
        ];
        Map::found(ClusterId(1), settings, (1..=7).map(candidate).collect(), layout)
    }

    /// What a node without replicas says once these are flagged.
    fn unavailable_when_quiet(quiet: &[u32]) -> String {
        let map = found(Settings::default());
        let changes: Vec<_> = quiet.iter().map(|&node| Change::Health(NodeId(node), Health::Quiet)).collect();
        let map = map.advance(&map.draft(&changes).0.unwrap()).unwrap();
        unavailable(&map, &Report::default())
    }

    fn unavailable(map: &Map, report: &Report) -> String {
        let mut out = Exposition::default();
        cluster(&mut out, map, report);
        out.text.lines().find_map(|line| line.strip_prefix("tessera_ranges_unavailable ")).unwrap().into()
    }

    #[test]
    fn a_range_that_has_no_replica_left_counts_as_unavailable_on_other_nodes() {
        assert_eq!(unavailable_when_quiet(&[1]), "0");
        assert_eq!(unavailable_when_quiet(&[1, 2]), "1");
        assert_eq!(unavailable_when_quiet(&[1, 2, 3]), "1");
    }

    #[test]
    fn without_flags_a_node_goes_by_the_peers_that_it_keeps_probing() {
        let map = found(Settings { autopilot: Autopilot::OFF, ..Settings::default() });
        let said = |me, quiet: &[u32]| {
            let quiet = quiet.iter().map(|&node| (NodeId(node), QUIET_MIN)).collect();
            unavailable(&map, &Report { id: Some(NodeId(me)), quiet, ..Report::default() })
        };
        assert_eq!([said(4, &[1]), said(4, &[1, 2, 3]), said(7, &[1, 2, 3])], ["0", "1", "0"]);
        assert_eq!([said(7, &[4]), said(7, &[4, 5, 6])], ["0", "1"]);
    }
}
