//! A start that has only waited is no evidence against the right disk. 1 has two folders, and only 2 meets the old one.

use tessera_model::Answer;
use tessera_protocol::report::Event;

use super::irreparable::has_both_writes_or_refuses;
use super::*;

/// 1 was copied while 2 was down, and has since restarted and committed with 3. Now it waits on the copy, beside 2.
fn on_the_old_copy(stops_cleanly: bool) -> Script {
    let mut cluster = Script::with(Plan::unattended(3, &[&[1, 2, 3]]));
    cluster.commit(1, &["k0"]);
    cluster.kill(2);
    cluster.run_for(ms(3000));
    if stops_cleanly {
        cluster.stop(1)
    } else {
        cluster.kill(1)
    }
    cluster.back_up(1);
    cluster.start(1);
    assert!(serves(&mut cluster, 1));
    cluster.commit(1, &["k0"]);
    cluster.kill(3);
    cluster.swap_disks(1);
    cluster.run_for(ms(10));
    [2, 1].into_iter().for_each(|machine| cluster.start(machine));
    assert!(!serves(&mut cluster, 1));
    cluster
}

/// These starts trim the journal.
fn restart_often(cluster: &mut Script, machine: u32, times: usize) {
    for _ in 0..times {
        cluster.kill(machine);
        cluster.start(machine);
        cluster.run_for(ms(100));
    }
}

fn change_folders(cluster: &mut Script) {
    cluster.swap_disks(1);
    cluster.start(1);
}

#[track_caller]
fn goes_on_with_its_disk(mut cluster: Script) {
    cluster.start(3);
    assert!(serves(&mut cluster, 1));
    assert_eq!((cluster.report(1).id, cluster.count(Event::RangeHalted)), (Some(NodeId(1)), 0));
    cluster.kill(3);
    cluster.commit(2, &["k0"]);
    assert_eq!(cluster.read(1, "k0"), "1,2,3,");
    cluster.finish();
}

#[test]
fn a_start_on_an_old_copy_that_never_voted_costs_neither_a_halt_nor_a_disk() {
    let stories: [fn(&mut Script); 6] = [
        |_| {},
        |cluster| cluster.stop(1),
        |cluster| cluster.crash(1),
        |cluster| restart_often(cluster, 1, 40),
        |cluster| restart_often(cluster, 2, 4),
        |cluster| {
            cluster.kill(1);
            restart_often(cluster, 2, 4);
        },
    ];
    for (story, stops_cleanly) in stories.into_iter().flat_map(|story| [(story, false), (story, true)]) {
        let mut cluster = on_the_old_copy(stops_cleanly);
        story(&mut cluster);
        change_folders(&mut cluster);
        goes_on_with_its_disk(cluster);
    }
}

#[test]
fn a_node_may_be_killed_at_any_moment_of_passing_over_a_start() {
    for step in 0..20 {
        let mut cluster = on_the_old_copy(false);
        change_folders(&mut cluster);
        cluster.run_for(Duration::from_micros(250) * step);
        let apart = cluster.isolate(&[1]);
        restart_often(&mut cluster, 1, 4);
        cluster.lift(apart);
        goes_on_with_its_disk(cluster);
    }
}

#[test]
fn an_old_copy_that_was_trusted_still_halts_its_ranges_although_its_last_start_only_waited() {
    for reboots in [false, true] {
        let mut cluster = on_the_old_copy(false);
        cluster.overrule(1, cluster.word_for(1));
        assert!(serves(&mut cluster, 1));
        if reboots {
            cluster.crash(1);
            cluster.start(1);
            assert!(!serves(&mut cluster, 1));
        }
        cluster.kill(1);
        restart_often(&mut cluster, 2, 4);
        change_folders(&mut cluster);
        cluster.run_until(|cluster| cluster.count(Event::RangeHalted) > 0);
    }
}

