//! What the transfers of a busy account wait while its range changes. Processors take no time here, so only the protocol shows.

use tessera_map::Change;
use tessera_model::{Key, Operation};
use tessera_sim::Trace;

use super::*;

/// The p99 of 2,000 transfers a second, a third of them across ranges, which go on for at least as long as the map changes.
fn p99(cluster: &mut Script) -> Duration {
    let is_changing = |cluster: &Script| {
        cluster.map().moving().next().is_some()
            || cluster.map().ranges().any(|range| !range.closing.is_empty())
    };
    let mut calls = vec![];
    while calls.len() < 300 || is_changing(cluster) {
        let (machine, other) = [(1, "k0.a"), (1, "k0.b"), (5, "k1")][calls.len() % 3];
        let adds = [("k0", 1), (other, -1)].map(|(key, delta)| Operation::QuietAdd(Key::new(key), delta));
        calls.push(cluster.write(machine, vec![], adds.into()));
        cluster.run_for(ms(1) / 2);
    }
    let mut waits = Vec::from_iter(calls.iter().map(|&call| cluster.await_wait(call)));
    assert!(calls.iter().all(|&call| cluster.reply(call).is_some_and(Result::is_ok)));
    waits.sort();
    waits[waits.len() * 99 / 100]
}

#[test]
fn a_busy_account_waits_hardly_longer_while_its_range_moves_splits_or_merges() {
    let plan = Plan { hop: ms(1), tallies: true, ..plan(&[&[1, 2, 3], &[5, 6, 7]]) };
    let mut cluster = Script::traced(plan, Trace::default());
    p99(&mut cluster);
    let at_rest = p99(&mut cluster);
    let changes: [fn(&mut Script); 4] = [
        |cluster| cluster.begin_move(OPERATOR, 1, 2, 4),
        |cluster| cluster.propose(OPERATOR, Change::Split(Key::new("k0.c"))),
        |cluster| cluster.propose(OPERATOR, cluster.merge_of(1)),
        |cluster| cluster.begin_move(OPERATOR, 1, 1, 2),
    ];
    let waits = changes.map(|change| {
        change(&mut cluster);
        p99(&mut cluster)
    });
    assert!(waits.iter().all(|&wait| wait <= at_rest * 6 / 5 + ms(2)), "{waits:?} against {at_rest:?}");
    cluster.finish();
}
