//! Clocks that jump, and the expiry of request ids (R8).

mod recounts;

use tessera_model::{
    Answer, Failure, Key, Operation, Request, RequestId, Timestamp, Transaction, Uuid, Value, Verdict,
};
use tessera_protocol::report::{Condition, Event};

use super::*;

const TWO_DAYS_MS: i64 = 48 * 3_600_000;
const RETENTION: Duration = ms(4000);

/// Twelve machines in three zones, of which the first is 1, 4, 7 and 10.
fn zoned(ranges: &[&[u32]]) -> Script {
    Script::with(Plan { zones: 3, ..plan(ranges) })
}

/// Outcomes expire within the story, and checkpoints, at which they are dropped, come all the time.
fn forgetful(ranges: &[&[u32]]) -> Script {
    Script::with(forgetful_plan(ranges))
}

fn forgetful_plan(ranges: &[&[u32]]) -> Plan {
    let mut plan = plan(ranges);
    plan.settings.retention = RETENTION;
    plan.limits.checkpoint_bytes = 2 << 10;
    plan
}

fn set_clocks(cluster: &mut Script, machines: impl IntoIterator<Item = u32>, ahead_ms: i64) {
    machines.into_iter().for_each(|machine| cluster.set_clock(machine, ahead_ms));
}

/// Commits an append, and returns it for resending.
fn pay(cluster: &mut Script, machine: u32, lists: &[&str]) -> Request {
    let call = cluster.append(machine, lists);
    assert!(matches!(cluster.await_reply(call), Ok(Answer::Ran { .. })));
    cluster.request(call)
}

/// Sends the request again if its fate is unknown, as a client does.
fn ask(cluster: &mut Script, machine: u32, request: &Request) -> Result<Answer, Failure> {
    let mut replies = (0..3).map(|_| {
        let call = cluster.submit(machine, request.clone());
        cluster.await_reply(call)
    });
    replies.find(|reply| *reply != Err(Failure::Unknown)).expect("an answer comes")
}

fn peek(request: &Request) -> Request {
    let Request::Transact(transaction) = request else { unreachable!() };
    Request::Peek(transaction.id.clone().unwrap())
}

/// Writes to a list, so that its range raises its fences and its replicas take checkpoints.
fn keep_busy(cluster: &mut Script, machine: u32, list: &str, length: Duration) {
    for _ in 0..length.as_millis() / 100 {
        cluster.append(machine, &[list]);
        cluster.run_for(ms(100));
    }
}

fn lead(cluster: &Script, machine: u32) -> Duration {
    let clock = cluster.report(machine).clock.unwrap();
    Duration::from_nanos(clock.timestamps.0.saturating_sub(clock.median.0))
}

/// The monitor fails any write whose timestamp is ahead.
#[test]
fn a_zone_whose_clocks_jump_together_has_one_vote_on_the_time() {
    let mut cluster = zoned(&[&[1, 2, 3], &[4, 7, 10]]);
    set_clocks(&mut cluster, [1, 4, 7, 10], TWO_DAYS_MS);
    for _ in 0..30 {
        [1, 4, 7, 10].into_iter().for_each(|machine| cluster.commit(machine, &["k0", "k1"]));
        cluster.run_for(ms(100));
    }
    cluster.finish();
}

/// `clock-alone`. Clocks that are ahead would also be refused for want of a recount.
#[test]
fn a_zone_that_restarts_alone_does_not_believe_slow_clocks_either() {
    let mut cluster = zoned(&[&[1, 4, 7]]);
    cluster.commit(1, &["k0"]);
    cluster.isolate(&[1, 4, 7]);
    set_clocks(&mut cluster, [1, 4, 7], -1500);
    restart(&mut cluster, &[1, 4, 7]);
    cluster.commit(1, &["k0"]);
    assert!(cluster.report(1).clock.is_none());
    cluster.finish();
}

