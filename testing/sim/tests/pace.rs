//! How soon things must happen, in simulated time, which is the same on every machine. The harness's
//! scenarios `old-map` and `frozen-node` tell the same stories with real processes.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use fastrand::Rng;
use tessera_map::{Change, Reason, SettingsChange};
use tessera_model::{Answer, Key, NodeId, Operation, RangeId, Request, Scan, Span, Transaction};
use tessera_sim::{Plan, Script, Trace};

const NODES: u32 = 7;
const RANGES: [&[u32]; 8] =
    [&[1, 2, 3], &[4, 5, 6], &[7, 1, 2], &[3, 4, 5], &[6, 7, 1], &[2, 3, 4], &[5, 6, 7], &[1, 3, 5]];
const BEAT: Duration = Duration::from_millis(10);

fn cluster(seed: u64) -> Script {
    Script::traced(Plan { seed, ..Plan::calm(NODES as usize, &RANGES) }, Trace::default())
}

/// Lets a beat pass, with 500 transactions a second across two ranges, each sent to one of these nodes.
fn transfer(cluster: &mut Script, nodes: RangeInclusive<u32>, rng: &mut Rng) {
    for _ in 0..5 {
        let payer = rng.usize(..RANGES.len());
        let payee = (payer + rng.usize(1..RANGES.len())) % RANGES.len();
        let [payer, payee] = [payer, payee].map(|range| format!("k{range}.{}", rng.u32(..1000)));
        cluster.append(rng.u32(nodes.clone()), &[&payer, &payee]);
        cluster.run_for(BEAT / 5);
    }
}

/// The moves that were asked for and have not ended, each with its learner.
#[derive(Default)]
struct Moves(BTreeMap<RangeId, NodeId>);

impl Moves {
    /// Asks its learner, one of the first so many nodes, for a move at random, unless every range is busy.
    fn start(&mut self, cluster: &mut Script, nodes: u32, rng: &mut Rng) -> Option<()> {
        let resting =
            cluster.map().ranges().filter(|range| !range.is_system() && !self.0.contains_key(&range.id));
        let range = rng.choice(resting.collect::<Vec<_>>())?;
        let outsiders = (1..=nodes).map(NodeId).filter(|node| !range.replicas().contains(node));
        let (from, to) = (*rng.choice(range.replicas())?, rng.choice(outsiders.collect::<Vec<_>>())?);
        let range = range.id;
        self.0.insert(range, to);
        cluster
            .propose(to.0, Change::Move { range, from: Some(from), to: Some(to), reason: Reason::Operator });
        Some(())
    }

    fn unfinished(&self, cluster: &Script) -> BTreeMap<RangeId, NodeId> {
        let ended = |range, to| {
            cluster
                .map()
                .range(range)
                .is_some_and(|range| range.step().is_none() && range.replicas().contains(&to))
        };
        self.0.clone().into_iter().filter(|&(range, to)| !ended(range, to)).collect()
    }
}

fn move_beside_a_late_node(seed: u64) {
    const BEATS_PER_MOVE: u32 = 20;
    const DUE: u32 = 75;
    // Those of the last second may still be waiting for a range at rest.
    const STARTED_MIN: u32 = 70;
    // As in `tessera bench`, a move that is over a second late is not made up for.
    const OWED_MAX: u32 = 5;
    let (mut cluster, mut rng) = (cluster(seed), Rng::with_seed(seed));
    let (mut moves, mut started, mut owed, mut lag_max) = (Moves::default(), 0, 0, 0);
    cluster.delay(NODES, Duration::from_millis(300));
    // Until a node has noticed that it is late, it refuses changes that its old map does not allow.
    (0..300).for_each(|_| transfer(&mut cluster, 1..=NODES, &mut rng));
    for beat in 0..DUE * BEATS_PER_MOVE {
        owed = OWED_MAX.min(owed + u32::from(beat % BEATS_PER_MOVE == BEATS_PER_MOVE / 2));
        if owed > 0 && moves.start(&mut cluster, NODES, &mut rng).is_some() {
            (started, owed) = (started + 1, owed - 1);
        }
        lag_max = lag_max.max(cluster.map().epoch().0 - cluster.node(NODES).map().unwrap().epoch().0);
        // An operator hears of a move's end a beat later, when the system range's replicas all have.
        moves.0 = moves.unfinished(&cluster);
        transfer(&mut cluster, 1..=NODES, &mut rng);
    }
    assert!(started >= STARTED_MIN, "seed {seed}: {started} of {DUE} moves started");
    assert!(lag_max > 1, "seed {seed}: the late node never had an old map");
    cluster.run_until(|cluster| moves.unfinished(cluster).is_empty());
    cluster.delay(NODES, Duration::ZERO);
    cluster.finish();
}

#[test]
fn five_ranges_a_second_move_though_one_node_hears_everything_late() {
    std::thread::scope(|scope| {
        (0..8).for_each(|seed| _ = scope.spawn(move || move_beside_a_late_node(seed)))
    });
}

