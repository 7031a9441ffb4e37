//! A straggler that has missed whole generations has the last copy of some rows (R11).
//!
//! In each story 3 is away while `k0.b` is written and the range changes. Then 1 dies, and 2 loses rows.

use tessera_map::{Change, Reason};
use tessera_model::Key;
use tessera_protocol::report::{Condition, Event};
use tessera_sim::Trace;

use super::damage::{conditions, only_two_has_the_last_write, three_lists, write_elsewhere};
use super::*;

fn change(cluster: &mut Script, change: Change) {
    let epoch = cluster.map().epoch();
    cluster.propose(OPERATOR, change);
    cluster.run_until(|cluster| {
        cluster.map().epoch() > epoch && cluster.map().ranges().all(|range| range.step().is_none())
    });
}

fn split(cluster: &mut Script) {
    change(cluster, Change::Split(Key::new("k0.c")));
}

fn merge(cluster: &mut Script) {
    change(cluster, cluster.merge_of(1));
}

fn missing(changes: fn(&mut Script)) -> Script {
    only_two_has_the_last_write(three_lists(), changes).0
}

fn is_patched(mut cluster: Script, machine: u32, start: &str, end: &str) -> bool {
    cluster.lose_keys(machine, start, end);
    [machine, 3].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_for(FORGETTING * 3);
    let is_patched = !conditions(&cluster, machine).contains(&Condition::Damaged);
    if is_patched {
        cluster.finish();
    }
    is_patched
}

/// Of the rows that 3 has, only those that nobody has written since may come back.
fn check(changes: fn(&mut Script)) {
    assert!(is_patched(missing(changes), 2, "k0.a", "k0.b"));
    assert!(!is_patched(missing(changes), 2, "k0.b", "k0.c"));
}

#[test]
fn a_straggler_that_has_missed_a_merge_gives_only_the_rows_that_are_unchanged() {
    check(|cluster| {
        merge(cluster);
        write_elsewhere(cluster);
    });
}

#[test]
fn a_straggler_that_has_missed_many_generations_gives_only_the_rows_that_are_unchanged() {
    check(|cluster| {
        for _ in 0..2 {
            split(cluster);
            cluster.commit(1, &["k0.c"]);
            cluster.run_for(FORGETTING);
            merge(cluster);
        }
        merge(cluster);
        write_elsewhere(cluster);
    });
}

/// The range leaves 2 for 4, which has never had the write that 3 lacks.
#[test]
fn a_learner_takes_only_the_unchanged_rows_of_a_straggler_that_has_missed_its_move() {
    let moved = || {
        let mut cluster = missing(|cluster| {
            move_range(cluster, 1, 2, 4);
            for _ in 0..20 {
                cluster.commit(1, &["k0.z"]);
                cluster.run_for(ms(500));
            }
        });
        cluster.run_for(ms(100));
        cluster
    };
    assert!(is_patched(moved(), 4, "k0.a", "k0.b"));
    assert!(!is_patched(moved(), 4, "k0.b", "k0.c"));
}

/// The first start of 3 makes its rows stale, and a checkpoint then ends all that its journal had of the time before.
#[test]
fn stale_rows_outlast_restarts() {
    let mut cluster = missing(split);
    cluster.lose_keys(2, "k0.a", "k0.b");
    let no_copies = cluster.discard_messages(|_, message| asks_for_help(message));
    cluster.start(2);
    for _ in 0..4 {
        cluster.kill(3);
        cluster.start(3);
        cluster.run_for(FORGETTING);
    }
    assert_eq!(conditions(&cluster, 3)[0], Condition::Unfilled);
    cluster.lift(no_copies);
    cluster.finish();
}

/// 2 has applied a write to `k0.a`, and hears that its generation is retired before it hears that it may forget it.
#[test]
fn a_write_that_is_retired_before_it_is_forgotten_is_not_patched_away() {
    let mut plan = plan(&[&[1, 2, 3, 4, 5], &[1, 2, 3, 4, 5]]);
    plan.limits.checkpoint_bytes = 1 << 10;
    let retired = || {
        let mut cluster = Script::with(plan.clone());
        cluster.commit(1, &["k0.a", "k0.aa"]);
        write_elsewhere(&mut cluster);
        cluster.crash(3);
        let no_reports = cluster.hold_messages(|parcel, message| {
            let is_final = |floors: &tessera_protocol::message::Progress| {
                floors.reached.iter().any(|(_, floor)| floor.is_complete())
            };
            parcel.to.0 == 2
                && matches!(message, Message::Range(_, ToRange::Progress(theirs)) if is_final(theirs))
        });
        cluster.commit(1, &["k0.a"]);
        split(&mut cluster);
        cluster.lift(no_reports);
        write_elsewhere(&mut cluster);
        assert_eq!(cluster.count(Event::CopyInstalled), 0);
        [1, 5].into_iter().for_each(|machine| cluster.destroy(machine));
        cluster.lose_rows(4, 1);
        cluster.start(4);
        cluster
    };
    assert!(is_patched(retired(), 2, "k0.aa", "k0.b"));
    assert!(!is_patched(retired(), 2, "k0.a", "k0.aa"));
}

