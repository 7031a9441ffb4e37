//! A holder that is hard to feed: its link is slow, its disk is full, or it is behind.

use tessera_protocol::report::{Condition, Event, Obstacle};
use tessera_protocol::{Failure, Key, Operation, Request, RequestId, Transaction, Value};

use super::*;

const ROW_BYTES: usize = 1000;

/// Offers a row through machine 1 every 5 ms, each once.
#[derive(Default)]
struct Writer {
    calls: Vec<usize>,
}

impl Writer {
    fn write(&mut self, cluster: &mut Script, rows: usize) {
        for _ in 0..rows {
            let key = Key::new(format!("k{}", self.calls.len().reverse_bits()));
            let id = Some(RequestId { home: key.clone(), uuid: cluster.fresh_uuid() });
            let operations = vec![Operation::Append(key, Value::new("x".repeat(ROW_BYTES) + ","))];
            self.calls
                .push(cluster.submit(1, Request::Transact(Transaction { id, guards: vec![], operations })));
            cluster.run_for(ms(5));
        }
    }

    /// The longest run of refusals. Any other failure, or a call that is kept waiting, is wrong.
    fn longest_refusal(&self, cluster: &Script) -> usize {
        let replies: Vec<_> =
            self.calls.iter().map(|&call| cluster.reply(call).expect("no call waits")).collect();
        assert!(replies.iter().all(|reply| matches!(reply, Ok(_) | Err(Failure::Overloaded))));
        replies.split(|reply| reply.is_ok()).map(<[_]>::len).max().unwrap_or_default()
    }
}

/// Fills a range with 1 MB, and moves it at this rate while 200 kB are offered a second.
fn move_under_load(copy_bytes_per_second: u64) -> (Duration, usize) {
    let mut plan = plan(&[&[1, 2, 3]]);
    (plan.limits.chunk_bytes, plan.limits.tail_bytes) = (8 << 10, 256 << 10);
    plan.settings.copy_bytes_per_second = copy_bytes_per_second;
    let (mut cluster, mut writer) = (Script::with(plan), Writer::default());
    writer.write(&mut cluster, 1000);
    cluster.begin_move(OPERATOR, 1, 3, 4);
    let mut took = Duration::ZERO;
    while cluster.map().moving().next().is_some() && took < ms(60_000) {
        writer.write(&mut cluster, 20);
        took += ms(100);
    }
    let refusal = writer.longest_refusal(&cluster);
    cluster.finish();
    (took, refusal)
}

#[test]
fn writers_that_outrun_the_link_are_slowed_evenly_and_the_move_ends() {
    let (took, refusal) = move_under_load(100_000);
    assert!(took < ms(16_000) && (1..200).contains(&refusal), "{took:?}, {refusal} refusals in a row");
}

#[test]
fn writers_that_fit_in_the_tail_are_not_slowed() {
    assert_eq!(move_under_load(1_200_000).1, 0);
}

/// Four copies have three sources between them.
#[test]
fn copies_from_one_source_take_turns() {
    let mut plan = plan(&[&[1, 2, 3][..]; 4]);
    (plan.limits.chunk_bytes, plan.settings.copy_bytes_per_second) = (4 << 10, 40_000);
    let mut cluster = Script::with(plan);
    for row in 0..800 {
        let key = Key::new(format!("k{}.{row}", row % 4));
        let id = Some(RequestId { home: key.clone(), uuid: cluster.fresh_uuid() });
        let operations = vec![Operation::Append(key, Value::new("x".repeat(ROW_BYTES) + ","))];
        cluster.submit(1, Request::Transact(Transaction { id, guards: vec![], operations }));
        cluster.run_for(ms(1));
    }
    (1..=4).for_each(|range| cluster.begin_move(OPERATOR, range, 3, 3 + range as u32));
    let copied = |cluster: &Script| {
        [4, 5, 6, 7].map(|taker| cluster.report(taker).ranges[0].copy.as_ref().unwrap().bytes)
    };
    cluster.run_for(ms(1000));
    let before = copied(&cluster);
    cluster.run_for(ms(2000));
    let after = copied(&cluster);
    assert!(before.iter().zip(after).all(|(before, after)| after > before + 10_000), "{before:?}, {after:?}");
    cluster.finish();
}

#[test]
fn a_straggler_has_the_writers_slowed_and_takes_no_copy() {
    let mut plan = Plan { backlog_bytes: 4 << 20, ..plan(&[&[1, 2, 3]]) };
    (plan.limits.chunk_bytes, plan.limits.backlog_bytes) = (8 << 10, 3 << 20);
    let (mut cluster, mut writer) = (Script::with(plan), Writer::default());
    let absence = cluster.isolate(&[3]);
    writer.write(&mut cluster, 700);
    cluster.lift(absence);
    // It replays a block in each tenth of a second, which is a third of what is offered.
    for _ in 0..400 {
        let delay = cluster.hold(|parcel| parcel.from.0 == 3);
        writer.write(&mut cluster, 20);
        cluster.lift(delay);
    }
    assert_eq!(replica(&cluster, 3).unwrap().condition, Condition::Behind);
    assert!(writer.longest_refusal(&cluster) > 0);
    assert_eq!(cluster.count(Event::CopyInstalled) + cluster.count(Event::CopyAbandoned), 0);
    cluster.finish();
}

#[test]
fn a_copy_waits_for_room_and_says_so() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.commit(1, &["k0"]);
    cluster.cram(4, ms(2000));
    cluster.begin_move(OPERATOR, 1, 3, 4);
    cluster.run_for(ms(1000));
    assert!(matches!(replica(&cluster, 4).unwrap().waits_for, Some(Obstacle::Room(NodeId(4), _))));
    assert_eq!((cluster.count(Event::NoRoomForCopy), cluster.count(Event::CopyInstalled)), (1, 0));
    cluster.run_until(|cluster| cluster.map().moving().next().is_none());
    assert_eq!(cluster.read(4, "k0"), "1,");
    cluster.finish();
}

#[test]
fn a_replica_that_is_behind_sends_its_clients_elsewhere() {
    let mut cluster = cluster(&[&[1, 2, 3], &[1, 2, 3]]);
    let absence = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING);
    cluster.discard_messages(|_, message| asks_for_help(message));
    cluster.lift(absence);
    cluster.run_until(|cluster| replica(cluster, 3).unwrap().condition == Condition::Behind);
    cluster.run_for(ms(100));
    let call = cluster.append(3, &["k0"]);
    assert_eq!(cluster.await_reply(call), Err(Failure::NotServing));
    cluster.commit(3, &["k1"]);
    cluster.finish();
}
