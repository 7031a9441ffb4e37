//! Attempts that were stuck end while a replica is away, and come with its copy. Its log alone has some of the times since.

use fastrand::Rng;
use tessera_map::Change;

use super::super::tallies::{add, opened, stored};
use super::*;

fn without_backlogs(change: impl FnOnce(&mut Plan)) -> Script {
    let mut plan = Plan { backlog_bytes: 0, ..plan(&[&[1, 2, 3], &[4, 5, 6]]) };
    change(&mut plan);
    let mut cluster = opened(plan);
    cluster.start_backup(OPERATOR, TICK);
    cluster
}

fn write(cluster: &mut Script) {
    for _ in 0..160 {
        add(cluster, 7, &[("k0", 1000)]);
        cluster.run_for(ms(50));
    }
}

/// While 1 takes its copy and 2 is down, only 3 executes.
fn leave_some_times_to_the_third(cluster: &mut Script) {
    write(cluster);
    cluster.kill(1);
    write(cluster);
    cluster.kill(2);
    for machine in [1, 2] {
        cluster.start(machine);
        write(cluster);
    }
}

#[track_caller]
fn end_without_a_gap(mut cluster: Script) {
    cluster.start(3);
    write(&mut cluster);
    super::gaps::reach_a_cut(&mut cluster);
    assert_eq!(cluster.archive_gaps(), [], "the archive has a gap");
    cluster.finish();
}

/// `C4-late-effects-dropped`, `C4-late-effects-unlogged`, `C5-late-effects-keep-their-sums`.
#[test]
fn overlapping_restarts_leave_no_gap_though_the_last_copy_has_an_attempt_that_was_stuck() {
    let mut cluster = without_backlogs(|_| ());
    withhold_parts(&mut cluster);
    add(&mut cluster, 7, &[("k0", 1), ("k1", 1)]);
    leave_some_times_to_the_third(&mut cluster);
    cluster.kill(3);
    cluster.lift_all();
    write(&mut cluster);
    end_without_a_gap(cluster);
}

/// `C4-late-effects-unjournaled`, `C4-late-effects-not-repeated`. The copy of 2 may lead to a checkpoint, so in one story 1 must be the source.
#[test]
fn the_writes_of_an_attempt_that_was_stuck_outlast_checkpoints_and_restarts() {
    for (rounds, checkpoint_bytes, dead) in [(0, 1 << 30, None), (0, 1 << 30, Some(2)), (4, 64 << 10, None)] {
        let mut cluster = without_backlogs(|plan| plan.limits.checkpoint_bytes = checkpoint_bytes);
        withhold_parts(&mut cluster);
        add(&mut cluster, 7, &[("k0", 1), ("k1", 1)]);
        leave_some_times_to_the_third(&mut cluster);
        cluster.kill(3);
        cluster.lift_all();
        cluster.run_for(FORGETTING * 2);
        (0..rounds).for_each(|_| write(&mut cluster));
        restart(&mut cluster, &[1, 2]);
        write(&mut cluster);
        dead.into_iter().for_each(|machine| cluster.kill(machine));
        end_without_a_gap(cluster);
    }
}

/// `C4-late-effects-kept-for-ever`.
#[test]
fn those_writes_are_dropped_once_the_straggler_is_back() {
    let mut cluster = without_backlogs(|_| ());
    withhold_parts(&mut cluster);
    add(&mut cluster, 7, &[("k0", 1), ("k1", 1)]);
    cluster.run_for(FORGETTING * 2);
    cluster.kill(3);
    cluster.lift_all();
    cluster.run_for(FORGETTING * 3);
    let remembers = |cluster: &Script, machine| cluster.node(machine).remembered().next().is_some();
    assert!(remembers(&cluster, 1));
    cluster.start(3);
    cluster.run_for(FORGETTING * 3);
    assert!(!(1..=3).any(|machine| remembers(&cluster, machine)));
}

