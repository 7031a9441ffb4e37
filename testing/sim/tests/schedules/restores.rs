//! A machine is set back with its memory, and its hypervisor says so. Without that word the same stories lose a write
//! in `irreparable.rs`, and hide the rollback in `rollback.rs`.

use super::irreparable::has_both_writes_or_refuses;
use super::*;

/// The node ends before it has said anything, and its anchor does not count at the next start.
fn notice_the_restore(cluster: &mut Script, machine: u32) {
    cluster.swap_machines(machine);
    cluster.start(machine);
}

#[test]
fn a_restore_that_counts_as_a_reboot_loses_nothing_beside_an_absent_witness() {
    let [snapshot, mut cluster] = [(); 2].map(|()| strict(&[1, 2, 3]));
    cluster.isolate(&[1, 2, 3]);
    let missed = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.kill(1);
    cluster.run_for(ms(1));
    cluster.roll_back_to(2, snapshot);
    notice_the_restore(&mut cluster, 2);
    cluster.lift(missed);
    has_both_writes_or_refuses(&mut cluster);
    cluster.start(1);
    cluster.run_for(ms(5000));
    assert_eq!(cluster.read(3, "k0"), "1,2,");
}

#[test]
fn a_restore_that_counts_as_a_reboot_loses_nothing_beside_a_listener_whenever_the_node_is_killed() {
    for commits in (0..400).step_by(40) {
        let (mut cluster, [absence, missed]) = rollback::roll_back_beside_a_listener();
        notice_the_restore(&mut cluster, 2);
        (0..commits).for_each(|_| cluster.commit(4, &["k1"]));
        cluster.kill(2);
        cluster.start(2);
        cluster.lift(missed);
        has_both_writes_or_refuses(&mut cluster);
        cluster.lift(absence);
        cluster.run_for(ms(10_000));
        assert_eq!(cluster.read(3, "k0"), "1,2,");
    }
}
