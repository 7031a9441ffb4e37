//! In a large cluster, a node that is far behind gets few packets from those that share no range with it.

use std::cell::Cell;
use std::rc::Rc;

use tessera_protocol::Limits;

use super::*;

const SLOW: u32 = 1;
const FELLOW: u32 = 2;
const STRANGER: u32 = 7;

fn large_cluster() -> Script {
    let limits = Limits { paced_nodes: 1, ..Limits::default() };
    let mut cluster = Script::with(Plan { limits, ..plan(&[&[1, 2, 3], &[4, 5, 6]]) });
    cluster.commit(STRANGER, &["k0"]);
    cluster
}

/// The sender coordinates forty writes in a second.
fn packets_to_the_slow_node(cluster: &mut Script, sender: u32) -> usize {
    let (packets, ends) = (Rc::new(Cell::new(0)), (sender, SLOW));
    let counted = packets.clone();
    let rule = cluster.discard(move |parcel| {
        counted.set(counted.get() + usize::from((parcel.from.0, parcel.to.0) == ends));
        false
    });
    let calls = Vec::from_iter((0..40).map(|number| {
        cluster.run_for(ms(25));
        cluster.append(sender, &[&format!("k0.{number}")])
    }));
    cluster.lift(rule);
    for call in calls {
        assert!(cluster.await_reply(call).is_ok());
    }
    packets.get()
}

/// `packets-are-not-paced`, `fellows-are-paced`.
#[test]
fn a_node_that_lags_gets_few_packets_except_from_its_fellows() {
    let mut cluster = large_cluster();
    cluster.report_wait(SLOW, ms(60));
    cluster.commit(STRANGER, &["k0"]);
    let [stranger, fellow] = [STRANGER, FELLOW].map(|sender| packets_to_the_slow_node(&mut cluster, sender));
    assert!((4..=6).contains(&stranger) && fellow >= 39, "{stranger} and {fellow} packets");
    cluster.finish();
}

/// `silence-is-not-paced`, `pacing-outlasts-its-cause`.
#[test]
fn a_silent_node_gets_few_packets_until_it_writes_again() {
    let mut cluster = large_cluster();
    let silence = cluster.hold(|parcel| (parcel.from.0, parcel.to.0) == (SLOW, STRANGER));
    let silent = packets_to_the_slow_node(&mut cluster, STRANGER);
    cluster.lift(silence);
    let after = cluster.hold(|parcel| (parcel.from.0, parcel.to.0) == (STRANGER, SLOW));
    cluster.run_for(ms(5));
    assert!(silent < 15 && !cluster.held(after).is_empty(), "{silent} packets");
    cluster.lift(after);
    cluster.finish();
}

/// `slow-node-gets-every-packet`.
#[test]
fn a_node_that_is_flagged_as_slow_gets_fewer_packets_from_its_fellows_too() {
    let mut cluster = large_cluster();
    cluster.report_wait(SLOW, ms(200));
    for _ in 0..2 {
        packets_to_the_slow_node(&mut cluster, FELLOW);
    }
    let packets = packets_to_the_slow_node(&mut cluster, FELLOW);
    assert!((10..=20).contains(&packets), "{packets} packets");
    cluster.finish();
}
