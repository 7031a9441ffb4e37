//! A transaction is stuck for so long that the logs of its range pass their budget.

use tessera_model::Value;

use super::super::tallies::{add, opened};
use super::*;

const BUDGET: u64 = 256 << 10;

/// Later adds pass the one that is stuck, so their sums are put right from what was parked.
fn with_parked_logs() -> Script {
    let mut plan = plan(&[&[1, 2, 3], &[4, 5, 6]]);
    (plan.backup.log_bytes, plan.limits.chunk_bytes) = (BUDGET, 1 << 10);
    let mut cluster = opened(plan);
    cluster.start_backup(OPERATOR, TICK);
    withhold_parts(&mut cluster);
    add(&mut cluster, 7, &[("k0", 1), ("k1", -1)]);
    for _ in 0..240 {
        cluster.run_for(TICK / 4);
        let put = Operation::Put(Key::new("k0x"), Value::new([7; 4 << 10]));
        cluster.write(7, vec![], vec![put, Operation::QuietAdd(Key::new("k0"), 100)]);
    }
    assert!(cluster.count(Event::TallyPassed) > 0 && cluster.log_bytes(1) < BUDGET);
    cluster
}

/// `C4-never-parked`, `C4-parked-forgotten`, `C5-skips-passers`, `C5-skips-nothing`.
#[test]
fn logs_are_parked_and_read_back_about_twice_through_power_cuts_and_an_outage() {
    let mut cluster = with_parked_logs();
    let (files, _) = cluster.parked();
    restart(&mut cluster, &[1, 2, 3]);
    cluster.take_archive_away(TICK * 10);
    cluster.lift_all();
    catch_up(&mut cluster);
    cluster.run_for(TICK * 10);
    let (left, fetches) = cluster.parked();
    assert!(
        left == 0 && (1..3 * files as u64).contains(&fetches),
        "{left} of {files} are left after {fetches}"
    );
    finish_without_a_gap(cluster);
}
