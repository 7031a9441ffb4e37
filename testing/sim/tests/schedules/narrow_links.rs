//! Catching up over a link that takes seconds for what a node asks for at once.

use tessera_model::{Key, Operation, Value};
use tessera_protocol::report::{Condition, Event};

use super::*;

/// 10 Mbit/s.
const BYTES_PER_SECOND: u64 = 1_250_000;

/// Returns their bytes.
fn put_values(cluster: &mut Script, ranges: usize, values: usize, bytes: usize) -> u64 {
    for number in 0..values {
        let key = Key::new(format!("k{}/{number}", number % ranges));
        let call = cluster.write(1, vec![], vec![Operation::Put(key, Value::new(vec![b'x'; bytes]))]);
        cluster.await_reply(call).unwrap();
    }
    cluster.run_for(FORGETTING * 2);
    (values * bytes) as u64
}

#[test]
fn a_node_that_returns_behind_a_narrow_link_is_sent_little_more_than_it_missed() {
    for ranges in [1, 4] {
        let mut cluster =
            Script::with(Plan { backlog_bytes: 1 << 30, ..plan(&vec![&[1, 2, 3][..]; ranges]) });
        cluster.kill(3);
        let missed = put_values(&mut cluster, ranges, 12, 1_000_000);
        cluster.narrow(3, BYTES_PER_SECOND / 2);
        cluster.start(3);
        cluster.run_for(Duration::from_secs(4 * missed / BYTES_PER_SECOND));
        // Until it knows how long blocks take, each range also asks its other source.
        let spare = (2 * ranges as u64 + 1) * 1_000_000;
        assert!(cluster.carried(3) < missed + spare, "{ranges} ranges: {} bytes", cluster.carried(3));
        assert!(cluster.report(3).ranges.iter().all(|range| range.condition == Condition::Current));
        assert_eq!(cluster.stored_rows(3), cluster.stored_rows(1));
    }
}

#[test]
fn a_move_over_a_narrow_link_sends_its_range_about_once() {
    for rate in [BYTES_PER_SECOND, BYTES_PER_SECOND / 10] {
        let mut cluster = cluster(&[&[1, 2, 3]]);
        let bytes = put_values(&mut cluster, 1, 120, 100_000);
        cluster.narrow(4, rate);
        cluster.begin_move(OPERATOR, 1, 3, 4);
        cluster.run_for(Duration::from_secs(10 + 2 * bytes / rate));
        assert!(cluster.carried(4) < bytes * 3 / 2, "at {rate}: {} bytes", cluster.carried(4));
        assert_eq!(cluster.count(Event::MoveTurnedBack), 0);
        assert!(cluster.map().moving().next().is_none() && replica(&cluster, 4).is_some());
    }
}

/// `copy-window-floods`. All else that the learner is sent waits behind the pieces.
#[test]
fn a_copy_leaves_a_narrow_link_usable() {
    Script::with_and_without_early_parts(|| {
        let mut cluster = cluster(&[&[1, 2, 3], &[5, 6, 7]]);
        put_values(&mut cluster, 1, 120, 100_000);
        cluster.narrow(4, BYTES_PER_SECOND / 2);
        cluster.begin_move(OPERATOR, 1, 3, 4);
        cluster.run_for(ms(8000));
        let read = cluster.get(4, &["k1"]);
        let wait = cluster.await_wait(read);
        assert!(matches!(cluster.reply(read), Some(Ok(_))));
        assert!(cluster.map().moving().next().is_some() && wait < ms(1500), "{wait:?}");
    });
}

/// `snapshot-window-floods`. All else that the reading node is sent waits behind the pages.
#[test]
fn a_snapshot_leaves_a_narrow_link_usable() {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.limits.chunk_bytes = 512 << 10;
    let mut cluster = Script::with(plan);
    put_values(&mut cluster, 1, 3000, 1000);
    let snapshot = cluster.snapshot(4);
    cluster.narrow(4, BYTES_PER_SECOND * 2);
    cluster.keep_reading(4, snapshot);
    cluster.run_for(ms(1000));
    for _ in 0..8 {
        let read = cluster.get(4, &["k1"]);
        let wait = cluster.await_wait(read);
        assert!(cluster.is_reading(snapshot) && wait < ms(200), "{wait:?}");
    }
}

/// `snapshot-page-sent-twice`. The page takes seconds to cross.
#[test]
fn a_page_of_a_snapshot_crosses_a_narrow_link_once_from_each_replica() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let bytes = put_values(&mut cluster, 1, 1, 1_000_000);
    let snapshot = cluster.snapshot(4);
    cluster.narrow(4, BYTES_PER_SECOND / 2);
    cluster.read_snapshot(4, snapshot).unwrap();
    cluster.run_for(ms(20_000));
    assert!(cluster.carried(4) < bytes * 7 / 2, "{} bytes", cluster.carried(4));
}
