use serde_json::{Value, json};
use tessera_map::placement::founding_layout;
use tessera_map::{Candidate, Profile, Settings};
use tessera_model::{ClusterId, Key};

use super::*;

struct Cluster {
    map: Map,
    survey: Survey,
    now: Instant,
    edit: fn(&mut pb::ReportResponse),
}

impl Cluster {
    fn new(nodes: u64, ranges: usize) -> Self {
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
        let founders: Vec<_> = (1..=nodes).map(candidate).collect();
        let boundaries: Vec<_> = (1..ranges).map(|index| Key::new(format!("acct/{index:08}"))).collect();
        let layout = founding_layout(&founders, &boundaries, 3);
        let map = Map::found(ClusterId(1), Settings::default(), founders, layout);
        Self { map, survey: Survey::new("n1".into()), now: Instant::now(), edit: |_| () }
    }

    /// A second later, each node says how many requests it has committed, or stays silent.
    /// Those of n1 took 80 to 100 ms, and the others' 1 to 1.25 ms.
    fn round(&mut self, totals: &[Option<u64>]) -> Value {
        self.now += Duration::from_secs(1);
        let heard = self.map.members().zip(totals).filter_map(|(member, &total)| {
            let (total, mut latencies) = (total?, vec![0; 52]);
            latencies[if member.id == NodeId(1) { 30 } else { 11 }] = total;
            let ranges = self.map.held_by(member.id).map(|range| pb::RangeReport {
                range: range.id.0,
                condition: pb::Condition::Current.into(),
                applied: total,
                ..Default::default()
            });
            let (answers, ranges) = ([("committed".into(), total)].into(), ranges.collect());
            let mut report =
                pb::ReportResponse { serving: true, answers, latencies, ranges, ..Default::default() };
            (self.edit)(&mut report);
            Some((member.id, (self.now, report)))
        });
        json!(self.survey.round(&self.map, heard.collect(), SystemTime::UNIX_EPOCH, Duration::ZERO))
    }
}

fn latest(list: &Value) -> &Value {
    list.as_array().unwrap().last().unwrap()
}

#[test]
fn percentiles_are_of_all_requests_and_not_of_the_nodes() {
    let mut cluster = Cluster::new(3, 1);
    cluster.round(&[Some(0); 3]);
    let picture = cluster.round(&[Some(20), Some(490), Some(490)]);
    let point = latest(&picture["points"]);
    assert_eq!([&point["answered"], &point["p50_ms"], &point["p99_ms"]], [1000.0, 1.13, 90.0]);
    assert_eq!(picture["ranges"][0]["load"], 490.0);
}

#[test]
fn a_restart_or_a_missed_round_makes_no_spike() {
    let mut cluster = Cluster::new(3, 1);
    cluster.round(&[Some(1000); 3]);
    let restarted = cluster.round(&[Some(1100), None, Some(5)]);
    assert_eq!(latest(&restarted["points"])["answered"], 100.0);
    let back = cluster.round(&[Some(1200), Some(1200), Some(105)]);
    assert_eq!(latest(&back["points"])["answered"], 300.0);
    assert_eq!(latest(&back["events"])["change"], "back");
}

#[test]
fn a_range_is_as_healthy_as_its_replicas() {
    let mut cluster = Cluster::new(3, 1);
    let mut health = |totals| cluster.round(totals)["ranges"][0]["health"].clone();
    assert_eq!(health(&[Some(0), Some(0), Some(0)]), "whole");
    assert_eq!(health(&[Some(0), Some(0), None]), "degraded");
    assert_eq!(health(&[Some(0), None, None]), "unavailable");
}

#[test]
fn a_thousand_nodes_make_a_small_picture_and_a_lost_zone_one_event() {
    let mut cluster = Cluster::new(1000, 3000);
    cluster.round(&[Some(0); 1000]);
    let totals: Vec<_> = (1..=1000).map(|node| (node % 3 != 0).then_some(150)).collect();
    let picture = cluster.round(&totals);
    assert_eq!(
        picture["events"],
        json!([{"at_ms": 0, "change": "silent", "nodes": 333, "names": ["n3", "n6", "n9"]}])
    );
    assert!(picture.to_string().len() < 512 << 10);
}

#[test]
fn a_range_is_unavailable_if_it_has_halted_or_its_replicas_do_not_hear_each_other() {
    let health =
        |edit| Cluster { edit, ..Cluster::new(3, 1) }.round(&[Some(0); 3])["ranges"][0]["health"].take();
    assert_eq!(health(|_| ()), "whole");
    assert_eq!(health(|report| report.ranges[0].condition = pb::Condition::Halted.into()), "unavailable");
    let deafen = |report: &mut pb::ReportResponse| {
        report.quiet = ["n2", "n3"].map(|name| pb::QuietPeer { name: name.into(), quiet_ms: 5000 }).into()
    };
    assert_eq!(health(deafen), "unavailable");
}