/// `C4-intact-though-copied`, `C4-forgotten-taken-for-invalid`. Before version 10 no copy has those writes. The attempt ends
/// and is forgotten while the copy is under way, and in one story the straggler hears nothing of that.
#[test]
fn a_log_does_not_vouch_for_a_stuck_attempt_whose_writes_its_copy_does_not_bring() {
    for is_deaf in [false, true] {
        let mut cluster = without_backlogs(|plan| plan.versions = tessera_sim::Versions::Nine);
        cluster.take_archive_away(OUTAGE);
        let parts = withhold_parts(&mut cluster);
        add(&mut cluster, 7, &[("k0", 1), ("k1", 1)]);
        write(&mut cluster);
        let away = cluster.isolate(&[1]);
        write(&mut cluster);
        [2, 3].into_iter().for_each(|machine| cluster.hang_chunks(machine, FORGETTING * 3));
        cluster.lift(away);
        cluster.run_for(TICK);
        let unheard = cluster.discard_messages(move |parcel, message| {
            let has_floors =
                matches!(message, Message::Range(_, ToRange::Progress(_) | ToRange::Subscribed { .. }));
            parcel.to.0 == 1 && (is_deaf && has_floors || matches!(message, Message::Share(..)))
        });
        cluster.lift(parts);
        cluster.run_until(|cluster| cluster.count(Event::CopyInstalled) > 0);
        cluster.lift(unheard);
        cluster.run_for(FORGETTING * 2);
        // It then ships all that it has.
        cluster
            .discard_messages(|parcel, message| parcel.to.0 == 1 && matches!(message, Message::Archived(..)));
        cluster.take_archive_away(Duration::ZERO);
        cluster.run_for(FORGETTING * 2);
        finish_without_a_gap(cluster);
    }
}

/// `C4-retired-exceptions-count-as-applied`. The straggler is told that others have shipped those times, so only its log shows
/// what it would ship.
#[test]
fn nor_does_the_log_of_one_of_five_replicas_that_has_missed_a_split() {
    for victim in 1..=5 {
        let plan = plan(&[&[1, 2, 3, 4, 5], &[4, 5, 6]]);
        let mut cluster = opened(Plan { versions: tessera_sim::Versions::Nine, ..plan });
        cluster.start_backup(OPERATOR, TICK);
        let parts = cluster.discard_messages(|_, message| {
            matches!(message, Message::Share(_, ToShare::Part(..))) || gives_part(message)
        });
        add(&mut cluster, 7, &[("k0", 1), ("k1", 1)]);
        write(&mut cluster);
        cluster.kill(victim);
        cluster.lift(parts);
        split(&mut cluster);
        assert!(cluster.count(Event::FloorWithExceptions) > 0);
        cluster.start(victim);
        cluster.run_until(|cluster| cluster.report(victim).counters.get(Event::CopyInstalled) == 2);
        finish_without_a_gap(cluster);
    }
}

/// `C4-reach-of-stale-rows`. An attempt holds the floor of 3 back in a generation that a split closes, and is no exception yet.
/// 3 reaches later floors in the new ones. The old one is retired without it, and the range changes again before it has its copy.
#[test]
fn nor_does_a_log_vouch_for_a_missed_generation_after_a_further_change() {
    for versions in SERVED {
        let mut cluster =
            without_backlogs(|plan| (plan.versions, plan.timing.straggler) = (versions, ms(3000)));
        cluster.run_for(FORGETTING);
        let old = cluster.map().range(RangeId(1)).unwrap().current[0].id;
        let parts = withhold_parts(&mut cluster);
        add(&mut cluster, 7, &[("k0", 1), ("k1", 1)]);
        cluster.run_for(ms(20));
        cluster.propose(OPERATOR, Change::Split(Key::new("k0.m")));
        cluster.run_for(ms(1500));
        cluster.kill(3);
        cluster.lift(parts);
        let is_retired = |map: &tessera_map::Map| map.ranges().all(|range| range.generation(old).is_none());
        cluster.run_until(|cluster| is_retired(cluster.map()));
        let help = cluster.discard_messages(|parcel, message| parcel.from.0 == 3 && asks_for_help(message));
        cluster.start(3);
        cluster.run_until(|cluster| cluster.node(3).map().is_some_and(is_retired));
        assert_eq!(cluster.count(Event::FloorWithExceptions), 0);
        cluster.propose(OPERATOR, Change::Split(Key::new("k0.g")));
        cluster.run_for(FORGETTING);
        cluster.lift(help);
        cluster.run_for(FORGETTING * 2);
        finish_without_a_gap(cluster);
    }
}