/// Here 2 is the straggler. It hears only 3, to which it is giving the whole range.
#[test]
fn a_source_that_misses_a_generation_ends_no_copy_of_the_whole_range() {
    let mut plan = plan(&[&[1, 2, 3, 4, 5]]);
    plan.backlog_bytes = 0;
    let mut cluster = Script::with(plan);
    cluster.crash(3);
    cluster.commit(1, &["k0.a"]);
    cluster.run_for(FORGETTING * 2);
    cluster.discard_messages(|parcel, message| {
        parcel.from.0 == 3 && parcel.to.0 != 2 && matches!(message, Message::Range(_, ToRange::WantCopy(_)))
    });
    cluster.hang_chunks(2, ms(9000));
    cluster.start(3);
    cluster.run_until(|cluster| {
        replica(cluster, 3)
            .and_then(|report| report.copy)
            .is_some_and(|copy| copy.elapsed > ms(300) && copy.source == NodeId(2))
    });
    cluster.cut(&[2], &[1, 4, 5, 6]);
    cluster.commit(1, &["k0.a"]);
    move_range(&mut cluster, 1, 5, 6);
    cluster.run_for(ms(9000));
    assert_eq!([2, 3].map(|machine| conditions(&cluster, machine)[0]), [Condition::Unfilled; 2]);
    cluster.finish();
}

/// 3 comes and goes while lists are written, ranges change and nodes are killed. Then 1 dies, and the others lose one list.
/// It must come back if nobody has written it, and must never come back stale.
fn random_story(seed: u64, trace: Trace) {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut plan = Plan { seed, ..plan(&[&[1, 2, 3], &[1, 2, 3]]) };
    (plan.limits.checkpoint_bytes, plan.backlog_bytes) = (1 << 10, if random.bool() { 0 } else { 1 << 20 });
    let mut cluster = Script::traced(plan, trace);
    let lists = ["k0.a", "k0.b", "k0.c", "k1.a", "k1.b", "k1.c"];
    cluster.commit(1, &lists);
    cluster.run_for(FORGETTING);
    let (mut absence, mut written) = (None, vec![]);
    for _ in 0..random.u32(5..30) {
        let list = lists[random.usize(..lists.len())];
        let (range, roll) = (cluster.map().range_of(list.as_bytes()).clone(), random.u32(..12));
        match roll {
            0 | 1 if absence.is_none() => absence = Some(cluster.isolate(&[3])),
            0 => cluster.lift(absence.take().unwrap()),
            1..=3 => {
                written.push(list);
                cluster.append(1, &[list]);
            }
            4 | 5 => cluster.propose(OPERATOR, Change::Split(Key::new(list))),
            6 | 7 => cluster.propose(OPERATOR, cluster.merge_of(range.id.0)),
            8 => {
                let (from, to) = if range.replicas().contains(&NodeId(2)) { (2, 4) } else { (4, 2) };
                let (from, to) = (Some(NodeId(from)), Some(NodeId(to)));
                cluster
                    .propose(OPERATOR, Change::Move { range: range.id, from, to, reason: Reason::Operator });
            }
            _ => {
                cluster.kill(roll - 7);
                cluster.start(roll - 7);
            }
        }
        let longest = random.choice([5, 200, 4000]).unwrap();
        cluster.run_for(ms(random.u64(..longest)));
    }
    cluster.run_for(FORGETTING * 2);
    cluster.run_until(|cluster| cluster.map().ranges().all(|range| range.step().is_none()));
    cluster.destroy(1);
    cluster.crash(3);
    absence.into_iter().for_each(|rule| cluster.lift(rule));
    let list = lists[random.usize(..lists.len())];
    let holder = if cluster.map().range_of(list.as_bytes()).replicas().contains(&NodeId(2)) { 2 } else { 4 };
    assert!(is_patched(cluster, holder, list, &format!("{list}0")) || written.contains(&list));
}

/// `SIM_SEED` traces one story.
#[test]
fn in_random_stories_a_straggler_gives_every_row_that_is_unchanged_and_no_other() {
    let number = |name, usual| std::env::var(name).map_or(usual, |number| number.parse().unwrap());
    if std::env::var("SIM_SEED").is_ok() {
        let trace = Trace::new(Duration::ZERO..=Duration::MAX, |line| println!("{line}"));
        return random_story(number("SIM_SEED", 0), trace);
    }
    let seeds = (number("SIM_FIRST_SEED", 0)..).take(number("SIM_SEEDS", 25) as usize);
    let fails = |&seed: &u64| std::panic::catch_unwind(|| random_story(seed, Trace::default())).is_err();
    assert_eq!(Vec::from_iter(seeds.filter(fails)), [0_u64; 0]);
}
