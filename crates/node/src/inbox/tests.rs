use tessera_model::{Position, Request, Row, Transaction, Value, Version};
use tessera_protocol::disk::ReadId;
use tokio::sync::mpsc;

use super::*;
use crate::Origin;
use crate::requests::Stream;

/// Submits a batch, and returns the failure that it met in the inbox, if any.
fn submit(inbox: &Inbox, count: u64) -> Option<Failure> {
    submit_and_watch(inbox, count)()
}

fn submit_and_watch(inbox: &Inbox, count: u64) -> impl FnMut() -> Option<Failure> {
    let (sender, mut replies) = mpsc::unbounded_channel();
    let requests = (0..count).map(|tag| (tag, Request::Transact(Transaction::default()).into()));
    let stream = Stream { origin: Origin::local(), replies: sender };
    inbox.submit(Submission::Batch(requests.collect(), Arc::new(stream)), None);
    move || replies.try_recv().ok()?.pop()?.1.err()
}

#[test]
fn a_flood_of_requests_is_refused_and_holds_up_no_completion() {
    let inbox = Inbox::new(&Limits { requests: 100, ..Limits::default() });
    inbox.open();
    let mut oldest = submit_and_watch(&inbox, 10);
    (1..10).for_each(|_| assert_eq!(submit(&inbox, 10), None));
    assert_eq!([oldest(), submit(&inbox, 1), oldest()], [None, None, Some(Failure::Overloaded)]);
    inbox.complete([Completion::Synced(Position(1))]);

    let input = inbox.take(Capacity::ENDLESS);
    assert_eq!((input.completions.len(), input.submissions.len(), input.more), (1, 8, true));
    assert_eq!(submit(&inbox, 1), None);
}

#[tokio::test]
async fn a_backlog_of_envelopes_keeps_no_request_from_the_room_that_there_is() {
    let inbox = Inbox::new(&Limits::default());
    inbox.open();
    submit(&inbox, 1);
    for _ in 0..100 {
        inbox.deliver(vec![], TURN_PEER_BYTES).await;
    }
    let turn = (1..100).find(|_| !inbox.take(Capacity::ENDLESS).submissions.is_empty());
    assert_eq!(turn, Some(1));
}

#[test]
fn requests_wait_for_room_and_then_go_in_order() {
    let inbox = Inbox::new(&Limits::default());
    inbox.open();
    [10, 1].into_iter().for_each(|count| assert_eq!(submit(&inbox, count), None));
    let counts = |room| {
        inbox
            .take(Capacity { room, ..Capacity::ENDLESS })
            .submissions
            .iter()
            .map(|taken| taken.count)
            .collect::<Vec<_>>()
    };
    assert_eq!([0, 9, 11].map(counts), [vec![], vec![10], vec![1]]);
}

#[test]
fn requests_are_taken_only_while_a_node_runs() {
    let inbox = Inbox::new(&Limits::default());
    assert_eq!(submit(&inbox, 1), Some(Failure::NotServing));
    inbox.open();
    assert_eq!(submit(&inbox, 1), None);
    inbox.stop();
    assert_eq!(submit(&inbox, 1), Some(Failure::NotServing));
    let input = inbox.take(Capacity::ENDLESS);
    assert_eq!((input.submissions.len(), input.stop), (1, true));
}

#[test]
fn one_incarnation_never_hears_from_the_disk_of_another() {
    let inbox = Inbox::new(&Limits::default());
    inbox.open();
    inbox.complete([Completion::Synced(Position(1))]);
    inbox.close();
    inbox.complete([Completion::Synced(Position(2))]);
    inbox.open();
    assert!(inbox.take(Capacity::ENDLESS).completions.is_empty());
}

#[test]
fn loaded_rows_come_no_faster_than_they_are_taken() {
    let inbox = Inbox::new(&Limits::default());
    inbox.open();
    let row = Row::new(Value::new(vec![0; LOADED_BYTES_MAX / 4]), Version::default());
    let load = || inbox.complete_read(Completion::Loaded(vec![(ReadId(0), Some(row.clone()))]));
    std::thread::scope(|scope| {
        scope.spawn(|| (0..100).for_each(|_| load()));
        let take_late = |_| {
            std::thread::sleep(Duration::from_millis(20));
            inbox.take(Capacity::ENDLESS).completions.len()
        };
        let most = (0..5).map(take_late).max();
        inbox.close();
        assert!(most <= Some(5), "{most:?} rows waited");
    });
}

#[test]
fn scanned_rows_count_as_loaded_ones_do() {
    let inbox = Inbox::new(&Limits::default());
    inbox.open();
    let row = Row::new(Value::new(vec![0; 1000]), Version::default());
    let page =
        tessera_protocol::disk::Page { rows: vec![(tessera_model::Key::new("key"), row)].into(), next: None };
    inbox.complete_read(Completion::Scanned(ReadId(0), vec![page]));
    assert_eq!(inbox.state.lock().queues.loaded_bytes, 1003);
}

#[tokio::test]
async fn a_turn_with_lanes_takes_more() {
    let inbox = Inbox::new(&Limits::default()).for_lanes(4);
    inbox.open();
    for _ in 0..4 {
        inbox.deliver(vec![], TURN_PEER_BYTES).await;
    }
    assert_eq!([(); 2].map(|()| inbox.take(Capacity::ENDLESS).more), [true, false]);
}

#[test]
fn syncs_are_taken_in_order_during_a_turn_and_all_else_is_left_for_the_next() {
    let inbox = Inbox::new(&Limits::default());
    inbox.open();
    inbox.complete([
        Completion::Synced(Position(2)),
        Completion::Stored(Position(1)),
        Completion::Synced(Position(3)),
    ]);
    assert!(std::iter::from_fn(|| inbox.take_sync()).eq([2, 3].map(Position)));
    assert!(matches!(inbox.take(Capacity::ENDLESS).completions[..], [Completion::Stored(Position(1))]));
}