#[test]
fn a_zone_that_restarts_alone_believes_no_clock_and_still_serves_its_own_range() {
    let mut cluster = zoned(&[&[1, 4, 7]]);
    cluster.commit(1, &["k0"]);
    cluster.isolate(&[1, 4, 7]);
    set_clocks(&mut cluster, [1, 4, 7], TWO_DAYS_MS);
    restart(&mut cluster, &[1, 4, 7]);
    cluster.commit(1, &["k0"]);
    cluster.finish();
}

#[test]
fn a_wild_sample_is_taken_again_before_another_zone_can_side_with_it() {
    for way in BOTH_WAYS {
        let mut cluster = Script::with(way(Plan { zones: 3, ..plan(&[&[2, 5, 8], &[1, 2, 3]]) }));
        set_clocks(&mut cluster, [2, 5, 8, 11], TWO_DAYS_MS);
        (1..=OPERATOR).for_each(|machine| cluster.commit(machine, &["k0"]));
        set_clocks(&mut cluster, [2, 5, 8, 11], 0);
        cluster.run_for(ms(3000));
        set_clocks(&mut cluster, [1, 4, 7, 10], TWO_DAYS_MS);
        cluster.run_for(ms(3000));
        for machine in [1, 4, 7, 10] {
            let clock = cluster.report(machine).clock.unwrap();
            assert!(clock.timestamps + ms(3_600_000) < clock.own, "m{machine} has {clock:?}");
        }
        cluster.finish();
    }
}

#[test]
fn a_jump_of_all_clocks_expires_nothing_whichever_way_it_goes() {
    for jump in [TWO_DAYS_MS, -TWO_DAYS_MS] {
        let mut plan = plan(&[&[1, 2, 3]]);
        plan.settings.retention = ms(600_000);
        let mut cluster = Script::with(plan);
        let payment = pay(&mut cluster, 1, &["k0"]);
        set_clocks(&mut cluster, 1..=OPERATOR, jump);
        keep_busy(&mut cluster, 1, "k0b", ms(6000));
        restart(&mut cluster, &Vec::from_iter(1..=OPERATOR));
        keep_busy(&mut cluster, 1, "k0b", ms(6000));
        cluster.commit(2, &["k0"]);
        set_clocks(&mut cluster, 1..=OPERATOR, 0);
        cluster.commit(2, &["k0"]);
        assert!(matches!(ask(&mut cluster, 3, &payment), Ok(Answer::Recorded(_))));
        assert!(matches!(ask(&mut cluster, 3, &peek(&payment)), Ok(Answer::Recorded(_))));
        cluster.finish();
    }
}

/// To the nodes, this is the same as founders whose clocks were behind and are put right.
#[test]
fn a_jump_of_all_clocks_just_after_the_founding_expires_nothing() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let payment = pay(&mut cluster, 1, &["k0"]);
    set_clocks(&mut cluster, 1..=OPERATOR, TWO_DAYS_MS);
    keep_busy(&mut cluster, 1, "k0b", ms(20_000));
    assert!(
        matches!(ask(&mut cluster, 3, &payment), Ok(Answer::Recorded(_))),
        "an outcome has expired early"
    );
}

/// And this is the same as founders whose clocks were ahead.
#[test]
fn an_expired_id_does_not_run_when_all_clocks_go_back_just_after_the_founding() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let (_, payment) = payment_from(&mut cluster, -TWO_DAYS_MS, "1,");
    assert_eq!(ask(&mut cluster, 1, &payment), Err(Failure::IdExpired));
    set_clocks(&mut cluster, 1..=OPERATOR, -TWO_DAYS_MS);
    cluster.run_for(ms(20_000));
    assert_eq!(ask(&mut cluster, 1, &payment), Err(Failure::IdExpired));
}

#[test]
fn the_horizon_and_the_timestamps_return_to_the_clocks_once_those_are_right() {
    let mut cluster = forgetful(&[&[1, 2, 3]]);
    set_clocks(&mut cluster, 1..=OPERATOR, 6000);
    keep_busy(&mut cluster, 1, "k0b", ms(3000));
    set_clocks(&mut cluster, 1..=OPERATOR, 0);
    keep_busy(&mut cluster, 1, "k0b", ms(3000));
    assert!(lead(&cluster, 1) > ms(5000));
    keep_busy(&mut cluster, 1, "k0b", ms(32_000));
    assert!(lead(&cluster, 1) <= ms(2100));
    assert!(cluster.map().horizon() + RETENTION <= cluster.report(1).clock.unwrap().own);
    cluster.finish();
}

