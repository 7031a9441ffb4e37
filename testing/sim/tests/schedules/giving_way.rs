//! No comparison waits behind a write in doubt while other writers wait for it.

use tessera_model::{Key, Operation, Verdict};
use tessera_protocol::report::Event;

use super::tallies::{add, leave_in_doubt, opened, verdict};
use super::*;

const RANGES: &[&[u32]] = &[&[1, 2, 3], &[5, 6, 7]];

fn pay(cluster: &mut Script, machine: u32, accounts: [&str; 2]) -> usize {
    cluster.write(machine, vec![], accounts.map(|key| Operation::Add(Key::new(key), 1)).to_vec())
}

fn leave_payment_in_doubt(cluster: &mut Script) {
    cluster.hold(|parcel| (5..=7).contains(&parcel.from.0));
    pay(cluster, 8, ["k0", "k1"]);
    cluster.run_for(ms(2));
    cluster.crash(8);
}

fn wait_of_another_payment(cluster: &mut Script) -> Duration {
    let call = pay(cluster, 2, ["k0/a", "k0/b"]);
    assert_eq!(verdict(cluster, call), Verdict::Committed);
    cluster.await_wait(call)
}

#[test]
fn a_page_is_given_up_once_a_write_before_it_proves_to_be_stuck() {
    let mut cluster = opened(plan(RANGES));
    leave_payment_in_doubt(&mut cluster);
    cluster.compare(1, 1);
    cluster.run_for(ms(10));
    let wait = wait_of_another_payment(&mut cluster);
    assert!(wait < ms(500), "{wait:?}");
    cluster.finish();
}

#[test]
fn the_scrubber_asks_for_no_page_with_a_stuck_write_and_makes_up_for_it() {
    let mut plan = plan(RANGES);
    plan.timing.compare_all = ms(2000);
    let mut cluster = opened(plan);
    leave_payment_in_doubt(&mut cluster);
    cluster.run_for(ms(500));
    for _ in 0..300 {
        let wait = wait_of_another_payment(&mut cluster);
        assert!(wait < ms(40), "{wait:?}");
        cluster.run_for(ms(20));
    }
    assert!(cluster.report(1).comparison.is_overdue);
    cluster.lift_all();
    cluster.run_until(|cluster| !cluster.report(1).comparison.is_overdue);
    cluster.finish();
}

/// The read finds no row where the other voters have one, and so calls for a trial.
#[test]
fn a_trial_behind_an_add_in_doubt_stops_no_other_add() {
    let mut cluster = opened(plan(RANGES));
    restart(&mut cluster, &[1]);
    restart(&mut cluster, &[1]);
    cluster.run_for(FORGETTING);
    cluster.plant(1, "k0", None);
    let parts = cluster
        .hold_messages(|parcel, message| parcel.to.0 == 4 && parcel.from.0 != 1 && gives_part(message));
    cluster.get(4, &["k0", "k0/a"]);
    cluster.run_for(ms(10));
    leave_in_doubt(&mut cluster);
    cluster.crash(8);
    cluster.lift(parts);
    cluster.run_for(ms(1000));
    let passer = add(&mut cluster, 2, &[("k0", 1)]);
    assert_eq!(verdict(&mut cluster, passer), Verdict::Committed);
    cluster.lift_all();
    cluster.run_for(FORGETTING);
    assert_eq!(cluster.read(1, "k0"), "108");
    cluster.run_until(|cluster| cluster.count(Event::Outvoted) == 1);
    cluster.finish();
}
