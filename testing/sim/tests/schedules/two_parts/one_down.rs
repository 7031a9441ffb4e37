//! No row is wrong and one replica is gone for good, so whatever waits for a third opinion must do without.

use super::*;

const NEAR: &str = "k0/other";

#[track_caller]
fn assert_at_rest(cluster: &mut Script, machines: &[u32], balance: &str) {
    cluster.run_for(FORGETTING * 4);
    assert_balance(cluster, machines, PAYER, balance);
    for replica in machines.iter().map(|&machine| replica(cluster, machine).unwrap()) {
        assert_eq!((replica.condition, replica.records), (Condition::Current, 0));
    }
}

/// 3 dies before, while or after it reaches a floor with 1. It has sent 2 no checks, so nobody seconds 1's blocks.
#[test]
fn a_survivor_that_lacks_a_body_catches_up_and_the_range_is_repaired() {
    for (payee, wait) in [NEAR, PAYEE].into_iter().flat_map(|it| [5, 300, 700, 1200, 3000].map(|at| (it, at)))
    {
        let mut cluster = funded(unattended(&RANGES));
        let loss = cluster.discard_messages(|parcel, message| match message {
            Message::Share(..) => parcel.to.0 == 2,
            Message::Range(_, ToRange::Checks(_) | ToRange::WideChecks(_)) => {
                (parcel.from.0, parcel.to.0) == (3, 2)
            }
            _ => false,
        });
        assert_eq!(pay(&mut cluster, 11, payee, 1), COMMITTED);
        cluster.run_for(ms(wait));
        cluster.destroy(3);
        cluster.run_for(FORGETTING * 2);
        cluster.lift(loss);
        assert_at_rest(&mut cluster, &[1, 2], "9");
        assert_eq!(pay(&mut cluster, 11, payee, 1), COMMITTED);
        move_range(&mut cluster, 1, 3, 7);
        assert_at_rest(&mut cluster, &[1, 2, 7], "8");
    }
}

/// The learner's pages are lost, so the comparison of its source is under way when the replica dies.
#[test]
fn a_move_does_not_wait_for_a_comparison_with_a_replica_that_has_died() {
    for dead in 1..=3 {
        let mut cluster = funded(unattended(&RANGES));
        cluster.discard_messages(|parcel, message| parcel.to.0 == 7 && is_evaluated(message));
        cluster.hang_chunks(3, ms(15_000));
        cluster.begin_move(OPERATOR, 1, 3, 7);
        cluster.run_until(|cluster| cluster.count(Event::CopyInstalled) == 1);
        cluster.run_for(FORGETTING * 2);
        assert_eq!(cluster.map().range_of(&Key::new(PAYER)).step(), Some(Step::Copying));
        cluster.destroy(dead);
        cluster.run_for(ms(10_000));
        assert_eq!(cluster.map().moving().count(), 0, "without {dead}");
        assert_eq!(pay(&mut cluster, 11, NEAR, 1), COMMITTED);
    }
}
