//! The nine holes that a model found in the first draft of the design, H1 to H9.
//!
//! That draft sent lists of dependencies and had rounds with a leader. Where a hole cannot arise
//! among streams of notices and leaderless floors, its test says so and tells the nearest story.
//!
//! | hole | the weaker rule | what goes wrong | closed by |
//! |---|---|---|---|
//! | H1 | a generation retires once its own replicas have applied everything | another range of an attempt hears that it is gone, and takes it for invalid | R10, R12 |
//! | H2 | a summary lists only the attempts that are remembered | its reader never learns that it missed the others | R13 |
//! | H3 | one floor serves a whole range | a slow clock puts an attempt of the next generation under it | a floor for each generation |
//! | H4 | a forgotten timestamp is no longer witnessed | a later attempt is ordered before one that has been applied | R12 |
//! | H5 | an attempt is known by its id alone | it is recovered among nodes that never voted for it | every message names the generation |
//! | H6 | any replica that is further on may give a copy | the receiver loses what only it had applied | R11 |
//! | H7 | a node that gets a range back starts afresh | it speaks as if nothing had happened there | R15 |
//! | H8 | a timestamp that is witnessed through a decision stays in memory | after a crash the witness votes below it | R3, and again R14 |
//! | H9 | a replica always waits for its certificate | the witnesses have forgotten the attempt, and it waits for ever | R13 |

use tessera_map::{Change, Step};
use tessera_model::{Key, RangeId};
use tessera_protocol::message::{Message, ToRange, ToShare};
use tessera_protocol::report::{Condition, Event};
use tessera_sim::Script;

use super::*;

fn is_joint(cluster: &Script) -> bool {
    cluster.map().range(RangeId(1)).unwrap().step() == Some(Step::Joint)
}

/// Only 1 and 2 know that X committed. If X's other range retired the generation, 3, 4 and 5 would hear
/// that X is gone, and take it for invalid.
#[test]
fn h1_a_generation_stays_open_until_its_attempts_are_applied_in_their_other_ranges() {
    let mut cluster = cluster(&[&[1, 2, 3, 4, 5], &[6, 7, 8, 9, 10]]);
    let ignorance = cluster.withhold(1, &[3, 4, 5], pre_accept);
    cluster.commit(1, &["k0", "k1"]);
    cluster.begin_move(OPERATOR, 2, 6, 11);
    cluster.run_for(FORGETTING);
    cluster.crash(1);
    cluster.crash(2);
    cluster.lift(ignorance);
    cluster.run_until(|cluster| cluster.node(3).stuck(1).is_empty());
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.finish();
}

/// 1 and 2 have forgotten X, so their summaries do not name it. Only their floors tell 3, and
/// through it the learner, that something is missing.
#[test]
fn h2_a_summary_comes_with_its_floors() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let absence = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING);
    cluster.discard_messages(|parcel, message| {
        matches!(message, Message::Range(_, ToRange::WantCopy(_))) && parcel.from.0 == 4 && parcel.to.0 != 3
    });
    cluster.lift(absence);
    move_range(&mut cluster, 1, 1, 4);
    assert_eq!(cluster.count(Event::Outvoted), 0, "only a comparison has found what 3 lacks");
    cluster.destroy(2);
    assert_eq!(cluster.read(4, "k0"), "1,");
    cluster.finish();
}

/// A slow clock gives X, of the joint generation, an id below the old generation's next floor.
/// 2 reaches that floor while it still waits for X's decision.
#[test]
fn h3_a_floor_speaks_for_one_generation() {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.timing.grace = FORGETTING * 2;
    let mut cluster = Script::with(plan);
    cluster.set_clock(5, -1000);
    cluster.commit(1, &["k0"]);
    cluster.begin_move(OPERATOR, 1, 1, 4);
    cluster.run_until(|cluster| {
        is_joint(cluster) && cluster.node(5).map().unwrap().epoch() == cluster.map().epoch()
    });
    let ignorance = cluster.withhold(5, &[2], pre_accept);
    cluster.commit(5, &["k0"]);
    cluster.run_for(ms(900));
    cluster.lift(ignorance);
    assert_eq!(cluster.read(2, "k0"), "1,2,");
    cluster.finish();
}

/// X is forgotten, and a restart takes what was left in memory of its timestamp. A new
/// generation keeps the old fence from refusing Y, whose id is lower.
#[test]
fn h4_votes_stay_above_what_is_forgotten() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.set_clock(5, 1500);
    cluster.set_clock(6, -1500);
    cluster.commit(5, &["k0"]);
    cluster.propose(OPERATOR, Change::Split(Key::new("z")));
    cluster.run_until(|cluster| cluster.map().ranges().count() == 3);
    cluster.run_for(ms(10));
    restart(&mut cluster, &[1, 2, 3]);
    cluster.commit(6, &["k0"]);
    assert_eq!(cluster.read(1, "k0"), "1,2,");
    cluster.finish();
}

