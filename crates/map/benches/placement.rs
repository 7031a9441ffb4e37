//! What one call of `plan` costs at a thousand nodes, and what its moves come to. Before that, the same with regions, and
//! what the commands spend on their warnings.
//!
//!     cargo bench -p tessera-map --bench placement

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/placement/cluster.rs"]
mod cluster;

use std::hint::black_box;
use std::time::Instant;

use cluster::Cluster;
use tessera_map::placement::foresee;
use tessera_map::{Change, Labels, SettingsChange, Site};
use tessera_model::NodeId;

fn measure(name: &str, event: impl Fn(&mut Cluster)) {
    measure_on(Cluster::found(1_000, 3, 30_000, 3), name, event);
}

fn measure_on(mut cluster: Cluster, name: &str, event: impl Fn(&mut Cluster)) {
    event(&mut cluster);
    let mut times = vec![];
    loop {
        let start = Instant::now();
        black_box(cluster.plan());
        times.push(start.elapsed());
        if !cluster.follow_plan() && cluster.map.moving().next().is_none() && times.len() >= 10 {
            break;
        }
        cluster.advance_moves();
    }
    times.sort();
    println!(
        "{name:10} median {:>7.0?}  longest {:>7.1?}  moves {:>5}  spread {:>2}  most peers {:>3}",
        times[times.len() / 2],
        times[times.len() - 1],
        cluster.moves,
        cluster.spread(),
        cluster.most_peers(),
    );
}

fn time<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = black_box(work());
    println!("{name:18} {:>7.1?}", start.elapsed());
    result
}

/// 600 nodes in nine zones of three regions, with 10,000 ranges.
fn measure_regions() {
    let zones = Vec::from_iter((1..=600).map(|node| format!("r{}/zone{}", node % 3, node % 9)));
    let found = || Cluster::found_in(&zones, 10_000, 3);
    let five = Change::Configure(SettingsChange { replicas: Some(5), ..Default::default() });
    let map = time("found", found).map;
    time("exposure", || map.exposure());
    time("if lost", || map.ranges().all(|range| map.outlasts(range, &[Site::Region("r0")], |_| true)));
    time("foresee a drain", || foresee(&map, &Change::Drain(NodeId(1)))).unwrap();
    time("foresee five", || foresee(&map, &five)).unwrap();
    measure_on(found(), "steady", |_| {});
    measure_on(found(), "drain 1", |cluster| cluster.make(Change::Drain(NodeId(1))));
    measure_on(found(), "join 1", |cluster| _ = cluster.join_in("r0/zone0"));
    measure_on(found(), "five", |cluster| cluster.make(five.clone()));
    measure_on(Cluster::found(600, 9, 10_000, 3), "relabel", |cluster| {
        for member in Vec::from_iter(cluster.map.members().cloned()) {
            let zone = format!("r{}/{}", member.id.0 % 3, member.profile.zone);
            cluster.make(Change::Relabel(member.id, Labels { zone, ..member.profile.labels() }));
        }
    });
}

fn main() {
    measure_regions();
    println!();
    measure("steady", |_| {});
    measure("lost disk", |cluster| _ = cluster.wipe(NodeId(1)));
    measure("drain 1", |cluster| cluster.make(Change::Drain(NodeId(1))));
    measure("drain 99", |cluster| (1..=99).for_each(|node| cluster.make(Change::Drain(NodeId(node)))));
    measure("join 1", |cluster| _ = cluster.join(0));
    measure("join 99", |cluster| (0..99).for_each(|node| _ = cluster.join(node % 3)));
}
