//! A replica's cached timestamps must miss nothing that it has witnessed, and add nothing that it has not.

use tessera_map::Step;
use tessera_model::{Key, Operation, Request, Scan, Span, Transaction};
use tessera_protocol::message::{Decision, ToProposer};
use tessera_protocol::report::Event;

use tessera_model::GenerationId;

use super::*;

/// No fence comes in time to put the votes above everything anyway.
fn unfenced(ranges: &[&[u32]]) -> Script {
    unfenced_with(plan(ranges))
}

fn unfenced_with(mut plan: Plan) -> Script {
    plan.timing.fence = FORGETTING * 4;
    // Effects are synced within 2 ms.
    plan.timing.lazy_sync /= 8;
    let mut cluster = Script::with(plan);
    cluster.run_for(ms(10));
    cluster
}

fn step(cluster: &Script) -> Option<Step> {
    cluster.map().range(RangeId(1)).and_then(|range| range.step())
}

fn append(cluster: &mut Script, machine: u32) -> usize {
    cluster.append(machine, &["k0"])
}

fn scan(cluster: &mut Script, machine: u32) -> usize {
    let span = Span { start: Key::new("k0"), end: Key::new("k1") };
    let operations = vec![Operation::Scan(Scan { span, limit: 10, reverse: false })];
    cluster.submit(machine, Request::Transact(Transaction { operations, ..Transaction::default() }))
}

/// Only 1 has voted for what 4 sends, and what 5 sends overtakes it on 2 and 3. Then 2 restarts, and hears only 1.
fn it_gets_no_vote_for_its_id(first: fn(&mut Script, u32) -> usize, second: fn(&mut Script, u32) -> usize) {
    let mut cluster = unfenced(&[&[1, 2, 3]]);
    let (apart, unheard) = (cluster.cut(&[1], &[2, 3]), cluster.withhold(4, &[2, 3], nothing));
    first(&mut cluster, 4);
    cluster.run_for(ms(1));
    cluster.crash(4);
    let overtaker = second(&mut cluster, 5);
    cluster.await_reply(overtaker).expect("two are a quorum");
    [2, 3].into_iter().for_each(|machine| cluster.crash(machine));
    let above_the_id = cluster.hold_messages(|_, message| {
        matches!(message, Message::Proposer(id, ToProposer::Promise { vote: Some(vote), .. })
            if id.attempt.coordinator == NodeId(4) && *vote > id.attempt.time)
            || matches!(message, Message::Share(id, ToShare::Accept(_, Decision::Commit(at)))
                if id.attempt.coordinator == NodeId(4) && *at > id.attempt.time)
    });
    [apart, unheard].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.start(2);
    cluster.run_until(|cluster| !cluster.held(above_the_id).is_empty());
    cluster.finish();
}

#[test]
fn a_belated_vote_for_a_write_is_above_a_scan() {
    it_gets_no_vote_for_its_id(append, scan);
}

#[test]
fn a_belated_vote_for_a_scan_is_above_a_write() {
    it_gets_no_vote_for_its_id(scan, append);
}

/// 2 is still recollecting in the right half when it witnesses B in the left. The merge has it recollect for both.
#[test]
fn a_successor_has_the_timestamp_cache_of_a_half_that_had_recollected() {
    let mut cluster = unfenced(&[&[1, 2, 3], &[1, 2, 3]]);
    let bodiless = cluster.withhold(6, &[2], nothing);
    cluster.commit(6, &["k1"]);
    cluster.run_for(ms(5));
    cluster.crash(2);
    let absence = cluster.cut(&[2], &[3]);
    cluster.start(2);
    cluster.run_for(ms(1200));
    // The answer of 3 would spare it that body.
    cluster.discard_messages(|parcel, message| {
        parcel.to.0 == 3 && matches!(message, Message::Range(GenerationId(2), ToRange::Recollect(_)))
    });
    cluster.lift(absence);
    cluster.run_for(ms(1200));
    assert!(!cluster.report(2).serving);

    let (apart, unheard) = (cluster.cut(&[1], &[2, 3]), cluster.withhold(4, &[2, 3], nothing));
    cluster.append(4, &["k0"]);
    cluster.run_for(ms(1));
    cluster.pause(4, ms(100));
    cluster.commit(5, &["k0"]);
    cluster.run_for(ms(20));
    [3, 4].into_iter().for_each(|machine| cluster.crash(machine));
    cluster.propose(OPERATOR, cluster.merge_of(1));
    cluster.run_until(|cluster| replica(cluster, 2).is_some() && cluster.report(2).ranges.len() == 1);
    [apart, unheard, bodiless].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.run_for(ms(3000));
    assert_eq!(cluster.read(1, "k0"), "3,2,");
    cluster.finish();
}

