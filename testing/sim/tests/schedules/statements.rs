//! Scans that ask too much of the disks are refused, and cost the writers nothing.

use tessera_model::{Answer, Failure, Key, Operation, Request, RequestId, Scan, Span, Transaction, Value};
use tessera_protocol::Limits;
use tessera_protocol::report::Event;
use tessera_sim::Trace;

use super::*;

const REPLICAS: [u32; 3] = [1, 2, 3];
/// It holds no range.
const OUTSIDER: u32 = 4;

fn scan() -> Operation {
    Operation::Scan(Scan { span: Span::data(), limit: 10, reverse: false })
}

fn statement() -> Request {
    Request::Transact(Transaction { operations: vec![scan()], ..Transaction::default() })
}

fn with_slow_scans(limits: Limits) -> Script {
    slowly_scanning(Plan { limits, ..Plan::calm(4, &[&REPLICAS]) })
}

fn slowly_scanning(plan: Plan) -> Script {
    let mut cluster = Script::traced(plan, Trace::default());
    cluster.commit(OUTSIDER, &["k0"]);
    cluster.run_for(ms(100));
    REPLICAS.into_iter().for_each(|machine| cluster.slow_scans(machine, ms(2000)));
    cluster
}

#[test]
fn a_slow_scan_does_not_keep_writes_from_the_store() {
    let mut cluster = with_slow_scans(Limits { unstored_bytes: 64 << 10, ..Limits::default() });
    let slow = cluster.submit(OUTSIDER, statement());
    for _ in 0..200 {
        cluster.commit(OUTSIDER, &["k0"]);
    }
    assert!(cluster.reply(slow).is_none());
    assert!(cluster.await_reply(slow).is_ok());
    cluster.finish();
}

#[test]
fn statements_that_would_wait_for_the_disks_are_refused_unvoted() {
    for coordinator in [1, OUTSIDER] {
        let mut cluster = with_slow_scans(Limits::default());
        for _ in 0..30 {
            cluster.submit(coordinator, statement());
            cluster.run_for(ms(10));
        }
        let applied = replica(&cluster, 1).unwrap().applied;
        let refused = cluster.submit(coordinator, statement());
        assert_eq!(cluster.await_reply(refused), Err(Failure::Overloaded));
        cluster.run_for(ms(50));
        assert_eq!(replica(&cluster, 1).unwrap().applied, applied);

        let id = Some(RequestId { home: Key::new("k0"), uuid: cluster.fresh_uuid() });
        let operations = vec![scan(), Operation::Append(Key::new("k0"), Value::new("more,"))];
        let payment =
            cluster.submit(coordinator, Request::Transact(Transaction { id, guards: vec![], operations }));
        assert!(cluster.await_reply(payment).is_ok());

        let later = cluster.submit(coordinator, statement());
        assert!(cluster.await_reply(later).is_ok());
        cluster.finish();
    }
}

#[test]
fn a_burst_of_statements_leaves_room_for_writers() {
    let mut cluster = with_slow_scans(Limits::default());
    for _ in 0..1000 {
        cluster.submit(1, statement());
    }
    let write = cluster.append(1, &["k0"]);
    assert!(cluster.await_wait(write) < ms(20));
    assert!(cluster.await_reply(write).is_ok());
    cluster.finish();
}

#[test]
fn a_scan_whose_rows_are_cleared_under_it_is_run_again() {
    for verifies_all_writes in [false, true] {
        let mut cluster = slowly_scanning(Plan { verifies_all_writes, ..Plan::calm(4, &[&REPLICAS]) });
        [2, 3].into_iter().for_each(|machine| cluster.slow_scans(machine, ms(0)));
        let slow = cluster.submit(1, statement());
        cluster.run_for(ms(20));
        cluster.begin_move(2, 1, 1, OUTSIDER);
        let Ok(Answer::Ran { results, .. }) = cluster.await_reply(slow) else { panic!("it did not run") };
        assert_eq!(results[0].entries.len(), 1);
        // A scan that needs two replicas has its answer from the others.
        assert_eq!(cluster.count(Event::Retried), u64::from(!verifies_all_writes));
        cluster.finish();
    }
}

/// It also writes, so it cannot run again.
#[test]
fn a_write_whose_scan_has_lost_its_rows_is_not_answered_with_an_empty_page() {
    let mut cluster = Script::with(unverified(Plan { backlog_bytes: 0, ..plan(&[&[1, 2, 3]]) }));
    cluster.commit(1, &["k0"]);
    cluster.slow_scans(1, ms(4500));
    let slow = cluster.write(1, vec![], vec![Operation::Put(Key::new("k0.a"), Value::new("1")), scan()]);
    cluster.run_for(ms(20));
    cluster.slow_scans(1, ms(0));
    let away = cluster.cut(&[1], &[2, 3]);
    cluster.commit(2, &["k0"]);
    cluster.run_for(FORGETTING);
    cluster.lift(away);
    let reply = cluster.await_reply(slow);
    assert_eq!(cluster.count(Event::CopyInstalled), 1);
    assert!(matches!(reply, Ok(Answer::Recorded(_)) | Err(Failure::Unknown)), "{reply:?}");
}

/// No generation retires here, so the results would be confirmed.
#[test]
fn a_scan_whose_rows_are_replaced_under_it_is_run_again() {
    for verifies_all_writes in [false, true] {
        let mut cluster = Script::with(Plan { verifies_all_writes, backlog_bytes: 0, ..plan(&[&[1, 2, 3]]) });
        cluster.commit(1, &["k0"]);
        cluster.slow_scans(1, ms(4500));
        let slow = cluster.submit(1, statement());
        cluster.run_for(ms(20));
        cluster.slow_scans(1, ms(0));
        let away = cluster.cut(&[1], &[2, 3]);
        cluster.commit(2, &["k0"]);
        cluster.run_for(FORGETTING);
        cluster.lift(away);
        let Ok(Answer::Ran { results, .. }) = cluster.await_reply(slow) else { panic!("it did not run") };
        assert_eq!(results[0].entries.len(), 1);
        if !verifies_all_writes {
            assert_eq!([Event::CopyInstalled, Event::Retried].map(|event| cluster.count(event)), [1, 1]);
        }
        cluster.finish();
    }
}
