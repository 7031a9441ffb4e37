//! Q6: reads that are fenced, so that the adds behind them can go on.

use tessera_model::{Request, Scan, Span, Transaction};
use tessera_protocol::message::{Notice, ToProposer};

use super::*;

#[test]
fn a_read_whose_coordinator_has_died_holds_up_no_add() {
    let mut cluster = bank(&[&[1, 2, 3], &[5, 6, 7]], 1 << 20);
    leave_in_doubt(&mut cluster);
    cluster.crash(8);
    cluster.get(4, &["k0"]);
    cluster.run_for(ms(2));
    cluster.crash(4);
    let passer = add(&mut cluster, 2, &[("k0", 1)]);
    assert!(cluster.await_reply(passer).is_ok(), "the read is in the way");
    assert!(cluster.await_wait(passer) < ms(50));
    cluster.finish();
}

#[test]
fn a_scan_whose_coordinator_has_died_holds_up_no_add() {
    let mut cluster = bank(&[&[1, 2, 3], &[5, 6, 7]], 1 << 20);
    leave_in_doubt(&mut cluster);
    cluster.crash(8);
    cluster.submit(
        4,
        Request::Transact(Transaction { operations: vec![statement()], ..Transaction::default() }),
    );
    cluster.run_for(ms(2));
    cluster.crash(4);
    let passer = add(&mut cluster, 2, &[("k0", 1)]);
    assert!(cluster.await_wait(passer) < ms(50) && verdict(&mut cluster, passer) == Verdict::Committed);
    cluster.finish();
}

/// `Q6-ledger-rows-wait`. The statement covers the account's ledger, and not its balance.
#[test]
fn a_statement_behind_a_ledger_row_in_doubt_is_withdrawn_for_the_transfers_behind_it() {
    let mut cluster = bank(&[&[1, 2, 3], &[5, 6, 7]], 1 << 20);
    let entry = |key: &str| Operation::Put(Key::new(key), 1.into());
    let credit = || Operation::QuietAdd(Key::new("k0"), 1);
    cluster.hold(|parcel| (5..=7).contains(&parcel.from.0));
    cluster.write(8, vec![], vec![entry("k1/1"), entry("k0/1"), credit()]);
    cluster.run_for(ms(2));
    cluster.crash(8);
    let ledger =
        Scan { span: Span { start: Key::new("k0/"), end: Key::new("k00") }, limit: 9, reverse: false };
    let operations = vec![Operation::Scan(ledger)];
    let read = cluster.submit(1, Request::Transact(Transaction { operations, ..Transaction::default() }));
    cluster.run_for(ms(2));
    let passer = cluster.write(2, vec![], vec![entry("k0/2"), credit()]);
    assert!(cluster.await_wait(passer) < ms(50) && verdict(&mut cluster, passer) == Verdict::Committed);
    assert_eq!(cluster.await_reply(read), Err(Failure::Overloaded));
    cluster.finish();
}

fn statement() -> Operation {
    Operation::Scan(Scan {
        span: Span { start: Key::new("k0"), end: Key::new("k0z") },
        limit: 9,
        reverse: false,
    })
}

/// `Q2-scan-wakes-first`. The scan is part of a write, so it stays in line until it is overdue. The add behind it is not the first of its queue.
#[test]
fn an_overdue_scan_makes_way_for_all_the_adds_that_are_calm() {
    let mut plan = plan(&[&[1, 2, 3], &[5, 6, 7]]);
    plan.timing.scan = Some(ms(100));
    let mut cluster = opened(plan);
    leave_in_doubt(&mut cluster);
    cluster.crash(8);
    cluster.write(4, vec![], vec![Operation::Put(Key::new("k0zz"), 1.into()), statement()]);
    cluster.run_for(ms(2));
    let passer = add(&mut cluster, 2, &[("k0", 1)]);
    assert!((ms(90)..ms(200)).contains(&cluster.await_wait(passer)));
    assert_eq!(verdict(&mut cluster, passer), Verdict::Committed);
    cluster.finish();
}

