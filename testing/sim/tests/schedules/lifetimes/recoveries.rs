//! A recovery finds no row that had gone. Machines 1 and 2 are lost, which have held `k0` with 3.

use super::*;

/// The archive has both rows, which have gone.
fn cluster(versions: Versions) -> Script {
    let mut cluster = backed_up(versions);
    let expiry = ["k0", "k1"].map(|key| put_briefly(&mut cluster, key, 300))[1];
    cluster.run_until(|it| it.archived_until() > Some(expiry));
    cluster
}

fn backed_up(versions: Versions) -> Script {
    let mut plan = Plan { versions, tallies: true, ..Plan::calm(7, &[&[1, 2, 3], &[4, 5, 6]]) };
    plan.faults.push((Fault::ShortRetention, 0));
    plan.settings.retention = RETENTION * 20;
    let mut cluster = Script::with(plan.without_delegates());
    cluster.start_full_backup(4, ms(100));
    cluster
}

fn pay(cluster: &mut Script, machine: u32) {
    let call =
        cluster.write(machine, vec![], ["k1", "k0"].map(|key| Operation::Add(Key::new(key), 5)).into());
    assert_eq!(verdict(cluster, call), Verdict::Committed);
}

/// The report's former value for `k1`, if the recovery comes so long after a write to both rows that it tears.
fn former_value(cluster: &mut Script, delay: Duration) -> Option<Value> {
    cluster.take_archive_away(ms(10_000));
    let isolation = cluster.isolate(&[3]);
    let call =
        cluster.write(4, vec![], ["k1", "k0"].map(|key| Operation::Put(Key::new(key), 5.into())).into());
    assert_eq!(verdict(cluster, call), Verdict::Committed);
    cluster.run_for(ms(5000));
    cluster.lose(&[1, 2]);
    cluster.lift(isolation);
    cluster.run_for(delay);
    cluster.recover().torn[0].standing[0].before.clone()
}

/// All nodes are off while `k1` expires, so it outlasts its expiry.
fn lagging(versions: Versions, outage: Duration) -> Script {
    let mut cluster = backed_up(versions);
    let expiry = put_briefly(&mut cluster, "k1", 15_000);
    (1..=7).for_each(|machine| cluster.crash(machine));
    cluster.run_for(outage);
    (1..=7).for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(3000));
    assert!(expiry < cluster.true_time() && is_found(&mut cluster, 4, "k1"));
    cluster
}

#[test]
fn a_torn_write_to_a_row_that_had_gone_has_no_former_value() {
    let mut cluster = cluster(Versions::Newest);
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
fn nor_has_it_before_version_11() {
    let mut cluster = cluster(Versions::Previous);
    cluster.run_for(ms(10_000));
    assert_eq!(former_value(&mut cluster, ms(0)), None);
}

#[test]
#[should_panic(expected = "the row had gone")]
fn nor_has_it_before_version_11_if_the_recovery_is_late() {
    assert_eq!(former_value(&mut cluster(Versions::Previous), ms(60_000)), None, "the row had gone");
}

#[test]
fn a_torn_write_to_a_row_that_outlasted_its_expiry_has_its_former_value() {
    for versions in [Versions::Previous, Versions::Newest] {
        assert_eq!(former_value(&mut lagging(versions, ms(20_000)), ms(15_000)), Some(Value::new("7")));
    }
}

#[test]
fn a_payment_to_a_row_that_had_gone_is_completed() {
    let mut cluster = cluster(Versions::Newest);
    let deafness = crate::lost_ranges::lose_results_for(&mut cluster, &[1, 2, 3, 4, 5, 6]);
    pay(&mut cluster, 7);
    cluster.lose(&[1, 2]);
    let draft = cluster.recover();
    assert_eq!((draft.torn.len(), draft.completed.len()), (0, 1));
    cluster.lift(deafness);
    assert_eq!([cluster.read(4, "k0"), cluster.read(4, "k1")], ["5", "5"]);
}