/// The last node is frozen while ranges move, its own among them. Requests wait for it when it wakes.
fn wake_after_a_thousand_epochs(seed: u64, packets_are_lost: bool) {
    let (mut cluster, mut rng, mut moves) = (cluster(seed), Rng::with_seed(seed), Moves::default());
    let held = |cluster: &Script| Vec::from_iter(cluster.map().held_by(NodeId(NODES)).map(|range| range.id));
    let (held_before, last) = (held(&cluster), cluster.map().epoch().0 + 1000);
    let absence = packets_are_lost.then(|| cluster.isolate(&[NODES]));
    cluster.pause(NODES, Duration::from_secs(3600));
    while cluster.map().epoch().0 < last {
        let settings = SettingsChange { moves_per_node: Some(rng.usize(1..100)), ..Default::default() };
        cluster.propose(1, Change::Configure(settings));
        moves.0 = moves.unfinished(&cluster);
        moves.start(&mut cluster, NODES - 1, &mut rng);
        transfer(&mut cluster, 1..=NODES - 1, &mut rng);
    }
    cluster.run_until(|cluster| moves.unfinished(cluster).is_empty());
    assert_ne!(held(&cluster), held_before, "none of its ranges moved");
    (0..20).for_each(|_| transfer(&mut cluster, NODES..=NODES, &mut rng));
    absence.into_iter().for_each(|rule| cluster.lift(rule));
    cluster.pause(NODES, Duration::ZERO);
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.node(NODES).map().unwrap().epoch(), cluster.map().epoch());
    cluster.finish();
}

#[test]
fn a_node_that_missed_a_thousand_epochs_has_the_newest_within_five_seconds() {
    wake_after_a_thousand_epochs(0, true);
}

#[test]
fn a_node_that_wakes_to_the_packets_of_a_thousand_epochs_has_the_newest_within_five_seconds() {
    wake_after_a_thousand_epochs(1, false);
}

/// Sends two transfers a millisecond between the hot keys of the first two ranges.
fn hot_transfers(cluster: &mut Script, node: u32, millis: u64) -> Vec<usize> {
    let send = |_| {
        let call = cluster.append(node, &["k0", "k1"]);
        cluster.run_for(Duration::from_micros(500));
        call
    };
    (0..2 * millis).map(send).collect()
}

fn longest_wait(cluster: &mut Script, node: u32, millis: u64) -> Duration {
    let calls = hot_transfers(cluster, node, millis);
    calls.into_iter().map(|call| cluster.await_wait(call)).max().expect("there are calls")
}

#[test]
fn no_step_of_a_move_keeps_a_hot_key_waiting() {
    // The coordinator leaves, stays and arrives.
    for node in [1, 2, 7] {
        let (mut cluster, range) = (cluster(node.into()), RangeId(1));
        hot_transfers(&mut cluster, node, 50);
        let at_rest = longest_wait(&mut cluster, node, 100);
        let (from, to) = (Some(NodeId(1)), Some(NodeId(7)));
        cluster.propose(7, Change::Move { range, from, to, reason: Reason::Operator });
        let moving = longest_wait(&mut cluster, node, 400);
        assert!(!cluster.map().range(range).unwrap().holders().contains(&NodeId(1)));
        assert!(moving <= at_rest * 6 / 5, "at node {node}: {moving:?} moving, {at_rest:?} at rest");
    }
}

#[test]
fn a_coordinator_whose_connections_break_holds_up_its_keys_for_no_timeout() {
    for seed in 0..8 {
        let mut cluster = cluster(seed);
        hot_transfers(&mut cluster, 1, 50 + 3 * seed);
        cluster.crash(1);
        let wait = longest_wait(&mut cluster, 2, 50);
        assert!(wait < BEAT, "seed {seed}: {wait:?}");
        cluster.finish();
    }
}

#[test]
fn a_scan_sees_a_write_without_waiting_for_the_store_to_have_it() {
    let mut cluster = cluster(0);
    cluster.commit(1, &["k0.a"]);
    cluster.run_for(10 * BEAT);
    cluster.stall_journal(1, 10 * BEAT);
    cluster.commit(1, &["k0.b"]);
    let scan = Scan { span: Span { start: Key::new("k0."), end: Key::new("k0/") }, limit: 9, reverse: true };
    let transaction = Transaction { operations: vec![Operation::Scan(scan)], ..Transaction::default() };
    let call = cluster.submit(1, Request::Transact(transaction));
    assert!(cluster.await_wait(call) < BEAT);
    let Ok(Answer::Ran { results, .. }) = cluster.await_reply(call) else { panic!("the scan failed") };
    assert!(results[0].entries.iter().map(|(key, _)| &**key).eq([b"k0.b", b"k0.a"]));
    cluster.finish();
}