/// 3 goes down beside a stuck attempt, and its log alone has some of the times since.
fn with_the_third_away() -> Script {
    let mut cluster = without_backlogs(|_| ());
    withhold_parts(&mut cluster);
    add(&mut cluster, 7, &[("k0", 1), ("k0x", 1), ("k1", 1)]);
    leave_some_times_to_the_third(&mut cluster);
    cluster.kill(3);
    cluster.lift_all();
    cluster
}

fn split(cluster: &mut Script) {
    cluster.propose(OPERATOR, Change::Split(Key::new("k0.m")));
    write(cluster);
}

/// `C4-stale-logs-end-early`, `C4-late-effects-end-with-their-generation`, `C4-late-effects-not-inherited`.
#[test]
fn the_last_copy_may_come_after_a_split() {
    let mut cluster = with_the_third_away();
    split(&mut cluster);
    end_without_a_gap(cluster);
}

/// `C4-reach-not-repeated`. The copy of one half leads to a checkpoint.
#[test]
fn the_last_copy_may_come_after_a_split_a_checkpoint_and_a_restart() {
    let mut cluster = with_the_third_away();
    split(&mut cluster);
    let copies = cluster.discard_messages(|_, message| {
        matches!(message, Message::Range(_, ToRange::WantCopy(request)) if request.span.contains(b"k0"))
    });
    cluster.start(3);
    cluster.run_until(|cluster| cluster.report(3).counters.get(Event::Checkpoint) > 0);
    cluster.run_for(FORGETTING);
    cluster.kill(3);
    cluster.lift(copies);
    end_without_a_gap(cluster);
}

/// In one story 3 is back for the merge, but gets no copy.
#[test]
fn the_last_copy_may_come_after_a_split_a_merge_moves_and_restarts() {
    for is_back_early in [false, true] {
        let mut cluster = with_the_third_away();
        split(&mut cluster);
        let copies = cluster.discard_messages(|parcel, message| parcel.from.0 == 3 && asks_for_help(message));
        if is_back_early {
            cluster.start(3);
        }
        cluster.propose(OPERATOR, cluster.merge_of(cluster.map().range_of(&Key::new("k0")).id.0));
        write(&mut cluster);
        if is_back_early {
            cluster.kill(3);
        }
        let range = cluster.map().range_of(&Key::new("k0")).id.0;
        for (from, to) in [(1, 4), (2, 5)] {
            move_range(&mut cluster, range, from, to);
        }
        restart(&mut cluster, &[4]);
        cluster.run_for(FORGETTING);
        restart(&mut cluster, &[5]);
        write(&mut cluster);
        cluster.lift(copies);
        end_without_a_gap(cluster);
    }
}

