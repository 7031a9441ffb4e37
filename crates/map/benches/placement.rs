//! What one call of `plan` costs at a thousand nodes, and what its moves come to.
//!
//!     cargo bench -p tessera-protocol --bench placement

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/placement/cluster.rs"]
mod cluster;

use std::hint::black_box;
use std::time::Instant;

use cluster::Cluster;
use tessera_map::Change;
use tessera_model::NodeId;

fn measure(name: &str, event: impl Fn(&mut Cluster)) {
    let mut cluster = Cluster::found(1_000, 3, 30_000, 3);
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

fn main() {
    measure("steady", |_| {});
    measure("lost disk", |cluster| _ = cluster.wipe(NodeId(1)));
    measure("drain 1", |cluster| cluster.make(Change::Drain(NodeId(1))));
    measure("drain 99", |cluster| (1..=99).for_each(|node| cluster.make(Change::Drain(NodeId(node)))));
    measure("join 1", |cluster| _ = cluster.join(0));
    measure("join 99", |cluster| (0..99).for_each(|node| _ = cluster.join(node % 3)));
}