/// No replica ever knows an attempt by its id alone, since every message names the generation. What
/// is left of the hole is the learner's choice of whom to ask: 3 and 4 are a majority of the new
/// set, and neither voted for X.
#[test]
fn h5_an_attempt_is_recovered_in_the_generation_that_it_was_stamped_with() {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.timing.grace = FORGETTING * 2;
    let mut cluster = Script::with(plan);
    let stale = cluster.hold(|parcel| parcel.from.0 == 5 || parcel.to.0 == 5);
    cluster.begin_move(OPERATOR, 1, 1, 4);
    cluster.run_until(|cluster| replica(cluster, 4).is_some());
    let call = cluster.append(5, &["k0"]);
    cluster.run_until(is_joint);
    let ignorance = cluster.withhold(5, &[3, 4], |message| {
        matches!(message, Message::Share(_, ToShare::Body(_) | ToShare::Prepare(_) | ToShare::Accept(..)))
            || matches!(message, Message::Proposer(..))
    });
    let unasked = cluster.discard_messages(|parcel, message| {
        matches!(message, Message::Share(_, ToShare::Prepare(_) | ToShare::Accept(..)))
            && (parcel.from.0 == 5) == (parcel.to.0 > 2)
    });
    cluster.lift(stale);
    assert!(cluster.await_reply(call).is_ok());
    cluster.crash(5);
    cluster.run_for(ms(500));
    [ignorance, unasked].into_iter().for_each(|rule| cluster.lift(rule));
    assert_eq!(cluster.read(4, "k0"), "1,");
    cluster.finish();
}

/// 3 needs a copy for the sake of `j`, but it has applied X, which its only source has not.
#[test]
fn h6_a_copy_only_adds() {
    let mut cluster = Script::with(Plan { backlog_bytes: 0, ..plan(&[&[1, 2, 3]]) });
    cluster.withhold(5, &[3], pre_accept);
    cluster.commit(5, &["k0.1"]);
    cluster.run_for(ms(1000));
    let lag = cluster.withhold(6, &[1], pre_accept);
    cluster.commit(6, &["k0"]);
    cluster.run_until(|cluster| cluster.count(Event::FellBehind) > 0);
    cluster.crash(2);
    cluster.run_for(ms(500));
    cluster.lift(lag);
    cluster.run_until(|cluster| replica(cluster, 3).unwrap().condition == Condition::Current);
    assert_eq!(cluster.read(3, "k0"), "2,");
    cluster.finish();
}

/// A node deletes a range only once its generations there are retired, and nobody can ask about a
/// retired one. What is left of the hole is the empty memory itself: 1 must not take the range
/// that comes back for one in which nothing has happened.
#[test]
fn h7_a_node_that_gets_a_range_back_knows_that_it_has_forgotten_it() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.commit(1, &["k0"]);
    move_range(&mut cluster, 1, 1, 4);
    cluster.run_until(|cluster| replica(cluster, 1).is_none());
    move_range(&mut cluster, 1, 2, 1);
    assert_eq!(cluster.read(1, "k0"), "1,");
    cluster.finish();
}

/// The same for a node that sleeps through both moves, and so never deletes its rows.
#[test]
fn h7_a_node_that_sleeps_while_its_range_leaves_and_returns_distrusts_its_rows() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let sleep = cluster.isolate(&[1]);
    cluster.commit(2, &["k0"]);
    move_range(&mut cluster, 1, 1, 4);
    // More epochs than any peer keeps deltas for.
    for _ in 0..100 {
        cluster.propose(OPERATOR, Change::Configure(Default::default()));
        cluster.run_for(ms(5));
    }
    cluster.begin_move(OPERATOR, 1, 2, 1);
    cluster.lift(sleep);
    cluster.run_until(|cluster| cluster.map().moving().next().is_none());
    assert!(cluster.count(Event::MapLeapt) > 0);
    assert_eq!(cluster.read(1, "k0"), "1,");
    cluster.finish();
}

/// Only 1 has voted for A. B commits above it on 1 and 2, and 2 runs B on the word of 3, which saw
/// only the decision. After a crash, 3 must still vote above B.
#[test]
fn h8_a_witness_remembers_through_a_crash() {
    let mut plan = plan(&[&[1, 2, 3]]);
    // A fence would have 3 vote above B as well.
    plan.timing.fence = FORGETTING;
    let mut cluster = Script::with(unverified(plan));
    let one_way = cluster.hold(|parcel| (parcel.from.0, parcel.to.0) == (1, 2));
    cluster.withhold(4, &[2], nothing);
    // A replica that starts waits for the bodies of what it recollects.
    let body = |message: &Message| matches!(message, Message::Share(_, ToShare::Body(_)));
    let a_is_late = cluster.withhold(4, &[3], body);
    let only_decision = cluster.withhold(5, &[3], |message| {
        matches!(message, Message::Share(_, ToShare::Decide(_) | ToShare::Delegated { .. }))
    });
    let a = cluster.append(4, &["k0"]);
    cluster.run_for(ms(2));
    cluster.commit(5, &["k0"]);
    cluster.lift(only_decision);
    cluster.withhold(5, &[3], body);
    restart(&mut cluster, &[3]);
    cluster.lift(a_is_late);
    // 4 asks again only if it may have missed a packet.
    let gap = cluster.discard(|parcel| (parcel.from.0, parcel.to.0) == (3, 4));
    cluster.append(4, &["k0.lost"]);
    cluster.run_for(ms(2));
    cluster.lift(gap);
    cluster.append(4, &["k0.next"]);
    cluster.run_for(ms(200));
    assert!(cluster.reply(a).is_some() && cluster.count(Event::Retried) == 0, "3 has not voted for A");
    cluster.lift(one_way);
    assert!(cluster.await_reply(a).is_ok());
    assert_eq!(cluster.read(1, "k0"), "2,1,");
    cluster.finish();
}

/// Certificates name no floors here. The wait that could last for ever is that of 3, which knows
/// T's decision, for witnesses that have forgotten T.
#[test]
fn h9_a_replica_does_not_wait_for_witnesses_that_have_forgotten() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let partition = cluster.cut(&[3], &[1, 2]);
    cluster.commit(4, &["k0"]);
    cluster.run_for(FORGETTING);
    assert_eq!(cluster.count(Event::Applied), 2);
    cluster.lift(partition);
    cluster.run_until(|cluster| cluster.count(Event::Applied) == 3);
    cluster.finish();
}
