//! Rules whose breach random search takes long to find.

use tessera_map::Change;
use tessera_model::{Answer, Failure, Key, Operation, Request, Scan, Span, Transaction};
use tessera_protocol::message::{Message, ToRange, ToShare};
use tessera_protocol::report::Event;

use super::*;

/// R1. With 1 gone, 2 and 3 find an attempt that 3 never voted for. Only 2's accept tells them that
/// it committed.
#[test]
fn the_fast_path_needs_every_vote() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let absence = cluster.isolate(&[3]);
    cluster.discard_messages(|parcel, message| {
        parcel.from.0 == 1
            && matches!(message, Message::Share(_, ToShare::Decide(_) | ToShare::Delegated { .. }))
    });
    cluster.commit(1, &["k0"]);
    cluster.crash(1);
    cluster.lift(absence);
    restart(&mut cluster, &[2]);
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.finish();
}

/// R1. The votes of 4 and 5 come once the slow path has begun, and no accept ever does.
#[test]
fn a_late_vote_ends_the_slow_path_only_if_it_is_the_last_and_for_the_id() {
    for overtaken in [false, true] {
        let mut cluster = cluster(&[&[1, 2, 3, 4, 5]]);
        cluster.withhold(6, &[1, 2, 3, 4, 5], pre_accept);
        let delays = [4, 5].map(|late| cluster.hold(move |parcel| (parcel.from.0, parcel.to.0) == (6, late)));
        cluster.append(6, &["k0"]);
        cluster.run_for(ms(5));
        if overtaken {
            cluster.append(7, &["k0"]);
            cluster.run_for(ms(5));
        }
        let before = cluster.count(Event::FastPath);
        let decided = delays.map(|delay| {
            cluster.lift(delay);
            cluster.run_for(ms(2));
            cluster.count(Event::FastPath) > before
        });
        assert_eq!(decided, [false, !overtaken]);
        cluster.finish();
    }
}

/// R2. 6 never votes, so the second range can choose *invalid* by itself until it has accepted.
#[test]
fn a_commit_is_accepted_by_every_range() {
    let mut cluster = cluster(&[&[1, 2, 3], &[4, 5, 6]]);
    cluster.cut(&[4, 5, 6], &[1, 2, 3]);
    cluster.cut(&[6], &[7]);
    cluster.discard_messages(|parcel, message| {
        parcel.from.0 == 7 && parcel.to.0 > 3 && matches!(message, Message::Share(..)) && !pre_accept(message)
    });
    cluster.append(7, &["k0", "k1"]);
    cluster.run_until(|cluster| cluster.count(Event::InvalidByBallot) > 0);
    cluster.finish();
}

/// R3. As for the fast path, but 2's accept waits behind a sync that never ends.
#[test]
fn an_accept_is_synced_before_it_counts() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let absence = cluster.isolate(&[3]);
    let accept =
        cluster.hold_messages(|_, message| matches!(message, Message::Share(_, ToShare::Accept(..))));
    cluster.append(1, &["k0"]);
    cluster.run_until(|cluster| !cluster.held(accept).is_empty());
    cluster.stall_journal(2, ms(20));
    cluster.append(4, &["k0.1"]);
    cluster.run_for(ms(1));
    cluster.lift(accept);
    cluster.run_for(ms(10));
    cluster.crash(1);
    cluster.lift(absence);
    restart(&mut cluster, &[2]);
    cluster.read(3, "k0");
    cluster.finish();
}

/// R3 and R10. 3 reaches a floor on the strength of 1's fence, which neither 1 nor 2 knows. Then a
/// slow clock offers those two an id below it.
#[test]
fn a_fence_holds_through_a_restart() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.run_for(FORGETTING);
    cluster.set_clock(4, -1900);
    let absence = cluster.isolate(&[2]);
    cluster.commit(5, &["k0.1"]);
    cluster.discard(|parcel| parcel.from.0 == 3);
    cluster.run_for(ms(600));
    cluster.crash(1);
    cluster.lift(absence);
    cluster.discard_messages(|parcel, message| {
        parcel.from.0 == 2 && matches!(message, Message::Range(_, ToRange::Subscribe { .. }))
    });
    restart(&mut cluster, &[1]);
    cluster.append(4, &["k0"]);
    cluster.run_for(ms(20));
    cluster.finish();
}

/// R4. 1 and 3 have promised, and 3 had not voted, so *invalid* is on its way. The request for a vote reaches 3 only now.
#[test]
fn a_replica_that_has_promised_casts_no_vote() {
    let mut cluster = direct(&[&[1, 2, 3]]);
    let delay = cluster.hold(|parcel| (parcel.from.0, parcel.to.0) == (4, 3));
    let deafness = cluster.hold(|parcel| parcel.to.0 == 4);
    cluster.cut(&[2], &[1, 3]);
    // So that 3 cannot learn of the attempt from 1, and vote early.
    cluster.discard_messages(|_, message| matches!(message, Message::Share(_, ToShare::Ask { .. })));
    let accepts = cluster.hold_messages(|parcel, message| {
        parcel.from.0 != 4 && matches!(message, Message::Share(_, ToShare::Accept(..)))
    });
    cluster.append(4, &["k0"]);
    cluster.run_until(|cluster| !cluster.held(accepts).is_empty());
    [delay, deafness].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.run_for(ms(5));
    assert_eq!(cluster.count(Event::FastPath), 0);
    cluster.finish();
}

