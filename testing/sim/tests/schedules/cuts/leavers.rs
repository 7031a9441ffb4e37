//! A leaver's log reaches the start of its learner's, however soon the move ends after an attempt that was stuck.

use super::super::tallies::{add, opened};
use super::*;

/// `C1-generation-begins-at-zero`, `C1-generation-begins-at-the-floor`. The attempt ends just as the learner gets its vote. Under version 9
/// that has stopped waiting for the logs. From version 10 on it waits for such an attempt, unless that began after its own log.
/// The archive is away until the two replicas that stay have lost their logs. In some stories the attempt is no exception yet.
#[test]
fn a_leaver_marks_what_it_has_logged_beside_an_attempt_that_ends_with_its_move() {
    let stories = (0..5).flat_map(|phase| [(phase, true), (phase, false)]);
    let orders = [
        (Versions::Newest, true),
        (Versions::Newest, false),
        (Versions::Previous, true),
        (Versions::Previous, false),
        (Versions::Nine, false),
    ];
    for ((phase, is_exception), (versions, moves_first)) in
        stories.flat_map(|story| orders.map(|order| (story, order)))
    {
        let mut plan = plan(&[&[1, 2, 3], &[4, 5, 6]]);
        plan.versions = versions;
        // The last steps then fit between two fences.
        plan.timing.grace = ms(4);
        if !is_exception {
            plan.timing.straggler = ms(60_000);
        }
        let mut cluster = backed_up(plan);
        cluster.take_archive_away(OUTAGE);
        let request = moves_first.then(|| begin_move_and_withhold_the_vote(&mut cluster));
        let coordinator = if moves_first { 8 } else { 7 };
        let parts = cluster.hold_messages(is_a_part);
        cluster.append(coordinator, &["k0", "k1"]);
        cluster.run_for(FORGETTING);
        cluster.commit(coordinator, &["k0x"]);
        cluster.run_for(FORGETTING + ms(50 * phase));
        match request {
            Some(request) => cluster.lift(request),
            None => cluster.begin_move(OPERATOR, 1, 1, 7),
        }
        if versions != Versions::Nine && !moves_first {
            cluster.run_for(FORGETTING * 4);
            assert!(!has_joint_generation(&cluster));
        } else {
            cluster.run_until(has_joint_generation);
        }
        cluster.lift(parts);
        cluster.run_until(|cluster| cluster.map().moving().next().is_none());
        for machine in [2, 3] {
            cluster.run_for(FORGETTING);
            cluster.wipe(machine);
            cluster.start(machine);
            cluster.run_for(FORGETTING * 3);
        }
        finish_without_a_gap(cluster);
    }
}

/// Adds have passed one another, and their hashes are lost, so each replica's next mark waits for a proof.
fn with_a_slow_proof(change: impl FnOnce(&mut Plan), length: Duration) -> Script {
    let mut plan = plan(&[&[1, 2, 3], &[4, 5, 6]]);
    change(&mut plan);
    let mut cluster = opened(plan);
    cluster.start_backup(OPERATOR, TICK);
    cluster.discard_messages(|_, message| matches!(message, Message::Range(_, ToRange::Sums(_))));
    cluster.slow_proofs(length);
    let parts = cluster.hold_messages(is_a_part);
    add(&mut cluster, 7, &[("k0", 1), ("k1", 1)]);
    cluster.run_for(ms(50));
    add(&mut cluster, 7, &[("k0", 20)]);
    cluster.run_until(|cluster| cluster.count(Event::TallyPassed) > 0);
    cluster.lift(parts);
    cluster.run_for(TICK * 2);
    cluster.slow_proofs(Duration::ZERO);
    cluster
}

/// `C4-newcomer-goes-by-floors`.
#[test]
fn moves_that_are_quicker_than_proofs_leave_no_gap() {
    let mut cluster = with_a_slow_proof(|_| (), ms(6000));
    for (from, to) in [(1, 4), (2, 5), (3, 6)] {
        move_range(&mut cluster, 1, from, to);
    }
    finish_without_a_gap(cluster);
}

