//! A node votes for only so many appends to large values as it can soon write, and those that are stuck keep no others out.

use tessera_model::{Failure, Key, Operation, Value};

use super::*;

const COORDINATOR: u32 = 7;

fn with_lists(ranges: &[&[u32]], lists: &[String]) -> Script {
    let mut cluster = Script::with(unbundled(plan(ranges)));
    for list in lists {
        let fill = Operation::Append(Key::new(list), Value::new("x".repeat(1_000_000) + ","));
        let call = cluster.write(COORDINATOR, vec![], vec![fill]);
        assert!(cluster.await_reply(call).is_ok());
    }
    cluster.run_for(ms(5000));
    cluster
}

#[test]
fn a_burst_of_appends_over_many_ranges_has_one_bound() {
    let lists = Vec::from_iter((0..8).map(|range| format!("k{range}")));
    let mut cluster = with_lists(&[&[1][..]; 8], &lists);
    cluster.slow_stores(ms(10));
    let calls = Vec::from_iter((0..400).map(|number| cluster.append(COORDINATOR, &[&lists[number % 8]])));
    let failures = Vec::from_iter(calls.into_iter().filter_map(|call| cluster.await_reply(call).err()));
    assert!((130..=240).contains(&failures.len()), "{} failed", failures.len());
    assert!(failures.iter().all(|failure| *failure == Failure::Overloaded));
}

#[test]
fn a_burst_of_appends_in_one_range_leaves_room_for_another() {
    let mut cluster = with_lists(&[&[1], &[1]], &["k0".into(), "k1".into()]);
    cluster.slow_stores(ms(10));
    let burst = Vec::from_iter((0..200).map(|_| cluster.append(COORDINATOR, &["k0"])));
    cluster.run_until(|cluster| burst.iter().any(|&call| cluster.reply(call).is_some_and(Result::is_err)));
    cluster.commit(6, &["k1"]);
}

#[test]
fn appends_in_doubt_leave_room_for_the_other_keys_of_their_range() {
    let lists = Vec::from_iter((0..25).map(|number| format!("k0.{number}")));
    let mut cluster = with_lists(&[&[1], &[4, 5, 6]], &lists);
    cluster.hold(|parcel| (4..=6).contains(&parcel.from.0));
    for number in 0..160 {
        cluster.append(COORDINATOR, &[&lists[number % 24], &format!("k1.{number}")]);
        cluster.run_for(Duration::from_micros(100));
    }
    cluster.crash(COORDINATOR);
    cluster.run_for(ms(2000));
    assert!(replica(&cluster, 1).unwrap().records >= 64);
    (0..3).for_each(|_| cluster.commit(1, &[&lists[24]]));
}