/// The monitor fails any write whose timestamp is ahead. Machine 8 plans, and 5 holds nothing.
#[test]
fn a_jump_of_one_machines_clock_source_moves_neither_the_horizon_nor_a_timestamp() {
    for (machine, jump) in [(8, ms(3 * 86_400_000)), (9, ms(3_600_000)), (1, ms(2500)), (5, ms(3_600_000))] {
        let mut cluster = zoned(&[&[1, 2, 3]]);
        let (payment, horizon) = (pay(&mut cluster, machine, &["k0"]), cluster.map().horizon());
        cluster.run_for(ms(3000));
        cluster.jump_clock_source(machine, jump);
        keep_busy(&mut cluster, machine, "k0b", ms(3000));
        assert_eq!(cluster.map().horizon(), horizon);
        assert_eq!(recorded(ask(&mut cluster, 2, &payment)), Verdict::Committed);
        cluster.finish();
    }
}

#[test]
fn a_jump_of_every_clock_source_expires_nothing() {
    let mut cluster = zoned(&[&[1, 2, 3]]);
    let payment = pay(&mut cluster, 1, &["k0"]);
    cluster.run_for(ms(3000));
    (1..=OPERATOR).for_each(|machine| cluster.jump_clock_source(machine, ms(3 * 86_400_000)));
    keep_busy(&mut cluster, 1, "k0b", ms(5000));
    assert_eq!(recorded(ask(&mut cluster, 2, &payment)), Verdict::Committed);
    cluster.finish();
}

/// An append to `k0`, from a client whose clock is ahead.
fn payment_from(cluster: &mut Script, ahead_ms: i64, word: &str) -> (RequestId, Request) {
    let uuid = u128::from_be_bytes(cluster.fresh_uuid().0).wrapping_add_signed(i128::from(ahead_ms) << 80);
    let id = RequestId { home: Key::new("k0"), uuid: Uuid(uuid.to_be_bytes()) };
    let operations = vec![Operation::Append(Key::new("k0"), Value::new(word))];
    (id.clone(), Request::Transact(Transaction { id: Some(id), guards: vec![], operations }))
}

fn recorded(reply: Result<Answer, Failure>) -> Verdict {
    let Ok(Answer::Recorded(outcome)) = reply else { panic!("{reply:?} is no recorded outcome") };
    outcome.verdict
}

#[test]
fn a_corrected_clock_hides_no_outcome() {
    for (machines, ahead_ms) in [(1..=1, TWO_DAYS_MS), (1..=OPERATOR, 200 * TWO_DAYS_MS)] {
        let mut cluster = zoned(&[&[1, 2, 3]]);
        set_clocks(&mut cluster, machines.clone(), ahead_ms);
        keep_busy(&mut cluster, 1, "k0b", ms(500));
        let (id, payment) = payment_from(&mut cluster, ahead_ms, "paid,");
        assert!(matches!(ask(&mut cluster, 1, &payment), Ok(Answer::Ran { .. })));
        set_clocks(&mut cluster, machines, 0);
        keep_busy(&mut cluster, 1, "k0b", ms(500));

        let operations = vec![Operation::Append(Key::new("k0"), Value::new("other,"))];
        let other = Request::Transact(Transaction { id: Some(id.clone()), guards: vec![], operations });
        for machine in [1, 2, 5] {
            // A node that holds nothing remembers no timestamp once it has restarted.
            restart(&mut cluster, &[5]);
            for question in [Request::Close(id.clone()), Request::Peek(id.clone()), payment.clone()] {
                assert_eq!(recorded(ask(&mut cluster, machine, &question)), Verdict::Committed);
            }
            assert_eq!(ask(&mut cluster, machine, &other), Err(Failure::IdReused));
        }
        assert_eq!(cluster.read(2, "k0"), "paid,");
        cluster.finish();
    }
}