/// B is forgotten with its generation while 1 is away. A has a lower id, in the next, and only the vote of 1.
#[test]
fn a_belated_vote_is_above_what_the_replica_has_forgotten() {
    for way in WITH_AND_WITHOUT_WITNESSES {
        let mut cluster = unfenced_with(way(plan(&[&[1, 2, 3]])));
        cluster.set_clock(5, 1500);
        cluster.set_clock(6, -1500);
        let apart = cluster.cut(&[1], &[2, 3, 4, 5]);
        cluster.begin_move(OPERATOR, 1, 3, 4);
        cluster.run_until(|cluster| step(cluster) == Some(Step::Joint));
        cluster.run_for(ms(1000));
        cluster.commit(5, &["k0"]);
        cluster.run_until(|cluster| step(cluster).is_none());
        cluster.run_for(ms(20));
        [2, 4].into_iter().for_each(|machine| cluster.crash(machine));
        cluster.append(6, &["k0"]);
        cluster.run_for(ms(1));
        cluster.crash(6);
        cluster.lift(apart);
        cluster.start(2);
        cluster.run_for(ms(3000));
        assert_eq!(cluster.read(2, "k0"), "1,2,");
        cluster.finish();
    }
}

/// The journal of 2 does not show which cells C's high timestamp is for. So A, on other cells and with a lower
/// id, must not take the fast path: 2 loses that vote, and could not cast it again.
fn timestamp_cache_allow_every_vote_for_an_id(reaches_2: fn(&Message) -> bool) {
    // Once the store has C's writes its slots are released, and what they had witnessed counts for every cell anyway.
    let (before_the_store_has_c, afterwards) = (ms(5), ms(20));
    lose_a_vote_after(before_the_store_has_c, reaches_2);
    lose_a_vote_after(afterwards, reaches_2);
}

fn lose_a_vote_after(pause: Duration, reaches_2: fn(&Message) -> bool) {
    let mut cluster = unfenced(&[&[1, 2, 3], &[5, 6, 7]]);
    cluster.set_clock(5, 1500);
    cluster.commit(5, &["k1"]);
    cluster.withhold(7, &[2], reaches_2);
    let slow = cluster.hold_messages(|parcel, message| parcel.to.0 < 4 && accept(message));
    let c = cluster.append(7, &["k0.other", "k1"]);
    cluster.run_for(ms(30));
    cluster.lift(slow);
    cluster.await_reply(c).expect("nothing has failed yet");
    cluster.run_for(pause);
    cluster.back_up(2);
    let unheard = cluster.withhold(4, &[1], |message| pre_accept(message) || accept(message));
    cluster.commit(4, &["k0"]);
    cluster.run_for(ms(15));
    (1..=OPERATOR).for_each(|machine| cluster.crash(machine));
    cluster.roll_back(2);
    cluster.lift(unheard);
    [1, 2].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(3000));
    assert_eq!((cluster.count(Event::RollbackFound), cluster.count(Event::VoteRecollected)), (0, 1));
    assert_eq!(cluster.read(1, "k0"), "3,");
    cluster.finish();
}

fn accept(message: &Message) -> bool {
    matches!(message, Message::Share(_, ToShare::Accept(..)))
}

#[test]
fn what_is_witnessed_through_a_decision_counts_for_every_cell() {
    timestamp_cache_allow_every_vote_for_an_id(|message| !accept(message));
}

#[test]
fn what_is_witnessed_without_a_vote_counts_for_every_cell() {
    timestamp_cache_allow_every_vote_for_an_id(|message| !pre_accept(message));
}
