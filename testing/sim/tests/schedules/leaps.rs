//! A node that skips epochs cannot tell what it was in them.

use tessera_map::Change;
use tessera_protocol::report::{Condition, Event};

use super::*;

/// The range leaves 1 and begins to return, while the packets of 2 and 3 to it are late and none is lost. In
/// between they vote for a transfer, and owe 1 no notice. So their streams look whole at 1, and are not.
#[test]
fn a_node_that_skips_epochs_asks_for_its_peers_streams_again() {
    let mut cluster = direct(&[&[1, 2, 3], &[5, 6, 7]]);
    cluster.commit(2, &["k0"]);
    let late = cluster.hold(|parcel| parcel.to.0 == 1 && parcel.from.0 <= 3);
    let lost = cluster.discard(|parcel| parcel.to.0 == 1 && parcel.from.0 > 3);
    move_range(&mut cluster, 1, 1, 4);
    // More epochs than any peer keeps deltas for.
    for _ in 0..100 {
        cluster.propose(OPERATOR, Change::Configure(Default::default()));
        cluster.run_for(ms(5));
    }
    let unheard = cluster.withhold(7, &[1], nothing);
    let unfinished = cluster.withhold(7, &[2, 3, 4], |message| {
        !matches!(message, Message::Share(_, ToShare::Part(..) | ToShare::Applied { .. }))
    });
    cluster.commit(7, &["k0", "k1"]);

    cluster.begin_move(OPERATOR, 1, 4, 1);
    cluster.lift(lost);
    cluster.run_until(|cluster| {
        cluster.count(Event::MapLeapt) > 0 && replica(cluster, 1).unwrap().condition == Condition::Unfilled
    });
    cluster.lift(late);
    cluster.run_until(|cluster| replica(cluster, 1).unwrap().condition == Condition::Current);
    cluster.append(2, &["k0"]);
    cluster.run_for(ms(100));
    [unheard, unfinished].into_iter().for_each(|rule| cluster.lift(rule));
    assert_eq!(cluster.read(1, "k0"), "1,2,3,");
    cluster.finish();
}
