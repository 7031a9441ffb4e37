//! The loss of a zone or a region: while ranges go from three replicas to five and back, and as the map foretells it.

use std::collections::BTreeMap;

use fastrand::Rng;
use tessera_map::{Change, Range, SettingsChange, Site, Step};
use tessera_protocol::disk::Headroom;
use tessera_protocol::report::Condition;

use super::*;

const FIRST: RangeId = RangeId(1);

/// Six machines, of which 1 and 4, 2 and 5, and 3 and 6 share a region. Only the last two do not both hold the map.
fn in_three_regions(replicas: &[u32]) -> Script {
    let mut plan = Plan { zones: 3, has_regions: true, ..Plan::calm(6, &[replicas]) };
    plan.settings.replicas = replicas.len();
    plan.layout.last_mut().unwrap().1 = (1..=5).map(NodeId).collect();
    let mut cluster = Script::with(plan);
    cluster.commit(1, &["k0"]);
    cluster
}

fn set_replicas(cluster: &mut Script, count: usize) {
    cluster.propose(1, Change::Configure(SettingsChange { replicas: Some(count), ..Default::default() }));
}

fn first(cluster: &Script) -> &Range {
    cluster.map().range(FIRST).unwrap()
}

fn has_filled_one(cluster: &Script) -> bool {
    first(cluster).movement.as_ref().is_some_and(|it| it.pair.is_some_and(|pair| pair.filled.is_some()))
}

fn rests_with(cluster: &Script, count: usize) -> bool {
    first(cluster).step().is_none() && first(cluster).replicas().len() == count
}

/// Each region is lost at each moment, and comes back.
fn lose_each_region_at(moments: &[fn(&Script) -> bool], from: &[u32], to: usize) {
    for (moment, region) in moments.iter().flat_map(|moment| (1..=3).map(move |region| (moment, region))) {
        let mut cluster = in_three_regions(from);
        set_replicas(&mut cluster, to);
        cluster.run_until(moment);
        let lost = cluster.isolate(&[region, region + 3]);
        for _ in 0..40 {
            cluster.commit(region % 3 + 1, &["k0"]);
            cluster.run_for(ms(500));
        }
        cluster.lift(lost);
        cluster.run_until(|cluster| rests_with(cluster, to));
        assert_eq!(cluster.map().vital_sites(first(&cluster)), []);
        cluster.finish();
    }
}

#[test]
fn a_range_outlasts_any_region_at_each_step_from_three_replicas_to_five() {
    let moments: [fn(&Script) -> bool; 5] = [
        |cluster| first(cluster).step() == Some(Step::Copying),
        |cluster| has_filled_one(cluster) || first(cluster).step() == Some(Step::Joint),
        |cluster| first(cluster).step() == Some(Step::Joint),
        |cluster| first(cluster).step() == Some(Step::New),
        |cluster| first(cluster).step().is_none() && first(cluster).replicas().len() > 3,
    ];
    lose_each_region_at(&moments, &[1, 2, 3], 5);
}

#[test]
fn a_range_outlasts_any_region_at_each_step_from_five_replicas_to_three() {
    let moments: [fn(&Script) -> bool; 3] = [
        |cluster| first(cluster).step() == Some(Step::Joint),
        |cluster| first(cluster).step() == Some(Step::New),
        |cluster| first(cluster).step().is_none() && first(cluster).replicas().len() < 5,
    ];
    lose_each_region_at(&moments, &[1, 2, 3, 4, 5], 3);
}

/// Returns the two learners, of which the one at `slow` cannot stage its copy for a while.
fn grow_with_a_slow_learner(cluster: &mut Script, slow: usize) -> [u32; 2] {
    set_replicas(cluster, 5);
    cluster.run_until(|cluster| first(cluster).step().is_some());
    let learners = Vec::from_iter(first(cluster).learners().map(|node| node.0));
    cluster.stall_bulk(learners[slow], ms(3000));
    [learners[slow], learners[1 - slow]]
}

#[test]
fn neither_of_two_learners_votes_until_both_have_caught_up() {
    for slow in 0..2 {
        let mut cluster = in_three_regions(&[1, 2, 3]);
        let [slow, _] = grow_with_a_slow_learner(&mut cluster, slow);
        cluster.run_until(|cluster| first(cluster).step() == Some(Step::Joint));
        assert_eq!(cluster.stored_value(slow, "k0").as_deref(), Some("1,"));
        cluster.finish();
    }
}

#[test]
fn a_learner_that_dies_while_it_waits_for_the_other_is_blamed_and_another_is_found() {
    for slow in 0..2 {
        let mut cluster = in_three_regions(&[1, 2, 3]);
        let [slow, quick] = grow_with_a_slow_learner(&mut cluster, slow);
        cluster.stall_bulk(slow, ms(20_000));
        cluster.run_until(has_filled_one);
        cluster.crash(quick);
        cluster.run_until(|cluster| first(cluster).aborted_moves.iter().next().is_some());
        assert_eq!(Vec::from_iter(first(&cluster).aborted_moves.barred()), [NodeId(quick)]);
        cluster.run_until(|cluster| rests_with(cluster, 5));
        assert!(!first(&cluster).replicas().contains(&NodeId(quick)));
        cluster.finish();
    }
}