/// It is the right disk that has only waited, and the copy that comes second.
#[test]
fn a_start_that_only_waited_still_exposes_a_disk_that_is_older_than_its_own() {
    let mut cluster = on_the_old_copy(false);
    change_folders(&mut cluster);
    assert!(!serves(&mut cluster, 1));
    change_folders(&mut cluster);
    cluster.run_until(|cluster| cluster.count(Event::RollbackFound) > 0);
}

/// 3 last hears the snapshot's start while it is idle. The original has its anchor, and has outranked that start.
#[test]
fn a_start_that_went_on_after_it_was_last_seen_idle_is_not_passed_over_without_its_witness() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.run_for(ms(10));
    cluster.kill(2);
    cluster.back_up(2);
    let alone = cluster.isolate(&[2]);
    for _ in 0..3 {
        cluster.crash(2);
        cluster.start(2);
        cluster.run_for(ms(100));
    }
    cluster.overrule(2, cluster.word_for_reboot(2));
    cluster.run_for(ms(1000));
    let change_machines = |cluster: &mut Script| {
        cluster.swap_disks(2);
        cluster.swap_machines(2);
        cluster.start(2);
    };
    cluster.kill(1);
    change_machines(&mut cluster);
    cluster.isolate(&[1, 2, 3]);
    cluster.lift(alone);
    assert!(!serves(&mut cluster, 2));
    let missed = cluster.isolate(&[3]);
    cluster.start(1);
    assert!(serves(&mut cluster, 2));
    cluster.commit(1, &["k0"]);
    cluster.crash(1);
    cluster.kill(2);
    cluster.run_for(ms(10));
    cluster.lift(missed);
    change_machines(&mut cluster);
    has_both_writes_or_refuses(&mut cluster);
    assert!(!cluster.report(2).serving);
    cluster.finish();
}

/// Only 2 meets the copy's starts, and 3 learns of them from it.
#[test]
fn a_trusted_disk_is_heard_by_a_peer_that_was_only_told_of_later_starts() {
    let mut cluster = Script::with(Plan::unattended(3, &[&[1, 2, 3]]));
    cluster.commit(1, &["k0"]);
    [3, 1].into_iter().for_each(|machine| cluster.kill(machine));
    cluster.back_up(1);
    cluster.swap_disks(1);
    cluster.swap_machines(1);
    restart_often(&mut cluster, 1, 3);
    cluster.swap_machines(1);
    cluster.run_for(ms(10));
    cluster.start(3);
    assert!(serves(&mut cluster, 3));
    cluster.kill(2);
    cluster.run_for(ms(10));
    change_folders(&mut cluster);
    assert!(!serves(&mut cluster, 1));
    cluster.overrule(1, cluster.word_for(1));
    assert!(serves(&mut cluster, 1));
    cluster.commit(3, &["k0"]);
    cluster.finish();
}

/// Node 2 is started on either of two disks, amid restarts and cuts. No operator speaks.
fn slip_at_random(seed: u64) {
    let mut dice = fastrand::Rng::with_seed(seed);
    let plan = if dice.bool() { Plan::unattended(3, &[&[1, 2, 3]]) } else { unattended_plan(&[&[1, 2, 3]]) };
    let mut cluster = Script::with(plan);
    cluster.commit(1, &["k0"]);
    cluster.back_up(2);
    let (mut writes, mut reads) = (vec![], vec![]);
    for _ in 0..30 {
        let machine = dice.u32(1..=3);
        match dice.u32(..12) {
            0 => cluster.back_up(2),
            1..=3 => cluster.swap_disks(2),
            4 => cluster.kill(machine),
            5 => cluster.stop(machine),
            6 => cluster.crash(2),
            7..=9 => {
                cluster.lift_all();
                cluster.isolate(&[machine]);
            }
            10 => _ = cluster.cut(&[machine], &[machine % 3 + 1]),
            _ => {
                cluster.stop(2);
                cluster.back_up(2);
            }
        }
        (1..=3).for_each(|machine| cluster.start(machine));
        let is_confirmed = |call: &usize| matches!(cluster.reply(*call), Some(Ok(_)));
        let confirmed =
            Vec::from_iter((2..).zip(&writes).filter(|(_, call)| is_confirmed(call)).map(|it| it.0));
        reads.push((cluster.get(dice.u32(1..=3), &["k0"]), confirmed));
        writes.push(cluster.append(dice.u32(1..=3), &["k0"]));
        cluster.run_for(Duration::from_micros(
            [300, 1000, 3000, 100_000, 2_500_000, 2_500_000][dice.usize(..6)],
        ));
    }
    for (read, confirmed) in reads {
        if let Some(Ok(Answer::Ran { results, .. })) = cluster.reply(read) {
            let list = format!(",{}", results[0].entries[0].1.value.escape_ascii());
            assert!(
                confirmed.iter().all(|word: &u32| list.contains(&format!(",{word},"))),
                "{seed} loses a write"
            );
        }
    }
    assert_eq!(cluster.count(Event::RangeHalted), 0, "{seed} halts a range");
}