/// R5. A scan has run in one range and not yet in the other, when a write to both comes with a lower id.
#[test]
fn a_write_is_ordered_after_a_scan_that_has_begun_to_run() {
    let mut cluster = cluster(&[&[1, 2, 3], &[4, 5, 6]]);
    cluster.set_clock(7, 1000);
    let delay = cluster.withhold(7, &[4, 5, 6], pre_accept);
    let operations = vec![Operation::Scan(Scan { span: Span::data(), limit: 10, reverse: false })];
    let scan = cluster.submit(7, Request::Transact(Transaction { operations, ..Transaction::default() }));
    cluster.run_for(ms(5));
    cluster.append(1, &["k0", "k1"]);
    cluster.run_for(ms(5));
    cluster.lift(delay);
    let reply = cluster.await_reply(scan);
    assert!(matches!(&reply, Ok(Answer::Ran { results, .. }) if results[0].entries.is_empty()), "{reply:?}");
    cluster.finish();
}

/// R8. The coordinator hears no vote, and when it asks again, 1 and 2 have applied X and forgotten it.
#[test]
fn refusals_alone_do_not_make_an_attempt_invalid() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let ignorance = cluster.withhold(4, &[4], nothing);
    let call = cluster.append(4, &["k0"]);
    cluster.run_until(|cluster| cluster.count(Event::Applied) == 3);
    cluster.discard(|parcel| parcel.from.0 == 3 || parcel.to.0 == 3 && parcel.from.0 != 4);
    cluster.run_until(|cluster| [1, 2].map(|machine| cluster.report(machine).records) == [0; 2]);
    cluster.lift(ignorance);
    assert_eq!(cluster.await_reply(call), Err(Failure::Unknown));
    cluster.finish();
}

/// R12. Only 1 has applied X, and it dies.
#[test]
fn what_only_one_replica_has_applied_is_not_forgotten() {
    for versions in SERVED {
        let mut cluster = Script::with(unverified(Plan { versions, ..plan(&[&[1, 2, 3]]) }));
        let ignorance = cluster.withhold(1, &[2, 3], pre_accept);
        cluster.discard_messages(|parcel, message| parcel.to.0 == 1 && asks_for_help(message));
        cluster.commit(1, &["k0"]);
        cluster.run_for(FORGETTING);
        cluster.destroy(1);
        cluster.lift(ignorance);
        cluster.run_until(|cluster| cluster.count(Event::Applied) == 3);
        cluster.finish();
    }
}

/// R10. The same, while the range splits. Had 1 retired the generation, only it could fill the others.
#[test]
fn a_generation_that_only_one_replica_has_finished_is_not_retired() {
    let mut cluster = Script::with(unverified(plan(&[&[1, 2, 3]])));
    let ignorance = cluster.withhold(1, &[2, 3], pre_accept);
    cluster.discard_messages(|parcel, message| parcel.to.0 == 1 && asks_for_help(message));
    cluster.commit(1, &["k0"]);
    cluster.propose(OPERATOR, Change::Split(Key::new("z")));
    cluster.run_for(FORGETTING);
    cluster.destroy(1);
    cluster.lift(ignorance);
    cluster.finish();
}

/// Other scripts have no late fences. Here 3 loses the only attempt, and then each packet that reports a floor.
#[test]
fn a_quiet_range_that_fences_late_still_forgets_and_mends_what_was_lost() {
    let mut cluster = Script::with(Plan { timing: Default::default(), ..plan(&[&[1, 2, 3]]) });
    let absence = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.run_for(ms(10));
    cluster.lift(absence);
    let reports = cluster.discard_messages(|parcel, message| {
        parcel.to.0 == 3 && matches!(message, Message::Range(_, ToRange::Progress(_)))
    });
    cluster.run_until(|cluster| replica(cluster, 1).unwrap().records == 0);
    cluster.lift(reports);
    cluster.run_until(|cluster| {
        (1..=3).all(|machine| replica(cluster, machine).is_some_and(|it| (it.applied, it.records) == (1, 0)))
    });
    cluster.finish();
}

/// 2 and 3 are a majority of the old set, and never hear that 4 is filled. 1 and 4 are a majority of the new.
#[test]
fn the_new_set_commits_nothing_behind_the_back_of_the_old() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.begin_move(OPERATOR, 1, 3, 4);
    let copying = cluster.map().epoch();
    cluster.run_until(|cluster| cluster.map().epoch() > copying);
    cluster.isolate(&[2, 3]);
    cluster.run_for(ms(10));
    let write = cluster.append(1, &["k0"]);
    cluster.run_for(ms(500));
    assert!(!matches!(cluster.reply(write), Some(Ok(_))));
    cluster.finish();
}