#[test]
fn an_id_that_is_ahead_of_every_clock_is_given_no_outcome() {
    let mut cluster = zoned(&[&[1, 2, 3]]);
    let (id, payment) = payment_from(&mut cluster, TWO_DAYS_MS, "early,");
    for request in [payment, Request::Close(id.clone()), Request::Peek(id)] {
        assert_eq!(ask(&mut cluster, 1, &request), Err(Failure::IdAhead));
    }
    assert_eq!(cluster.read(2, "k0"), "");
    cluster.finish();
}

#[test]
fn a_cluster_that_was_off_keeps_its_outcomes_and_then_catches_up() {
    let mut cluster = forgetful(&[&[1, 2, 3]]);
    let payment = pay(&mut cluster, 1, &["k0"]);
    cluster.run_for(ms(100));
    (1..=OPERATOR).for_each(|machine| cluster.crash(machine));
    cluster.run_for(RETENTION * 2);
    restart(&mut cluster, &Vec::from_iter(1..=OPERATOR));
    assert!(matches!(ask(&mut cluster, 1, &payment), Ok(Answer::Recorded(_))));
    cluster.commit(1, &["k0"]);

    cluster.run_for(RETENTION * 40);
    assert!(cluster.map().horizon() + RETENTION + ms(1500) > cluster.report(1).clock.unwrap().own);
    assert_eq!(ask(&mut cluster, 1, &payment), Err(Failure::IdExpired));
    cluster.finish();
}

#[test]
fn a_step_of_the_horizon_that_arrives_late_is_refused() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let from = cluster.map().horizon();
    let step = |to: Timestamp| tessera_map::Change::Expire { from, to };
    cluster.propose(OPERATOR, step(from + ms(2)));
    cluster.run_for(ms(100));
    cluster.propose(OPERATOR, step(from + ms(1)));
    cluster.run_for(ms(100));
    assert_eq!(cluster.map().horizon(), from + ms(2));
    cluster.finish();
}

#[test]
fn an_id_whose_outcome_was_dropped_is_not_taken_for_unseen_even_by_a_new_generation() {
    let mut cluster = forgetful(&[&[1, 2, 3]]);
    let payment = pay(&mut cluster, 1, &["k0"]);
    keep_busy(&mut cluster, 1, "k0b", RETENTION * 3);
    move_range(&mut cluster, 1, 1, 4);
    assert_eq!(ask(&mut cluster, 2, &peek(&payment)), Err(Failure::IdExpired));
    assert_eq!(ask(&mut cluster, 2, &payment), Err(Failure::IdExpired));
    assert_eq!(cluster.read(2, "k0"), "1,");
    cluster.finish();
}

/// The resend has a timestamp above every fence, so only the fences' horizon is in its way.
#[test]
fn a_coordinator_that_was_briefly_away_gets_no_vote_for_an_expired_id() {
    let mut plan = forgetful_plan(&[&[1, 2, 3]]);
    plan.settings.retention = ms(800);
    let mut cluster = Script::with(plan);
    let payment = pay(&mut cluster, 5, &["k0"]);
    // Its companions tell it the time, but have no newer map either.
    let silence = cluster.isolate(&[4, 5, 6, 7]);
    keep_busy(&mut cluster, 1, "k0b", ms(2700));
    cluster.lift(silence);
    let deaf = cluster.hold(|parcel| parcel.to.0 == 5);
    let resend = cluster.submit(5, payment);
    cluster.run_for(ms(10));
    assert!(cluster.count(Event::VoteRefused) >= 3);
    cluster.lift(deaf);
    assert_eq!(cluster.await_reply(resend), Err(Failure::IdExpired));
    assert_eq!(cluster.read(2, "k0"), "1,");
    cluster.finish();
}

