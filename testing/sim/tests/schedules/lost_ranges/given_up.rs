//! D6: the nodes that were given up still run, reach each other, and are asked by clients.

use tessera_map::Map;

use super::*;

fn leased(mut plan: Plan) -> Script {
    plan.timing.lease = LONG * 2;
    cluster(plan)
}

#[test]
fn given_up_nodes_that_are_cut_off_answer_nothing_once_the_range_is_founded_anew() {
    for given_up in [&[1, 2][..], &[1, 2, 7]] {
        let mut cluster = leased(Plan::calm(7, &[&[1, 2, 7], HEALTHY]));
        cluster.isolate(given_up);
        cluster.give_up(given_up);
        cluster.recover();
        cluster.commit(4, &["k0"]);
        for call in [cluster.append(1, &["k0"]), cluster.get(2, &["k0"])] {
            assert_eq!(cluster.await_reply(call), Err(Failure::NotServing));
        }
    }
}

#[test]
fn given_up_nodes_that_thaw_answer_no_request_that_they_had_taken() {
    let mut plan = plan();
    plan.timing.request = LONG * 8;
    let mut cluster = leased(plan);
    cluster.isolate(&[1, 2]);
    cluster.run_for(LONG / 2);
    let delay = cluster.hold(|parcel| parcel.from.0 == 2 && parcel.to.0 == 1);
    let call = cluster.append(1, &["k0"]);
    cluster.run_for(TICK / 10);
    cluster.pause(1, LONG * 4);
    cluster.run_for(TICK);
    cluster.lift(delay);
    cluster.give_up(&[1, 2]);
    cluster.recover();
    assert!(cluster.await_reply(call).is_err());
}

#[test]
fn a_range_that_lacks_a_replica_serves_for_longer_than_a_lease_and_soon_after_a_partition() {
    let mut cluster = leased(plan());
    cluster.kill(3);
    cluster.run_for(LONG * 6);
    cluster.commit(1, &["k0"]);
    let isolation = cluster.isolate(&[1, 2]);
    cluster.run_for(LONG);
    cluster.commit(1, &["k0"]);
    cluster.run_for(LONG * 2);
    assert!(!cluster.report(1).serving);
    cluster.lift(isolation);
    cluster.run_until(|it| it.report(1).serving);
    cluster.commit(1, &["k0"]);
    cluster.start(3);
    cluster.finish();
}

/// 1 to 3 are a majority of the system range's old set, and 4 to 6 of the new one, which can end the move without them.
#[test]
fn given_up_nodes_that_missed_the_end_of_the_system_ranges_move_vouch_for_nobody() {
    let instant = Duration::from_micros(200);
    let is_over = |map: &Map| map.system_range().closing.is_empty();
    let before_the_last_step = || {
        let mut cluster = leased(plan());
        cluster.begin_move(4, cluster.map().system_range().id.0, 1, 6);
        cluster.run_until(|it| it.map().system_range().closing.iter().any(|old| old.sets.len() == 2));
        cluster
    };
    let (mut rehearsal, mut length) = (before_the_last_step(), Duration::ZERO);
    while !is_over(rehearsal.map()) {
        rehearsal.run_for(instant);
        length += instant;
    }
    let missed = (1..20).find_map(|early| {
        let mut cluster = before_the_last_step();
        cluster.run_for(length.saturating_sub(instant * early));
        cluster.isolate(&[1, 2, 3]);
        cluster.run_for(LONG * 2);
        (is_over(cluster.map()) && !is_over(cluster.node(1).map().unwrap())).then_some(cluster)
    });
    let mut cluster = missed.expect("the move ends behind the partition");
    cluster.give_up(&[1, 2, 3]);
    cluster.recover();
    cluster.commit(4, &["k0"]);
    let call = cluster.append(1, &["k0"]);
    assert_eq!(cluster.await_reply(call), Err(Failure::NotServing));
}