/// `C4-newcomer-outwaits-proofs`. Each proof takes many times as long as a learner waits for an attempt that is stuck.
#[test]
fn proofs_that_outlast_a_learner_s_patience_leave_no_gap() {
    let mut cluster = with_a_slow_proof(|plan| plan.timing.learner = ms(1000), ms(20_000));
    for (from, to) in [(1, 4), (2, 5), (3, 6)] {
        move_range(&mut cluster, 1, from, to);
    }
    finish_without_a_gap(cluster);
}

/// `C4-newcomer-leaps-ahead`.
#[test]
fn a_proof_that_waits_for_a_stuck_attempt_leaves_no_gap() {
    prove_after_a_stuck_attempt(&[1, 2, 3, 7]);
}

/// `C4-newcomer-outwaits-the-leaver`.
#[test]
fn a_proof_that_waits_for_a_stuck_attempt_on_the_leaver_alone_leaves_no_gap() {
    prove_after_a_stuck_attempt(&[1]);
}

/// The proofs of these machines can begin only when the attempt ends, and the move then needs no more than a moment.
/// The archive is away until the two replicas that stay have lost their logs.
fn prove_after_a_stuck_attempt(provers: &'static [u32]) {
    let mut plan = plan(&[&[1, 2, 3], &[4, 5, 6]]);
    plan.timing.learner = ms(1000);
    let mut cluster = opened(plan);
    cluster.start_backup(OPERATOR, TICK);
    cluster.run_for(TICK * 2);
    cluster.take_archive_away(OUTAGE);
    cluster.discard_messages(move |parcel, message| {
        provers.contains(&parcel.to.0) && matches!(message, Message::Range(_, ToRange::Sums(_)))
    });
    let parts = cluster.hold_messages(is_a_part);
    add(&mut cluster, 7, &[("k0", 1), ("k1", 1)]);
    cluster.run_for(ms(50));
    add(&mut cluster, 7, &[("k0", 20)]);
    cluster.run_until(|cluster| cluster.count(Event::TallyPassed) > 0);
    cluster.run_for(FORGETTING);
    cluster.begin_move(OPERATOR, 1, 1, 7);
    cluster.run_for(ms(10_000));
    cluster.slow_proofs(ms(3000));
    cluster.lift(parts);
    cluster.run_until(|cluster| cluster.map().moving().next().is_none());
    cluster.slow_proofs(Duration::ZERO);
    for machine in [2, 3] {
        cluster.run_for(FORGETTING);
        cluster.wipe(machine);
        cluster.start(machine);
        cluster.run_for(FORGETTING * 3);
    }
    finish_without_a_gap(cluster);
}

/// The attempt ends just as the learner gets its vote, and the leaver restarts in the steps that follow.
#[test]
fn a_leaver_that_restarts_in_the_last_steps_still_marks_what_it_has_logged() {
    for delay in [0, 2, 5, 10, 20, 50] {
        let mut plan = plan(&[&[1, 2, 3], &[4, 5, 6]]);
        plan.timing.grace = ms(4);
        let mut cluster = backed_up(plan);
        cluster.take_archive_away(OUTAGE);
        let request = begin_move_and_withhold_the_vote(&mut cluster);
        let parts = cluster.hold_messages(is_a_part);
        cluster.append(8, &["k0", "k1"]);
        cluster.run_for(FORGETTING);
        cluster.commit(8, &["k0x"]);
        cluster.run_for(FORGETTING);
        cluster.lift(request);
        cluster.run_until(has_joint_generation);
        cluster.lift(parts);
        cluster.run_for(ms(delay));
        restart(&mut cluster, &[1]);
        cluster.run_until(|cluster| cluster.map().moving().next().is_none());
        for machine in [2, 3] {
            cluster.run_for(FORGETTING);
            cluster.wipe(machine);
            cluster.start(machine);
            cluster.run_for(FORGETTING * 3);
        }
        finish_without_a_gap(cluster);
    }
}