/// The same after so long that it first asks for the time.
#[test]
fn a_coordinator_with_an_old_map_gets_no_vote_for_an_expired_id() {
    let mut cluster = forgetful(&[&[1, 2, 3]]);
    let payment = pay(&mut cluster, 5, &["k0"]);
    let silence = cluster.isolate(&[5]);
    keep_busy(&mut cluster, 1, "k0b", RETENTION * 3);
    cluster.lift(silence);
    let deaf = cluster.hold(|parcel| parcel.to.0 == 5);
    let resend = cluster.submit(5, payment);
    cluster.run_for(ms(10));
    cluster.lift(deaf);
    assert_eq!(cluster.await_reply(resend), Err(Failure::IdExpired));
    assert_eq!(cluster.read(2, "k0"), "1,");
    cluster.finish();
}

/// Machine 3 hears of the new horizon, but nothing of the resend that 1 and 2 have committed.
#[test]
fn a_replica_that_knows_the_horizon_only_from_its_map_drops_nothing() {
    let mut cluster = forgetful(&[&[1, 2, 3], &[3, 4, 5]]);
    let payment = pay(&mut cluster, 1, &["k0"]);
    cluster.run_for(ms(1000));
    let deaf = cluster.hold(|parcel| parcel.to.0 == 3 && parcel.from.0 <= 2);
    assert!(matches!(ask(&mut cluster, 1, &payment), Ok(Answer::Recorded(_))));
    keep_busy(&mut cluster, 4, "k1", RETENTION * 3);
    // It would otherwise learn that it is behind, and be given the resend's effect.
    let floors = cluster.hold_messages(|parcel, message| {
        parcel.to.0 == 3 && matches!(message, Message::Range(_, ToRange::Progress(_)))
    });
    cluster.lift(deaf);
    cluster.run_for(ms(10));
    cluster.lift(floors);
    cluster.run_for(FORGETTING);
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.finish();
}

/// Machines 1 and 5 have an old map, so 1 votes for a resend. With a belated vote from 2 that would be a quorum.
#[test]
fn a_belated_vote_is_not_cast_against_the_replicas_own_horizon() {
    let mut cluster = forgetful(&[&[1, 2, 3]]);
    let payment = pay(&mut cluster, 2, &["k0"]);
    cluster.run_for(ms(1000));
    let apart = cluster.isolate(&[1, 5]);
    keep_busy(&mut cluster, 2, "k0b", RETENTION * 3);
    cluster.run_for(ms(100));
    cluster.submit(5, payment);
    cluster.run_for(ms(2));
    [2, 3, 5].into_iter().for_each(|machine| cluster.crash(machine));
    cluster.lift(apart);
    cluster.start(2);
    cluster.run_for(FORGETTING);
    assert_eq!(cluster.read(2, "k0"), "1,");
    cluster.finish();
}

/// Machines 1 and 7 have an old map, and vote for a resend. 6 has dropped the row on the word of 2 and 3.
/// Then 2 loses its fence, and only 3 is there to tell it. The resend must not commit.
#[test]
fn a_belated_vote_revives_no_id_that_a_lost_horizon_ruled_out() {
    let mut cluster = forgetful(&[&[1, 2, 3, 6, 7], &[6, 8, 9, 10, 11]]);
    let payment = pay(&mut cluster, 2, &["k0"]);
    cluster.run_for(ms(1000));
    let apart = cluster.isolate(&[1, 5, 7]);
    let unheard = cluster.discard(|parcel| parcel.from.0 == 2 && parcel.to.0 != 6);
    cluster.back_up(2);
    cluster.run_for(RETENTION * 2);
    cluster.commit(6, &["k0b"]);
    keep_busy(&mut cluster, 6, "k1", RETENTION * 2);
    cluster.submit(5, payment);
    cluster.run_for(ms(2));
    cluster.crash(5);
    cluster.destroy(6);
    cluster.roll_back(2);
    cluster.run_for(ms(2));
    let unasked = cluster.withhold(5, &[3], nothing);
    [apart, unheard].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.start(2);
    cluster.run_for(FORGETTING);
    cluster.lift(unasked);
    assert!(cluster.count(Event::VoteRecollected) > 0);
    assert_eq!(cluster.count(Event::RecoveredCommit), 0);
    cluster.finish();
}

