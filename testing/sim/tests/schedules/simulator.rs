//! Stories in which the simulator itself was once mistaken. Each asserts that it has come to the case.

use tessera_protocol::report::Event;

use super::*;

#[test]
fn a_storm_takes_no_second_disk_between_a_late_exposure_and_the_map_that_shows_it() {
    let (mut cluster, absence) = disowning::roll_back_unnoticed();
    cluster.count_as_storm(ms(60_000));
    assert!(serves(&mut cluster, 1) && cluster.is_dispensable(4));
    cluster.lift(absence);
    cluster.run_until(|cluster| !cluster.is_running(1));
    assert!(cluster.count(Event::RollbackFound) > 0 && cluster.map().is_present(NodeId(1)));
    assert!(!cluster.is_dispensable(4));
    cluster.finish();
}

/// In one turn it hears that its copy is stored, loads rows, and only then finds that it has missed a generation.
#[test]
fn a_replica_may_load_rows_between_its_repair_and_a_missed_generation() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING);
    cluster.lose_rows(3, 1);
    cluster.start(3);
    cluster.run_until(|cluster| cluster.count(Event::CopyInstalled) > 0);
    cluster.stall_store(3, ms(100));
    cluster.run_for(ms(50));
    cluster.pause(3, ms(30_000));
    let before = cluster.watched("loads-after-a-repair");
    cluster.run_for(ms(100));
    cluster.commit(1, &["k0"]);
    move_range(&mut cluster, 1, 1, 4);
    move_range(&mut cluster, 1, 4, 1);
    let copies = cluster.count(Event::CopyInstalled);
    cluster.run_until(|cluster| cluster.node(3).map().unwrap().epoch() == cluster.map().epoch());
    assert!(cluster.watched("loads-after-a-repair") > before);
    cluster.run_until(|cluster| cluster.count(Event::CopyInstalled) > copies);
    cluster.finish();
}

/// All replicas have the same wrong balance, so none can expose another. Only the ledger's own sum does.
#[test]
fn the_ledger_catches_a_wrong_sum_on_which_all_replicas_agree() {
    let add_to = |balance| {
        let mut cluster = tallies::opened(plan(&[&[1, 2, 3]]));
        cluster.start_backup(OPERATOR, ms(1000));
        cluster.run_for(FORGETTING * 2);
        (1..=3).for_each(|machine| cluster.tamper(machine, "k0", balance));
        tallies::add(&mut cluster, 7, &[("k0", 5)]);
        cluster.run_for(FORGETTING * 2);
    };
    add_to("100");
    let breach = std::panic::catch_unwind(|| add_to("101")).unwrap_err().downcast::<String>().unwrap();
    assert!(
        breach.starts_with("false slice") && breach.contains("106") && breach.contains("105"),
        "{breach}"
    );
}