#[test]
fn random_starts_on_the_wrong_disk_lose_no_write_and_halt_no_range() {
    (0..100).for_each(slip_at_random);
}

/// 1 was copied, and has since written to the first range without 2. On the copy, it has heard all voters of the second
/// range, which are 2 and 4, and waits in the first and third.
fn on_a_copy_that_goes_on_in_one_range() -> Script {
    let mut cluster = unattended(&[&[1, 2, 3], &[1, 2, 4], &[1, 3, 5]]);
    cluster.commit(1, &["k0"]);
    [2, 4].into_iter().for_each(|machine| cluster.kill(machine));
    cluster.run_for(ms(3000));
    cluster.kill(1);
    cluster.back_up(1);
    cluster.start(1);
    cluster.run_for(ms(3000));
    cluster.commit(3, &["k0"]);
    cluster.isolate(&[1, 2, 4]);
    cluster.swap_disks(1);
    cluster.run_for(ms(10));
    [2, 4, 1].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(3000));
    cluster.commit(4, &["k1"]);
    cluster
}

fn return_to_the_right_folder(cluster: &mut Script) {
    cluster.kill(1);
    cluster.run_for(ms(10));
    cluster.lift_all();
    cluster.expect_set_aside(1);
    change_folders(cluster);
}

#[test]
fn an_old_copy_that_goes_on_in_one_range_halts_no_other() {
    let stories: [fn(&mut Script); 4] = [
        |_| {},
        |cluster| restart_often(cluster, 1, 4),
        |cluster| restart_often(cluster, 2, 4),
        |cluster| {
            cluster.crash(1);
            cluster.start(1);
            cluster.run_for(ms(3000));
        },
    ];
    for story in stories {
        let mut cluster = on_a_copy_that_goes_on_in_one_range();
        story(&mut cluster);
        return_to_the_right_folder(&mut cluster);
        cluster.run_for(ms(10_000));
        assert_eq!(cluster.count(Event::RangeHalted), 0);
        assert_ne!(cluster.report(1).id, Some(NodeId(1)));
        assert_eq!([cluster.read(2, "k0"), cluster.read(2, "k1")], ["1,2,", "3,"]);
        cluster.finish();
    }
}

/// The copy is trusted, and goes on with 2. Only 4, which has not seen that, is heard at first.
#[test]
fn an_old_copy_that_was_trusted_after_it_was_last_seen_waiting_halts_its_range() {
    for lateness in [100, 5000].map(ms) {
        let mut cluster = on_a_copy_that_goes_on_in_one_range();
        cluster.isolate(&[4]);
        cluster.overrule(1, cluster.word_for(1));
        cluster.run_for(ms(3000));
        return_to_the_right_folder(&mut cluster);
        let late = cluster.hold(|parcel| parcel.from.0 == 2);
        cluster.run_for(lateness);
        assert!(cluster.count(Event::RollbackFound) > 0);
        cluster.lift(late);
        cluster.run_until(|cluster| cluster.count(Event::RangeHalted) > 0);
    }
}