/// The closing generation is idle, so its fences stay where they were, and machine 5 knows no other.
#[test]
fn an_outcome_is_kept_while_a_closing_generation_may_still_vote_for_its_id() {
    for versions in SERVED {
        let mut plan = forgetful_plan(&[&[1, 2, 3]]);
        plan.versions = versions;
        plan.timing.grace = RETENTION * 4;
        let mut cluster = Script::with(plan);
        let payment = pay(&mut cluster, 5, &["k0"]);
        cluster.run_for(ms(1000));
        let silence = cluster.isolate(&[5]);
        cluster.begin_move(OPERATOR, 1, 3, 4);
        keep_busy(&mut cluster, 1, "k0b", RETENTION * 3);
        cluster.lift(silence);
        let deaf = cluster.hold(|parcel| parcel.to.0 == 5);
        cluster.submit(5, payment);
        cluster.run_for(ms(10));
        cluster.lift(deaf);
        cluster.run_for(RETENTION * 8);
        assert_eq!(cluster.read(2, "k0"), "1,");
        cluster.finish();
    }
}

/// Its fences say nothing about the attempts that it has missed, and a survivor may yet need its rows.
#[test]
fn a_replica_that_is_behind_drops_no_outcome() {
    let mut cluster = forgetful(&[&[1, 2, 3], &[3, 4, 5]]);
    let id = pay(&mut cluster, 1, &["k0"]).id().unwrap().clone();
    cluster.run_for(ms(100));
    let no_help = cluster.discard_messages(|_, message| asks_for_help(message));
    let apart = cluster.cut(&[3], &[1, 2]);
    keep_busy(&mut cluster, 1, "k0b", RETENTION * 3);
    cluster.lift(apart);
    keep_busy(&mut cluster, 4, "k1", RETENTION * 2);
    assert_eq!(replica(&cluster, 3).unwrap().condition, Condition::Behind);
    assert_eq!([1, 3].map(|machine| cluster.stores_outcome(machine, &id)), [false, true]);
    cluster.lift(no_help);
    cluster.finish();
}

#[test]
fn a_stopped_nodes_wrong_clock_does_not_side_with_the_next_one() {
    let mut cluster = Script::with(Plan { zones: 3, ..plan(&[&[1, 2, 3]]) });
    set_clocks(&mut cluster, [3, 6, 9, 12], TWO_DAYS_MS);
    (1..=OPERATOR).for_each(|machine| cluster.commit(machine, &["k0"]));
    cluster.run_for(ms(20_000));
    [3, 6, 9, 12].into_iter().for_each(|machine| cluster.kill(machine));
    cluster.run_for(ms(10_000));
    set_clocks(&mut cluster, [2, 5, 8, 11], TWO_DAYS_MS);
    cluster.run_for(ms(20_000));
    cluster.commit(2, &["k0"]);
    let clock = cluster.report(1).clock.unwrap();
    assert!(clock.timestamps < clock.own + ms(3000), "{clock:?}");
}

#[test]
fn a_machine_that_resumes_with_its_clocks_behind_does_not_blame_the_clients() {
    let mut cluster = Script::with(Plan { zones: 3, ..plan(&[&[1, 2, 3]]) });
    cluster.commit(1, &["k0"]);
    let silence = cluster.hold(|parcel| parcel.to.0 == 1);
    set_clocks(&mut cluster, 2..=OPERATOR, 2 * 3_600_000);
    cluster.suspend(1, ms(30_000), true);
    cluster.run_for(ms(29_000));
    cluster.commit(2, &["k0"]);
    cluster.run_for(ms(1000));
    let (_, payment) = payment_from(&mut cluster, 2 * 3_600_000, "paid,");
    let call = cluster.submit(1, payment);
    cluster.run_for(ms(1));
    cluster.lift(silence);
    assert_eq!(cluster.await_reply(call), Err(Failure::Aborted));
}
