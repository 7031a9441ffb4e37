//! Bugs that Tessera once had.

use tessera_protocol::map::{Change, Standing};
use tessera_protocol::message::{Message, ToRange, ToShare};
use tessera_protocol::report::{Condition, Event};
use tessera_protocol::{Answer, NodeId};
use tessera_sim::Script;

use super::*;

/// T has the lower id and the higher timestamp. In the order of ids, a summary would certify T
/// before it told of X.
#[test]
fn a_summary_tells_every_vote_before_it_certifies_anything() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let partition = cluster.cut(&[3], &[1, 2, 5]);
    let delay = cluster.hold(|parcel| parcel.from.0 == 4);
    let t = cluster.append(4, &["k0"]);
    cluster.run_for(ms(1));
    cluster.commit(5, &["k0"]);
    cluster.lift(delay);
    assert!(cluster.await_reply(t).is_ok());
    cluster.run_for(ms(5));
    cluster.lift(partition);
    cluster.run_until(|cluster| cluster.count(Event::Applied) == 6);
    assert_eq!(cluster.read(3, "k0"), "2,1,");
    cluster.finish();
}

/// 3 never voted for X, so after a restart all that it has of X is the exception in its floor.
#[test]
fn an_exception_outlives_a_restart_that_loses_its_record() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let ignorance =
        cluster.withhold(4, &[3], |message| matches!(message, Message::Share(_, ToShare::Body(_))));
    cluster.commit(4, &["k0"]);
    cluster.run_until(|cluster| cluster.count(Event::FloorWithExceptions) > 0);
    cluster.run_for(ms(10));
    let summaries =
        cluster.hold_messages(|_, message| matches!(message, Message::Range(_, ToRange::Subscribed { .. })));
    restart(&mut cluster, &[3]);
    cluster.run_for(ms(10));
    [ignorance, summaries].into_iter().for_each(|rule| cluster.lift(rule));
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.finish();
}

#[test]
fn a_delayed_application_does_not_bring_back_a_removed_node() {
    let mut cluster = Script::new(3, &[&[1, 2, 3]]);
    let delay = cluster.hold(|parcel| parcel.from.0 == 4);
    cluster.start(4);
    cluster.run_until(|cluster| !cluster.held(delay).is_empty());
    let application = cluster.held(delay)[0].clone();
    cluster.lift(delay);
    let standing = |cluster: &Script| cluster.map().member_named("m4").map(|member| member.standing);
    cluster.run_until(|cluster| standing(cluster) == Some(Standing::Active) && cluster.report(4).serving);
    cluster.propose(1, Change::Drain(NodeId(4)));
    cluster.run_until(|cluster| {
        standing(cluster) == Some(Standing::Draining) && cluster.map().held_by(NodeId(4)).next().is_none()
    });
    cluster.propose(1, Change::Remove(NodeId(4)));
    cluster.run_for(ms(100));
    cluster.destroy(4);
    cluster.deliver(application);
    cluster.run_for(ms(1000));
    assert_eq!(standing(&cluster), None);
    cluster.finish();
}

/// The source is alive and answers probes, but has no replica left to answer for the copy.
#[test]
fn a_taker_gives_up_a_source_that_has_left_the_range() {
    let mut cluster = Script::with(Plan { backlog_bytes: 0, ..plan(&[&[1, 2, 3]]) });
    let absence = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING);
    cluster.discard_messages(|parcel, message| {
        matches!(message, Message::Range(_, ToRange::Piece { .. })) && parcel.to.0 == 3
    });
    cluster.lift(absence);
    let source = |cluster: &Script| Some(replica(cluster, 3)?.copy?.source);
    cluster.run_until(|cluster| source(cluster).is_some());
    let leaver = source(&cluster).unwrap();
    move_range(&mut cluster, 1, leaver.0, 4);
    cluster.finish();
}

#[test]
fn a_transaction_that_fills_the_record_budget_by_itself_still_runs() {
    let mut plan = Plan::calm(3, &[&[1, 2, 3][..]; 4]);
    plan.limits.record_bytes = 1;
    let mut cluster = Script::with(plan);
    let wide = cluster.get(1, &["k0", "k1", "k2", "k3"]);
    assert!(matches!(cluster.await_reply(wide), Ok(Answer::Ran { .. })));
    cluster.finish();
}

/// 1 has reached a floor without X and 3 one without Y. 2 forgets both, and dies.
#[test]
fn two_replicas_that_are_both_behind_complete_each_other() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let gaps = [cluster.withhold(4, &[1], pre_accept), cluster.withhold(5, &[3], pre_accept)];
    let unserved = cluster.discard_messages(|_, message| asks_for_help(message));
    cluster.commit(4, &["k0"]);
    cluster.commit(5, &["k0.1"]);
    cluster.run_until(|cluster| {
        [1, 3].map(|machine| replica(cluster, machine).unwrap().condition) == [Condition::Behind; 2]
    });
    cluster.destroy(2);
    gaps.into_iter().chain([unserved]).for_each(|rule| cluster.lift(rule));
    assert_eq!(cluster.read(1, "k0"), "1,");
    cluster.finish();
}

/// 3 asks for the second block, and loses the first in a crash. The answer reaches its next boot.
#[test]
fn a_block_answers_only_the_request_that_asked_for_it() {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.limits.chunk_bytes = 1;
    let mut cluster = Script::with(plan);
    let absence = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.commit(1, &["k0.1"]);
    cluster.run_for(FORGETTING);
    cluster.lift(absence);
    cluster.crash(2);
    cluster.run_until(|cluster| cluster.count(Event::BlockReplayed) == 1);
    cluster.stall_bulk(1, ms(1500));
    cluster.run_for(ms(1));
    restart(&mut cluster, &[3]);
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.finish();
}
