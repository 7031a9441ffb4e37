//! D6: the nodes that were given up still run, reach each other, and are asked by clients.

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