/// `C4-applied-exception-logged-again`. 3 has applied the attempt, which is still an exception to its floors.
#[test]
fn a_stuck_attempt_that_the_straggler_has_applied_is_not_logged_again_after_a_split() {
    let mut cluster = without_backlogs(|_| ());
    let parts = withhold_parts(&mut cluster);
    add(&mut cluster, 7, &[("k0", 1), ("k1", 1)]);
    leave_some_times_to_the_third(&mut cluster);
    let before = stored(&cluster, 3, "k0");
    let to_others = cluster.discard_messages(|parcel, message| match message {
        Message::Share(_, ToShare::Applied { .. }) => parcel.from.0 == 3,
        _ => parcel.to.0 != 3 && is_a_part(parcel, message),
    });
    cluster.lift(parts);
    cluster.run_until(|cluster| stored(cluster, 3, "k0") > before);
    let before = stored(&cluster, 3, "k0");
    add(&mut cluster, 7, &[("k0", 1000)]);
    cluster.run_until(|cluster| stored(cluster, 3, "k0") > before);
    cluster.kill(3);
    cluster.lift(to_others);
    cluster.discard_messages(|parcel, message| parcel.to.0 == 3 && matches!(message, Message::Archived(..)));
    split(&mut cluster);
    end_without_a_gap(cluster);
}

/// `C4-late-effects-of-retired-generations-kept-for-ever`.
#[test]
fn the_writes_that_were_kept_through_a_split_are_dropped_once_the_straggler_is_back() {
    let mut cluster = with_the_third_away();
    split(&mut cluster);
    cluster.start(3);
    cluster.run_for(FORGETTING * 5);
    assert!(!(1..=3).any(|machine| cluster.node(machine).remembered().next().is_some()));
}

/// Only 3 executes while 1 takes its copy, and goes down before its floors have reached the end of that. Nothing is forgotten
/// without 2 meanwhile, so that one needs no copy.
#[test]
fn a_replica_that_has_executed_alone_may_go_down_as_its_copy_is_installed() {
    let mut cluster = without_backlogs(|_| ());
    cluster.kill(1);
    write(&mut cluster);
    cluster.kill(2);
    cluster.start(1);
    while cluster.count(Event::CopyInstalled) == 0 {
        add(&mut cluster, 7, &[("k0", 1000)]);
        cluster.run_for(ms(50));
    }
    cluster.kill(3);
    cluster.start(2);
    write(&mut cluster);
    write(&mut cluster);
    end_without_a_gap(cluster);
}

/// Adds and appends are stuck on two other ranges, which come back apart, while the replicas take copies in any order.
/// The next goes down as the last one comes up.
fn take_copies_in_any_order(usual_seeds: u64, meanwhile: fn(&mut Script)) {
    let seeds: u64 = std::env::var("COPY_ORDERS").map_or(usual_seeds, |it| it.parse().unwrap());
    let mut failed = vec![];
    for seed in 0..seeds {
        let rng = &mut Rng::with_seed(seed);
        let mut cluster = opened(Plan { backlog_bytes: 0, ..plan(&[&[1, 2, 3], &[4, 5, 6], &[4, 5, 6]]) });
        cluster.start_backup(OPERATOR, TICK);
        let mut rules = Vec::from_iter([2, 3].map(|range| {
            let generation = cluster.map().range(RangeId(range)).unwrap().current[0].id;
            cluster.discard_messages(move |_, message| match message {
                Message::Share(id, ToShare::Part(from, ..)) => [id.generation, *from].contains(&generation),
                Message::Evaluated(id, ..) | Message::Proposer(id, ToProposer::EarlyPart(_)) => {
                    id.generation == generation
                }
                _ => false,
            })
        }));
        let mut work = |cluster: &mut Script, rng: &mut Rng| {
            for _ in 0..160 {
                let other = ["k1", "k2"][rng.usize(..2)];
                match rng.u32(..200) {
                    0..4 => _ = add(cluster, 7, &[("k0", rng.i64(1..100)), (other, 1)]),
                    4 => _ = cluster.append(7, &["k0x", &format!("{other}x")]),
                    5 => _ = cluster.append(7, &["k0x"]),
                    6 if rng.u8(..3) == 0 => rules.pop().into_iter().for_each(|rule| cluster.lift(rule)),
                    _ => _ = add(cluster, 7, &[("k0", 1000)]),
                }
                cluster.run_for(ms(50));
            }
        };
        work(&mut cluster, rng);
        let mut down = None;
        for _ in 0..5 {
            let next = rng.choice(Vec::from_iter((1..=3).filter(|&it| Some(it) != down))).unwrap();
            cluster.kill(next);
            down.replace(next).into_iter().for_each(|last| cluster.start(last));
            meanwhile(&mut cluster);
            work(&mut cluster, rng);
            if rng.bool() {
                cluster.start(down.take().unwrap());
                work(&mut cluster, rng);
            }
        }
        down.into_iter().for_each(|last| cluster.start(last));
        cluster.lift_all();
        cluster.run_for(FORGETTING * 4);
        super::gaps::reach_a_cut(&mut cluster);
        failed.extend((!cluster.archive_gaps().is_empty()).then(|| (seed, cluster.archive_gaps())));
    }
    assert_eq!(failed, [], "{} of {seeds}", failed.len());
}