/// T adds to both accounts and has not reached `k1`. R, which 4 coordinates, waits for it on `k0`.
struct StuckRead {
    cluster: Script,
    read: usize,
    slow: RuleId,
}

impl StuckRead {
    fn new(guards: Vec<Guard>) -> Self {
        Self::under(true, guards)
    }

    fn under(verifies_all_writes: bool, guards: Vec<Guard>) -> Self {
        Self::on([&[1, 2, 3], &[5, 6, 7]], verifies_all_writes, guards)
    }

    fn on(ranges: [&'static [u32]; 2], verifies_all_writes: bool, guards: Vec<Guard>) -> Self {
        let mut cluster =
            opened(Plan { backlog_bytes: 1 << 20, verifies_all_writes, ..plan(&ranges).without_delegates() });
        let slow = cluster.hold(move |parcel| parcel.from.0 == 8 && ranges[1].contains(&parcel.to.0));
        cluster.discard_messages(|_, message| matches!(message, Message::Share(_, ToShare::Prepare(_))));
        add(&mut cluster, 8, &[("k0", 7), ("k1", 7)]);
        cluster.run_for(ms(1));
        cluster.pause(8, ms(100));
        let operations = vec![Operation::Get(Key::new("k0"))];
        let read = cluster.submit(4, Request::Transact(Transaction { id: None, guards, operations }));
        cluster.run_for(ms(2));
        Self { cluster, read, slow }
    }

    /// U passes R and is answered, and S then finds `k1` without T. 3 hears nothing of that, and nor does R's coordinator.
    fn pass(&mut self) {
        self.pass_unknown_to(&[3]);
    }

    fn pass_unknown_to(&mut self, unaware: &'static [u32]) {
        let cluster = &mut self.cluster;
        cluster.hold(|parcel| {
            !(3..=8).contains(&parcel.from.0)
                && !unaware.contains(&parcel.from.0)
                && unaware.contains(&parcel.to.0)
        });
        let unheard = cluster
            .discard_messages(|_, message| matches!(message, Message::Proposer(_, ToProposer::Confirmed(_))));
        commit(cluster, 9, &[("k0", 20)]);
        assert_eq!(row(cluster, 5, "k1").value, 100.into());
        cluster.run_for(ms(10));
        cluster.lift(unheard);
    }

    /// T commits, and 3 evaluates R. That has T without U, so the reference model would fit its answer into no order.
    fn finish(self) {
        let Self { mut cluster, read, slow } = self;
        let results = cluster.hold_messages(|parcel, message| parcel.to.0 == 4 && gives_part(message));
        cluster.lift(slow);
        cluster.run_until(|cluster| !cluster.held(results).is_empty());
        assert_eq!(cluster.reply(read), None);
        cluster.lift(results);
        _ = cluster.await_reply(read);
        cluster.finish();
    }
}

#[test]
fn a_read_that_was_passed_is_not_answered_from_a_replica_that_does_not_know() {
    let mut story = StuckRead::new(vec![]);
    story.pass();
    story.finish();
}

/// Only a balance of 107 gets as far as the second guard.
#[test]
fn a_read_that_was_passed_does_not_say_which_guard_has_failed() {
    let guard = |test| Guard { key: Key::new("k0"), test };
    let mut story = StuckRead::new(vec![guard(Test::Equals(107.into())), guard(Test::AtMost(0))]);
    story.pass();
    story.finish();
}

/// `Q6-answers-withdrawn`, `Q6-confirms-only-commits`. One replica's results are enough for a read.
#[test]
fn a_read_that_was_passed_is_not_answered_by_one_replica_either() {
    let guard = |test| Guard { key: Key::new("k0"), test };
    for guards in [vec![], vec![guard(Test::Equals(107.into())), guard(Test::AtMost(0))]] {
        let mut story = StuckRead::under(false, guards);
        story.pass();
        story.finish();
    }
}

/// The same two. A read now takes the results of two replicas, and of five, two may not know.
#[test]
fn a_read_that_was_passed_is_not_answered_from_two_replicas_that_do_not_know() {
    let guard = |test| Guard { key: Key::new("k0"), test };
    for guards in [vec![], vec![guard(Test::Equals(107.into())), guard(Test::AtMost(0))]] {
        let mut story = StuckRead::on([&[1, 2, 3, 10, 11], &[5, 6, 7, 9, 12]], true, guards);
        story.pass_unknown_to(&[3, 11]);
        story.finish();
    }
}

/// The coordinator's address leads to a new incarnation while U passes R, and then to the old one again, which hears only 3.
#[test]
fn the_old_incarnation_of_a_coordinator_does_not_answer_a_read_that_was_passed_in_its_new_one() {
    let [mut story, mut new, old] = [(); 3].map(|()| StuckRead::new(vec![]));
    new.cluster.kill(4);
    new.cluster.start(4);
    let apart = story.cluster.cut(&[4], &[3]);
    story.cluster.roll_back_to(4, new.cluster);
    story.pass();
    story.cluster.roll_back_to(4, old.cluster);
    story.cluster.lift(apart);
    story.cluster.cut(&[4], &[1, 2, 5, 6, 7, 8, 9, 10, 11, 12]);
    story.finish();
}

/// `Q6-by-share`. Its share in the first range only reads, but it pays in the second.
#[test]
fn an_attempt_that_writes_elsewhere_is_not_withdrawn() {
    let mut cluster = bank(&[&[1, 2, 3], &[5, 6, 7]], 1 << 20);
    let doubt = cluster.withhold(8, &[1, 2, 3], pre_accept);
    add(&mut cluster, 8, &[("k0", 7)]);
    cluster.run_for(ms(2));
    let guard = Guard { key: Key::new("k0"), test: Test::Equals(107.into()) };
    let payment = cluster.write(4, vec![guard], vec![Operation::QuietAdd(Key::new("k1"), 1)]);
    cluster.run_for(ms(2));
    let behind = add(&mut cluster, 2, &[("k0", 20)]);
    cluster.run_for(ms(200));
    assert_eq!(cluster.reply(behind), None);
    cluster.lift(doubt);
    assert_eq!(verdict(&mut cluster, payment), Verdict::Committed);
    cluster.finish();
}

fn is_confirm(message: &Message) -> bool {
    matches!(message, Message::Share(_, ToShare::Confirm))
}

/// `Q6-unfenced-across-ranges`. A writer could pass the read in one range and be answered, and a later one then come before it
/// in the other.
#[test]
fn only_a_read_across_ranges_takes_a_round_trip_to_be_confirmed() {
    let get = |key: &str| Operation::Get(Key::new(key));
    let scan = Operation::Scan(Scan { span: Span::of_prefix(b"k0."), limit: 10, reverse: false });
    for (operations, is_asked) in
        [([get("k0"), get("k0.other")], false), ([get("k0"), scan], false), ([get("k0"), get("k1")], true)]
    {
        let mut cluster = bank(&[&[1, 2, 3], &[1, 2, 3]], 1 << 20);
        let questions = cluster.hold_messages(|_, message| is_confirm(message));
        let transaction = Transaction { id: None, guards: vec![], operations: operations.into() };
        let read = cluster.submit(4, Request::Transact(transaction));
        cluster.run_for(ms(10));
        assert_eq!(
            (cluster.reply(read).is_none(), !cluster.held(questions).is_empty()),
            (is_asked, is_asked)
        );
        cluster.finish();
    }
}

/// `Q6-unfenced-always`, `Q6-unfenced-anyone`. Only 1 has fenced R. The results are its own and those of 2, while 3 has said
/// only that it has not fenced R.
#[test]
fn a_read_is_confirmed_unasked_only_by_a_quorum_that_sent_its_results_unfenced() {
    let mut cluster = bank(&[&[1, 2, 3], &[5, 6, 7]], 1 << 20);
    let doubt = leave_in_doubt(&mut cluster);
    let read = cluster.get(4, &["k0", "k0.other"]);
    cluster.run_for(ms(2));
    cluster.discard_messages(|parcel, message| {
        parcel.to.0 != 1 && matches!(message, Message::Share(_, ToShare::HoldsUp))
            || parcel.from.0 == 3 && parcel.to.0 == 4 && gives_part(message)
    });
    let fence = cluster.hold_messages(|parcel, message| {
        let is_of_reads = matches!(message, Message::Range(_, ToRange::Notice(Notice::Fenced { fence, .. })) if fence.scans.0 > 0);
        parcel.from.0 == 1 && is_of_reads
    });
    add(&mut cluster, 2, &[("k0", 20)]);
    cluster.run_until(|cluster| !cluster.held(fence).is_empty());
    let last = cluster
        .hold_messages(|parcel, message| (parcel.from.0, parcel.to.0) == (1, 4) && gives_part(message));
    let questions = cluster.hold_messages(|_, message| is_confirm(message));
    cluster.lift(doubt);
    cluster.run_until(|cluster| !cluster.held(last).is_empty());
    cluster.run_for(ms(100));
    cluster.lift(last);
    cluster.run_for(ms(1));
    assert!(cluster.reply(read).is_none() && !cluster.held(questions).is_empty());
    cluster.finish();
}

/// `Q6-withdraws-alone`. Only 1 has fenced R, so 2 and 3 could still confirm it.
#[test]
fn a_read_stays_in_line_until_a_quorum_has_fenced_it() {
    for way in BOTH_WAYS {
        let mut cluster = opened(way(plan(&[&[1, 2, 3], &[5, 6, 7]])));
        leave_in_doubt(&mut cluster);
        cluster.crash(8);
        cluster.get(4, &["k0"]);
        cluster.run_for(ms(2));
        cluster.discard_messages(|parcel, message| {
            parcel.to.0 != 1 && matches!(message, Message::Share(_, ToShare::HoldsUp))
        });
        let unheard = cluster.hold_messages(|parcel, message| {
        let is_of_reads = matches!(message, Message::Range(_, ToRange::Notice(Notice::Fenced { fence, .. })) if fence.scans.0 > 0);
        parcel.from.0 == 1 && is_of_reads
    });
        let passer = add(&mut cluster, 1, &[("k0", 20)]);
        cluster.run_until(|cluster| !cluster.held(unheard).is_empty());
        cluster.run_for(ms(20));
        assert_eq!(cluster.reply(passer), None);
        cluster.lift(unheard);
        assert_eq!(verdict(&mut cluster, passer), Verdict::Committed);
        cluster.finish();
    }
}

/// `Q6-slow-holder-fences`. The page waits on 3 for an add that the others have long applied, and another add waits behind it.
#[test]
fn a_replica_that_is_slow_on_a_busy_key_is_compared() {
    let mut cluster = bank(&[&[1, 2, 3]], 1 << 20);
    let slow = cluster.withhold(4, &[3], pre_accept);
    commit(&mut cluster, 4, &[("k0", 7)]);
    cluster.compare(5, 1);
    cluster.run_for(ms(2));
    commit(&mut cluster, 6, &[("k0", 20)]);
    cluster.run_for(ms(100));
    let confirmed = cluster
        .hold_messages(|_, message| matches!(message, Message::Proposer(_, ToProposer::Confirmed(true))));
    cluster.lift(slow);
    cluster.break_connection(3, 4);
    cluster.run_until(|cluster| cluster.held(confirmed).len() >= 3);
    assert_eq!(cluster.count(Event::ReadWithdrawn), 0);
    cluster.finish();
}

/// R reads both accounts, and waits for an exact write to `k1` that is slow to be decided. An add to `k0` waits for R.
fn behind_a_slow_write() -> (Script, RuleId, [usize; 2]) {
    let mut cluster = bank(&[&[1, 2, 3], &[5, 6, 7]], 1 << 20);
    let slow = cluster.withhold(8, &[5, 6, 7], pre_accept);
    cluster.write(8, vec![], vec![Operation::Put(Key::new("k1"), 1.into())]);
    cluster.run_for(ms(2));
    let read = cluster.get(4, &["k0", "k1"]);
    cluster.run_for(ms(2));
    let behind = add(&mut cluster, 2, &[("k0", 1)]);
    (cluster, slow, [read, behind])
}

/// `Q6-withdraws-slow-reads`.
#[test]
fn a_read_that_is_merely_slow_is_answered() {
    let (mut cluster, slow, [read, _]) = behind_a_slow_write();
    cluster.run_for(ms(60));
    cluster.lift(slow);
    cluster.kill(8);
    assert!(cluster.await_reply(read).is_ok());
    cluster.finish();
}

#[test]
fn a_read_that_is_stuck_in_another_range_is_withdrawn_in_the_end() {
    let (mut cluster, _, [read, behind]) = behind_a_slow_write();
    assert!(cluster.await_wait(behind) < ms(1000) && verdict(&mut cluster, behind) == Verdict::Committed);
    assert_eq!(cluster.await_reply(read), Err(Failure::Overloaded));
    cluster.finish();
}

/// An add to `k0` is late by 400 ms. A scan of both ranges waits for it, and another add waits for the scan.
fn a_wide_scan_is_answered(before: fn(&mut Script), after: fn(&mut Script)) {
    let mut cluster = bank(&[&[1, 2, 3], &[5, 6, 7]], 1 << 20);
    let late = cluster.hold(|parcel| (5..=7).contains(&parcel.from.0) && parcel.to.0 <= 3);
    add(&mut cluster, 8, &[("k0", 7), ("k1", 7)]);
    cluster.run_for(ms(30));
    before(&mut cluster);
    let span = Span { start: Key::new("k0"), end: Key::new("k1z") };
    let operations = vec![Operation::Scan(Scan { span, limit: 9, reverse: false })];
    let scan = cluster.submit(4, Request::Transact(Transaction { operations, ..Transaction::default() }));
    cluster.run_for(ms(2));
    after(&mut cluster);
    cluster.run_for(ms(2));
    let behind = add(&mut cluster, 2, &[("k0", 1)]);
    cluster.run_for(ms(400));
    cluster.lift(late);
    assert!(cluster.await_reply(scan).is_ok());
    assert_eq!(verdict(&mut cluster, behind), Verdict::Committed);
    assert_eq!(cluster.count(Event::ReadWithdrawn), 0);
    cluster.finish();
}

/// `Q6-wide-scans-yield`.
#[test]
fn a_scan_over_several_ranges_gets_its_turn_behind_an_add_that_was_passed() {
    a_wide_scan_is_answered(|cluster| commit(cluster, 2, &[("k0", 1)]), |_| {});
}

/// `Q6-fences-wide-scans`.
#[test]
fn a_scan_over_several_ranges_is_not_ended_by_the_fence_of_a_later_read() {
    a_wide_scan_is_answered(|_| {}, |cluster| _ = cluster.get(9, &["k0"]));
}

/// 3 is never asked for its vote, and fetches the scan's body from the others.
#[test]
fn a_scan_over_several_ranges_is_not_withdrawn_by_a_holder_that_has_not_voted_for_it() {
    let leave_out = |cluster: &mut Script| {
        cluster.discard_messages(|parcel, message| {
            parcel.from.0 == 4 && parcel.to.0 == 3 && pre_accept(message)
        });
    };
    a_wide_scan_is_answered(leave_out, |_| {});
}

/// `Q6-late-is-stuck`, `Q6-no-patience-with-late-adds`.
#[test]
fn a_balance_is_read_although_the_adds_of_one_node_are_always_late() {
    for (late, delay) in [(3, 40), (3, 100), (4, 70)] {
        let mut cluster = bank(&[&[1, 2, 3], &[5, 6, 7]], 1 << 20);
        cluster.delay(late, ms(delay));
        let mut reads = vec![];
        for beat in 0..300 {
            for machine in [1, 2, late] {
                add(&mut cluster, machine, &[("k0", 1)]);
                cluster.run_for(ms(5));
            }
            reads.extend((beat >= 100 && beat % 10 == 0).then(|| cluster.get(1, &["k0"])));
        }
        let answered = reads.into_iter().filter(|&read| cluster.await_reply(read).is_ok()).count();
        assert!(answered >= 18, "{answered} of 20 reads were answered, with {late} late by {delay} ms");
        cluster.delay(late, Duration::ZERO);
        cluster.finish();
    }
}
