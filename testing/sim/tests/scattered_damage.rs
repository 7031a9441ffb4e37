//! Every node loses rows at once, each different ones, in the midst of the storm, and then also during a refill.

use tessera_sim::{Aim, Fault, Feature, Plan, Suite, Trace, run};

fn weather(repeats_damage: bool) {
    let seeds = std::env::var("SIM_SEEDS").map_or(300, |seeds| seeds.parse().unwrap());
    let (mut breaches, mut patches) = (vec![], 0);
    for seed in 0..seeds {
        // With these, the last copy of a row could be lost.
        let loses_a_disk = [
            Fault::Wipe,
            Fault::Corruption,
            Fault::Rollback,
            Fault::Relapse,
            Fault::Ordeal,
            Fault::Absence,
            Fault::Disown,
            Fault::Death,
        ];
        let plan = Plan::draw_among(seed, |fault| !loses_a_disk.contains(&fault));
        let mut plan = Plan { scatters_damage: true, repeats_damage, ..plan };
        plan.faults.push((Fault::BadBlock, 8));
        let run = run(plan, Trace::default());
        patches += run.tally.get(&("event", "half_installed")).unwrap_or(&0);
        breaches.extend(run.breach.map(|breach| (seed, breach)));
    }
    assert!(breaches.is_empty(), "{} seeds fail: {breaches:#?}", breaches.len());
    assert!(patches > seeds / 3, "only {patches} patches were installed");
}

#[test]
fn ranges_come_back_from_bad_blocks_on_all_their_replicas() {
    weather(false);
}

#[test]
fn ranges_come_back_though_more_blocks_go_bad_during_the_repair() {
    weather(true);
}

fn compound(suite: Suite, seeds: u64) {
    let seeds = std::env::var("SIM_SEEDS").map_or(seeds, |seeds| seeds.parse().unwrap());
    let (mut breaches, mut overlaps) = (vec![], 0);
    for seed in 0..seeds {
        let run = run(Aim::from(suite).plan(seed, |_| true), Trace::default());
        overlaps += run.tally.get(&("damage", "during-a-refill")).unwrap_or(&0);
        let counts = |kind: &str| suite != Suite::AnyRowsLost || !kind.starts_with("stuck");
        breaches.extend(run.breach.filter(|breach| counts(&breach.kind)).map(|breach| (seed, breach)));
    }
    assert!(breaches.is_empty(), "{} seeds fail: {breaches:#?}", breaches.len());
    assert!(overlaps > seeds, "only {overlaps} blocks went bad during a refill");
}

#[test]
fn ranges_come_back_from_second_faults_while_every_row_has_a_copy() {
    compound(Suite::SpareRowsLost, 200);
}

/// In this storm two replicas lose the same rows, and a homecoming then switches the third off for a while.
#[test]
fn a_range_comes_back_with_the_last_copy_of_its_rows() {
    let aim = Aim { suite: Some(Suite::SpareRowsLost), ..Aim::featuring(&[Feature::LastingAnchors]) };
    let breach = run(aim.plan(741_200_223, |_| true), Trace::default()).breach;
    assert!(breach.is_none(), "{breach:?}");
}

#[test]
fn ranges_come_back_without_backlogs_if_no_missed_write_is_in_a_hole() {
    compound(Suite::GapsLost, 100);
}

#[test]
fn no_answer_is_wrong_though_the_last_copy_of_a_row_is_lost() {
    compound(Suite::AnyRowsLost, 30);
}

/// The protocol must have given a hole every write, whatever copies, splits, merges and moves there were meanwhile.
#[test]
fn no_answer_is_wrong_when_lost_rows_come_back_at_a_start() {
    let seeds = std::env::var("SIM_SEEDS").map_or(30, |seeds| seeds.parse().unwrap());
    let (mut breaches, mut returns) = (vec![], 0);
    for seed in 0..seeds {
        let plan = Plan { sectors_return: true, ..Aim::from(Suite::AnyRowsLost).plan(seed, |_| true) };
        let run = run(plan, Trace::default());
        returns += run.tally.get(&("damage", "taken-back")).unwrap_or(&0);
        breaches.extend(
            run.breach.filter(|breach| !breach.kind.starts_with("stuck")).map(|breach| (seed, breach)),
        );
    }
    assert!(breaches.is_empty(), "{} seeds fail: {breaches:#?}", breaches.len());
    assert!(returns > seeds, "only {returns} spans came back");
}