/// `W11-intact-unproved`. A straggler that has missed a generation marks nothing, so nothing else has it prove those sums. The
/// proofs of its whole ranges are not waited out.
#[test]
fn a_log_outlasts_a_copy_only_if_its_sums_add_up() {
    let mut cluster = without_backlogs(|_| ());
    let parts = withhold_parts(&mut cluster);
    cluster.corrupt(3, "k0", Some("900"));
    add(&mut cluster, 7, &[("k0", 1), ("k1", 1)]);
    write(&mut cluster);
    let away = cluster.isolate(&[3]);
    cluster.lift(parts);
    split(&mut cluster);
    cluster.discard_messages(|parcel, message| parcel.to.0 == 3 && matches!(message, Message::Archived(..)));
    cluster.slow_proofs(ms(20_000));
    let proofs = cluster.watched("proofs");
    cluster.lift(away);
    cluster.run_until(|cluster| cluster.watched("proofs") >= proofs + 2);
    cluster.slow_proofs(Duration::ZERO);
    cluster.run_for(FORGETTING * 10);
    finish_without_a_gap(cluster);
}

#[test]
fn no_order_of_copies_and_stuck_attempts_leaves_a_gap_or_a_false_sum() {
    take_copies_in_any_order(8, |_| ());
}

/// A change lasts for as long as any attempt is stuck.
#[test]
fn nor_does_any_such_order_among_splits_and_merges() {
    take_copies_in_any_order(4, |cluster| {
        let (range, key) = (cluster.map().range_of(&Key::new("k0")), Key::new("k0.m"));
        if range.closing.is_empty() {
            let change =
                if range.span.contains(&key) { Change::Split(key) } else { cluster.merge_of(range.id.0) };
            cluster.propose(OPERATOR, change);
        }
    });
}

/// A known issue. Only a copy brings the stuck attempt's writes, and a node that has left the range takes none.
#[test]
#[should_panic(expected = "the archive has a gap")]
fn the_last_log_may_be_that_of_a_replica_that_is_replaced_while_away() {
    let mut cluster = with_the_third_away();
    move_range(&mut cluster, 1, 3, 8);
    end_without_a_gap(cluster);
}

/// A known issue. The others keep only so many bytes of such attempts.
#[test]
#[should_panic(expected = "the archive has a gap")]
fn the_last_copy_may_follow_stuck_attempts_of_any_size() {
    let mut cluster = without_backlogs(|plan| plan.limits.chunk_bytes = 1 << 10);
    withhold_parts(&mut cluster);
    let put = |key| Operation::Put(Key::new(key), tessera_model::Value::new([7; 9 << 10]));
    cluster.write(7, vec![], vec![put("k0.large"), put("k1.large")]);
    leave_some_times_to_the_third(&mut cluster);
    cluster.kill(3);
    cluster.lift_all();
    write(&mut cluster);
    end_without_a_gap(cluster);
}
