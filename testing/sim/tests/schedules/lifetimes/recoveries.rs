//! A recovery finds no row that had gone. Machines 1 and 2 are lost, which have held `k0` with 3.

use super::*;

/// The archive has both rows, which have gone.
fn cluster() -> Script {
    let mut plan = Plan { tallies: true, ..Plan::calm(7, &[&[1, 2, 3], &[4, 5, 6]]) };
    plan.faults.push((Fault::ShortRetention, 0));
    plan.settings.retention = RETENTION * 20;
    let mut cluster = Script::with(plan.without_delegates());
    cluster.start_full_backup(4, ms(100));
    let expiry = ["k0", "k1"].map(|key| put_briefly(&mut cluster, key, 300))[1];
    cluster.run_until(|it| it.archived_until() > Some(expiry));
    cluster
}

fn pay(cluster: &mut Script, machine: u32) {
    let call =
        cluster.write(machine, vec![], ["k1", "k0"].map(|key| Operation::Add(Key::new(key), 5)).into());
    assert_eq!(verdict(cluster, call), Verdict::Committed);
}

#[test]
fn a_torn_write_to_a_row_that_had_gone_has_no_former_value() {
    let mut cluster = cluster();
    cluster.take_archive_away(ms(10_000));
    let isolation = cluster.isolate(&[3]);
    pay(&mut cluster, 4);
    cluster.run_for(ms(5000));
    cluster.lose(&[1, 2]);
    cluster.lift(isolation);
    let standing = &cluster.recover().torn[0].standing[0];
    assert_eq!([&standing.before, &standing.after], [&None, &Some(5.into())]);
}

#[test]
fn a_payment_to_a_row_that_had_gone_is_completed() {
    let mut cluster = cluster();
    let deafness = crate::lost_ranges::lose_results_for(&mut cluster, &[1, 2, 3, 4, 5, 6]);
    pay(&mut cluster, 7);
    cluster.lose(&[1, 2]);
    let draft = cluster.recover();
    assert_eq!((draft.torn.len(), draft.completed.len()), (0, 1));
    cluster.lift(deafness);
    assert_eq!([cluster.read(4, "k0"), cluster.read(4, "k1")], ["5", "5"]);
}
