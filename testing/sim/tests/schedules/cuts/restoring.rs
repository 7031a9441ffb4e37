//! Clusters that begin with a cut (C7).

use std::panic::{AssertUnwindSafe, catch_unwind};

use tessera_map::{Change, Restored};
use tessera_model::{Answer, Cell, ClusterId, Failure, Request, Row, Timestamp};

use super::*;

struct Cut {
    restored: Restored,
    rows: Vec<(Cell, Row)>,
    /// Its one transaction, which has left `1,` in `k0` and `k0.z`.
    request: Request,
}

fn cut_with_clocks_ahead(ahead_ms: i64) -> Cut {
    let mut source = cluster(&[&[1, 2, 3]]);
    (1..=OPERATOR).for_each(|machine| source.set_clock(machine, ahead_ms));
    source.run_for(FORGETTING);
    source.commit(1, &["k0", "k0.z"]);
    source.run_for(FORGETTING);
    let rows = source.stored_rows(1);
    let at = rows.iter().map(|(_, row)| row.version.at).max().unwrap().next();
    Cut {
        restored: Restored { source: ClusterId(1), at, horizon: Timestamp(0) },
        rows,
        request: source.request(0),
    }
}

fn restore(cut: &Cut, loaders: &[u32]) -> Script {
    Script::restored(plan(&[&[1, 2, 3]]), cut.restored, &cut.rows, loaders)
}

fn serving(mut cluster: Script) -> Script {
    cluster.run_until(|cluster| (1..=OPERATOR).all(|machine| cluster.report(machine).serving));
    cluster
}

#[track_caller]
fn assert_hold(cluster: &mut Script, machines: &[u32], cut: &Cut) {
    cluster.run_for(ms(20_000));
    machines.iter().for_each(|&machine| assert_eq!(cluster.stored_rows(machine), cut.rows, "on {machine}"));
}

/// `C7-empty-founder`.
#[test]
fn founders_that_have_loaded_nothing_take_a_copy_and_give_none() {
    let cut = cut_with_clocks_ahead(0);
    let mut cluster = serving(restore(&cut, &[1]));
    move_range(&mut cluster, 1, 3, 4);
    assert_hold(&mut cluster, &[1, 2, 4], &cut);
}

/// `C7-founds-unloaded`.
#[test]
fn a_node_that_lacks_its_rows_does_not_found_the_cluster() {
    let cut = cut_with_clocks_ahead(0);
    let mut cluster = restore(&cut, &[1, 2, 3]);
    cluster.drop_first_copies(1);
    let breach = catch_unwind(AssertUnwindSafe(|| cluster.run_for(ms(100)))).unwrap_err();
    assert!(breach.downcast::<String>().unwrap().contains("refused a map that names it"));
}

/// `C7-votes-by-the-clock`. Every version would otherwise fall, and a guard on an old one could hold again.
#[test]
fn versions_rise_and_an_id_runs_once_although_the_new_clocks_are_behind_the_cut() {
    let cut = cut_with_clocks_ahead(600_000);
    let mut cluster = serving(restore(&cut, &[1, 2, 3]));
    (0..3).for_each(|_| restart(&mut cluster, &[1, 2, 3]));
    let resend = cluster.submit(7, cut.request.clone());
    assert!(matches!(cluster.await_reply(resend), Ok(Answer::Recorded(_))));
    cluster.commit(7, &["k0"]);
    assert!(cluster.latest_answered() > cut.restored.at);
    assert_eq!(cluster.read(7, "k0"), "1,1,");
}

/// `C7-own-horizon`.
#[test]
fn an_id_whose_outcome_the_cut_has_dropped_is_refused() {
    let mut cut = cut_with_clocks_ahead(0);
    cut.rows.retain(|(cell, _)| matches!(cell, Cell::Value(_)));
    cut.restored.horizon = cut.restored.at;
    let mut cluster = serving(restore(&cut, &[1, 2, 3]));
    let resend = cluster.submit(7, cut.request.clone());
    assert_eq!(cluster.await_reply(resend), Err(Failure::IdExpired));
}

#[test]
fn a_founder_that_loses_power_at_any_moment_comes_to_have_the_rows() {
    let cut = cut_with_clocks_ahead(0);
    for step in 0..24 {
        let mut cluster = restore(&cut, &[1, 2, 3]);
        cluster.run_for(Duration::from_micros(20 * step * step));
        cluster.crash(3);
        cluster.start(3);
        assert_hold(&mut cluster, &[1, 2, 3], &cut);
    }
}

#[test]
fn a_late_founder_uses_its_rows_unless_its_range_has_changed() {
    let cut = cut_with_clocks_ahead(0);
    for (change, copies) in [(Change::Configure(Default::default()), 0), (Change::Split(Key::new("k0.m")), 2)]
    {
        let mut cluster = restore(&cut, &[1, 2, 3]);
        let away = cluster.discard(|parcel| parcel.to.0 == 3 || parcel.from.0 == 3);
        cluster.run_until(|cluster| cluster.report(OPERATOR).serving);
        cluster.propose(OPERATOR, change);
        cluster.run_for(ms(10_000));
        assert!(cluster.map().epoch().0 > 1);
        cluster.lift(away);
        assert_hold(&mut cluster, &[1, 2, 3], &cut);
        assert_eq!(cluster.count(Event::CopyInstalled), copies);
        assert_eq!(cluster.staged_copies(3), 0);
        restart(&mut cluster, &[3]);
        assert_hold(&mut cluster, &[3], &cut);
    }
}

/// `C7-serves-unstored`. `tessera init` returns once all serve, and reads would wait until they timed out.
#[test]
fn a_founder_does_not_serve_until_its_store_has_the_rows() {
    let mut cluster = restore(&cut_with_clocks_ahead(0), &[1, 2, 3]);
    cluster.stall_store(2, ms(20_000));
    cluster.run_for(ms(10_000));
    assert!(cluster.report(1).serving && !cluster.report(2).serving);
    serving(cluster);
}
