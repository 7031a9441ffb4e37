//! A copy goes on from its last checkpoint when its receiver restarts.

use std::cell::Cell;
use std::rc::Rc;

use tessera_protocol::message::Piece;
use tessera_protocol::report::Event;

use super::bookmarks::{LISTS, copied, interrupted_once, is_installed, with_a_hole};
use super::*;

/// Each incarnation of 3 gets about 1,000 bytes, and its disk the time to stage those.
#[track_caller]
fn ends_in_spite_of(mut cluster: Script, fault: impl Fn(&mut Script)) {
    for incarnations in 1.. {
        cluster.run_until(|cluster| is_installed(cluster) || copied(cluster) > 1000);
        if is_installed(&cluster) {
            break;
        }
        assert!(incarnations < 30, "no copy ends");
        [1, 2].into_iter().for_each(|source| cluster.hang_chunks(source, ms(20)));
        cluster.run_for(ms(10));
        fault(&mut cluster);
        cluster.start(3);
    }
    cluster.finish();
}

/// 1 is dead, and 3 has a checkpoint of a copy from 2.
fn begun() -> Script {
    let mut cluster = interrupted_once();
    cluster.destroy(1);
    cluster.run_for(ms(100));
    cluster.start(2);
    cluster
}

/// 3 needs a copy of a range that does well without it.
fn dispensable() -> Script {
    let mut plan = plan(&[&[1, 2, 3]]);
    (plan.limits.chunk_bytes, plan.backlog_bytes) = (128, 0);
    let mut cluster = Script::with(plan);
    cluster.kill(3);
    (0..LISTS).for_each(|number| cluster.commit(1, &[&format!("k0.{number}")]));
    cluster.run_for(FORGETTING * 2);
    cluster.start(3);
    cluster
}

/// `k0.0` is in the first chunk, and `k0.99` far behind it.
#[test]
fn a_copy_has_what_was_written_in_each_incarnation_of_its_receiver() {
    ends_in_spite_of(begun(), |cluster| {
        cluster.run_until(|cluster| cluster.report(2).serving);
        cluster.hang_chunks(2, ms(500));
        cluster.commit(2, &["k0.0", "k0.99"]);
        cluster.kill(3);
    });
}

#[test]
fn a_copy_ends_though_both_its_ends_keep_restarting() {
    ends_in_spite_of(begun(), |cluster| {
        cluster.kill(2);
        cluster.kill(3);
        cluster.start(2);
    });
}

#[test]
fn a_large_hole_is_mended_though_its_replica_keeps_restarting() {
    ends_in_spite_of(with_a_hole("k0.1", "k0.9"), |cluster| cluster.kill(3));
}

#[test]
fn a_copy_of_an_idle_range_with_a_majority_outlasts_power_cuts_of_its_receiver() {
    ends_in_spite_of(dispensable(), |cluster| cluster.crash(3));
}

/// No floor covers the thousand attempts yet.
#[test]
fn large_bookmarks_are_set_less_often_and_the_copy_goes_on_from_them() {
    let mut plan = plan(&[&[1, 2, 3]]);
    (plan.limits.chunk_bytes, plan.timing.fence) = (4096, ms(5000));
    let mut cluster = Script::with(plan);
    (0..1000).for_each(|number| cluster.commit(1, &[&format!("k0.{}", number % LISTS)]));
    let counts = Rc::new([Cell::new(0), Cell::new(0)]);
    let counters = counts.clone();
    cluster.hold_messages(move |_, message| {
        if let Message::Range(_, ToRange::Piece { piece, .. }) = message {
            counters[0].update(|chunks| chunks + u32::from(matches!(**piece, Piece::Rows(_, true))));
            counters[1].update(|bookmarks| bookmarks + u32::from(matches!(**piece, Piece::Bookmark(_))));
        }
        false
    });
    cluster.lose_rows(3, 1);
    for _ in 0..3 {
        cluster.start(3);
        counts.iter().for_each(|count| count.set(0));
        cluster.run_until(|cluster| copied(cluster) > 40_000);
        cluster.kill(3);
    }
    assert!((1..=counts[0].get() / 2).contains(&counts[1].get()), "{counts:?}");
    cluster.start(3);
    cluster.finish();
}

/// The others forget each write without 3, so only the source's retained tail has it.
#[test]
fn a_copy_of_a_busy_range_with_a_majority_outlasts_restarts_of_its_receiver() {
    ends_in_spite_of(dispensable(), |cluster| {
        cluster.kill(3);
        cluster.commit(2, &["k0.0"]);
        cluster.run_for(FORGETTING);
    });
}

/// Each is a new row in a chunk that is staged already, so no later write or chunk brings it.
#[test]
fn a_copy_has_every_write_that_was_forgotten_while_its_receiver_was_down() {
    let mut cluster = dispensable();
    for absence in 0..3 {
        cluster.run_until(|cluster| copied(cluster) > 1000);
        [1, 2].into_iter().for_each(|source| cluster.hang_chunks(source, ms(20)));
        cluster.run_for(ms(10));
        cluster.kill(3);
        cluster.commit(2, &[&format!("k0.0{absence}")]);
        cluster.run_for(FORGETTING);
        cluster.start(3);
    }
    cluster.run_until(|cluster| cluster.stored_value(3, "k0.1").is_some());
    assert!((0..3).all(|absence| cluster.stored_value(3, &format!("k0.0{absence}")).is_some()));
    assert_eq!(cluster.count(Event::CopyAbandoned), 0);
    cluster.finish();
}

#[test]
fn a_checkpoint_is_dropped_if_a_write_behind_it_is_forgotten() {
    let mut cluster = interrupted_once();
    cluster.run_for(ms(100));
    cluster.kill(3);
    cluster.start(2);
    cluster.run_until(|cluster| cluster.report(2).serving);
    cluster.commit(2, &["k0.0"]);
    cluster.run_for(FORGETTING * 2);
    let abandoned = cluster.count(Event::CopyAbandoned);
    cluster.start(3);
    cluster.run_until(is_installed);
    assert!(cluster.count(Event::CopyAbandoned) > abandoned);
    cluster.finish();
}

/// No incarnation of 3 lasts as long as it would wait for 2 to go on.
#[test]
fn a_checkpoint_from_which_its_source_never_goes_on_is_given_up() {
    let mut cluster = begun();
    cluster.discard_messages(
        |_, message| matches!(message, Message::Range(_, ToRange::WantCopy(request)) if request.from.is_some()),
    );
    for _ in 0..12 {
        cluster.kill(3);
        cluster.start(3);
        cluster.run_for(ms(5000));
    }
    assert!(is_installed(&cluster));
    cluster.finish();
}