#[test]
fn a_learner_without_room_is_left_out_whichever_of_the_two_it_is() {
    for full in 4..=6 {
        let mut cluster = in_three_regions(&[1, 2, 3]);
        cluster.fill(full, Headroom::Ample, ms(50_000));
        set_replicas(&mut cluster, 5);
        cluster.run_until(|cluster| rests_with(cluster, 5));
        assert!(!first(&cluster).replicas().contains(&NodeId(full)));
        cluster.finish();
    }
}

/// The monitor fails any write whose timestamp is ahead. The first region has two zones, and the others one each.
#[test]
fn a_region_whose_clocks_jump_together_has_one_vote_on_the_time() {
    let mut plan = Plan { zones: 3, has_regions: true, ..Plan::calm(7, &[&[1, 2, 3], &[1, 4, 7]]) };
    plan.layout.last_mut().unwrap().1 = (1..=5).map(NodeId).collect();
    let mut cluster = Script::with(plan);
    [5, 6].into_iter().for_each(|machine| cluster.crash(machine));
    cluster.run_for(ms(5000));
    [1, 4, 7].into_iter().for_each(|machine| cluster.set_clock(machine, 48 * 3_600_000));
    for _ in 0..30 {
        [1, 4, 7].into_iter().for_each(|machine| cluster.commit(machine, &["k0", "k1"]));
        cluster.run_for(ms(100));
    }
    cluster.finish();
}

/// Random ranges on random zones, some of them moving, perhaps with a node down already.
fn random_cluster(rng: &mut Rng) -> (Script, Vec<u32>) {
    let machines = Vec::from_iter(1..=rng.u32(5..=9));
    let replicas = if rng.u8(..3) == 0 { 5 } else { 3 };
    let sets = [(); 4].map(|()| rng.choose_multiple(machines.iter().copied(), replicas));
    let calm = Plan::calm(machines.len(), &sets.each_ref().map(Vec::as_slice));
    let mut plan = Plan { zones: rng.usize(2..=5), has_regions: rng.bool(), ..calm };
    plan.settings.replicas = replicas;
    let mut cluster = Script::with(plan);
    cluster.commit(1, &["k0", "k1", "k2", "k3"]);
    match rng.u8(..3) {
        0 => set_replicas(&mut cluster, 8 - replicas),
        1 if let Some(&to) = machines.iter().find(|it| !sets[0].contains(it)) => {
            cluster.begin_move(1, FIRST.0, sets[0][0], to)
        }
        _ => {}
    }
    let epoch = cluster.map().epoch().0 + rng.u64(..5);
    for _ in 0..2000 {
        if cluster.map().epoch().0 < epoch {
            cluster.run_for(ms(1));
        }
    }
    rng.choice(&machines).filter(|_| rng.bool()).into_iter().for_each(|&machine| cluster.crash(machine));
    (cluster, machines)
}

#[test]
fn the_ranges_that_the_map_says_outlast_a_loss_commit_after_it_and_the_others_at_rest_do_not() {
    let mut seen = BTreeMap::<_, usize>::new();
    for seed in 0..300 {
        println!("seed {seed}");
        let rng = &mut Rng::with_seed(seed);
        let (mut cluster, machines) = random_cluster(rng);
        let map = cluster.map().clone();
        let profile = |machine: u32| &map.member(NodeId(machine)).unwrap().profile;
        let sites = Vec::from_iter(Site::around(profile(*rng.choice(&machines).unwrap())));
        let site = *rng.choice(&sites).unwrap();
        let is_fit = |node: NodeId, range: &Range| {
            let is_current = || {
                let replicas = cluster.report(node.0).ranges;
                replicas.iter().any(|it| it.range == range.id && it.condition == Condition::Current)
            };
            cluster.is_running(node.0) && (range.is_learner(node) || is_current())
        };
        let said =
            Vec::from_iter(map.ranges().map(|range| map.outlasts(range, &[site], |it| is_fit(it, range))));
        let (lost, rest): (Vec<u32>, Vec<u32>) = machines.iter().partition(|&&it| site.has(profile(it)));
        cluster.isolate(&lost);
        let via = *rest.iter().find(|&&machine| cluster.is_running(machine)).unwrap();
        // A key stays taken by a transaction that was under way in a range that has stopped.
        let keys =
            if said.contains(&false) { ["k0x", "k1x", "k2x", "k3x"] } else { ["k0", "k1", "k2", "k3"] };
        for ((range, outlasts), key) in map.ranges().zip(said).zip(keys) {
            *seen.entry((outlasts, range.step().is_some())).or_default() += 1;
            if outlasts {
                cluster.commit(via, &[key]);
            } else if range.step().is_none() {
                let call = cluster.append(via, &[key]);
                assert!(cluster.await_reply(call).is_err(), "range {} commits without {site}", range.id);
            }
        }
        cluster.finish();
    }
    assert!(seen.len() == 4 && seen.values().all(|&count| count >= 20), "{seen:?}");
}
