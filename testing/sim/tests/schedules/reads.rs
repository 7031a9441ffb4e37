//! A read that waits holds up no other request, and does not wait for results that will never come.

use tessera_map::Change;
use tessera_model::Key;
use tessera_protocol::Limits;

use super::tallies::{leave_in_doubt, opened};
use super::*;

#[test]
fn reads_that_share_a_stalled_attempt_leave_room_for_other_ranges() {
    let limits = Limits { requests: 256, ..Limits::default() };
    let mut cluster = opened(Plan { limits, ..plan(&[&[1, 2, 3], &[5, 6, 7], &[1, 2, 3]]) });
    leave_in_doubt(&mut cluster);
    cluster.crash(8);
    for _ in 0..200 {
        cluster.get(1, &["k0"]);
        cluster.run_for(ms(20));
        let payment = tallies::add(&mut cluster, 1, &[("k2", 1)]);
        assert_eq!(cluster.await_reply(payment).err(), None);
    }
    cluster.finish();
}

/// One of the delays has the replica answer just after the coordinator has turned to consensus.
#[test]
fn a_read_that_its_replica_answers_late_leaves_no_attempt_undecided() {
    for delay in 36..56 {
        let mut cluster = cluster(&[&[1, 2, 3]]);
        cluster.commit(1, &["k0"]);
        cluster.run_for(FORGETTING);
        (1..=3).for_each(|machine| cluster.delay(machine, ms(delay)));
        let reads = [(); 3].map(|()| {
            cluster.run_for(ms(7));
            cluster.get(1, &["k0"])
        });
        assert!(reads.into_iter().all(|read| cluster.await_reply(read).is_ok()));
        (1..=3).for_each(|machine| cluster.delay(machine, Duration::ZERO));
        cluster.run_for(ms(200));
        let write = cluster.append(2, &["k0"]);
        let wait = cluster.await_wait(write);
        assert!(wait < ms(20), "{wait:?} after a delay of {delay} ms");
        cluster.finish();
    }
}

/// Only 3 was to give the results, and there the read still waits for a write.
#[test]
fn a_read_is_answered_after_its_node_was_paused_through_a_split() {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.timing.request = ms(30_000);
    let mut cluster = Script::with(unverified(plan));
    cluster.commit(3, &["k0"]);
    let unheard = cluster.withhold(4, &[3], pre_accept);
    cluster.commit(4, &["k0"]);
    let read = cluster.get(3, &["k0", "k0.1"]);
    cluster.run_for(ms(5));
    let away = cluster.isolate(&[3]);
    cluster.pause(3, ms(8000));
    cluster.propose(OPERATOR, Change::Split(Key::new("k0.5")));
    cluster.run_for(ms(7999));
    [away, unheard].into_iter().for_each(|rule| cluster.lift(rule));
    assert!(cluster.await_reply(read).is_ok());
    assert!((ms(8000)..ms(11_000)).contains(&cluster.await_wait(read)));
    cluster.finish();
}

#[test]
fn a_read_that_waits_for_a_key_in_doubt_lets_go_of_its_other_keys_when_its_call_has_ended() {
    let mut cluster = opened(plan(&[&[1, 2, 3], &[5, 6, 7]]));
    leave_in_doubt(&mut cluster);
    cluster.crash(8);
    let read = cluster.get(4, &["k0", "k0.other"]);
    assert!(cluster.await_reply(read).is_err());
    cluster.run_for(ms(500));
    let payment = tallies::add(&mut cluster, 1, &[("k0.other", 1)]);
    assert_eq!(cluster.await_reply(payment).err(), None);
    cluster.finish();
}
