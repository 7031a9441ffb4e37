//! L3 and L7: whoever comes after a transaction that found a row gone does not find it.

use tessera_map::Change;

use super::*;

const FAR: [u32; 3] = [5, 6, 7];
const HOUR: Duration = Duration::from_secs(3600);

/// The voucher's expiry lies behind the timestamps, and ahead of the horizon's limit. No step comes by itself.
fn lagging(versions: Versions) -> Script {
    let plan = Plan { versions, tallies: true, zones: 3, horizon_lag: HOUR * 2, ..plan(&[&[1, 2, 3], &FAR]) };
    let mut cluster = Script::with(plan.without_delegates());
    let expiry = cluster.true_time() - HOUR * 3 / 2;
    put(&mut cluster, "k0.voucher", Lifetime::Until(expiry.0 / 1_000_000));
    cluster.run_for(FORGETTING);
    assert!(is_found(&mut cluster, 4, "k0.voucher"));
    cluster
}

fn await_step(cluster: &mut Script, step: Change) {
    let from = cluster.map().horizon();
    cluster.propose(1, step);
    cluster.run_until(|it| it.node(1).map().is_some_and(|map| map.horizon() > from));
}

/// It counts at once, as all do before version 11, and as any does for those who hear of it late.
fn step_without_notice(cluster: &mut Script) {
    let from = cluster.map().horizon();
    await_step(cluster, Change::Expire { from, to: from + HOUR });
}

fn cut_off_far_range(cluster: &mut Script) -> RuleId {
    cluster.hold(|parcel| FAR.contains(&parcel.to.0) && !FAR.contains(&parcel.from.0))
}

fn if_voucher(cluster: &mut Script, machine: u32, exists: bool, operations: Vec<Operation>) -> usize {
    cluster.write(
        machine,
        vec![Guard { key: Key::new("k0.voucher"), test: Test::Exists(exists) }],
        operations,
    )
}

fn set(key: &str) -> Operation {
    Operation::Put(Key::new(key), Value::new("1"))
}

fn purchase(cluster: &mut Script) -> usize {
    let call = if_voucher(cluster, 4, true, vec![set("k0.spent"), set("k1")]);
    cluster.run_for(ms(2));
    call
}

fn refund(cluster: &mut Script) -> usize {
    if_voucher(cluster, 1, false, vec![set("k0.refunded"), Operation::Get(Key::new("k0.spent"))])
}

/// The far range votes the purchase past the refund, under the map from before the step.
#[test]
fn a_voucher_is_not_spent_after_its_refund() {
    for versions in [Versions::Previous, Versions::Newest] {
        let mut cluster = lagging(versions);
        let delay = cut_off_far_range(&mut cluster);
        let purchase = purchase(&mut cluster);
        step_without_notice(&mut cluster);
        let refund = refund(&mut cluster);
        cluster.run_for(ms(5));
        let sale = cluster.write(5, vec![], vec![set("k1")]);
        assert_eq!(verdict(&mut cluster, sale), Verdict::Committed);
        cluster.lift(delay);
        let is_spent = verdict(&mut cluster, purchase) == Verdict::Committed;
        let Ok(Answer::Ran { results, .. }) = cluster.await_reply(refund) else { panic!("it has not run") };
        assert_eq!(results[1].entries.len(), usize::from(is_spent));
        cluster.finish();
    }
}

/// The same, where they share only the voucher, which neither writes.
#[test]
fn a_refund_gets_a_later_version_than_a_purchase_that_it_has_waited_for() {
    let mut cluster = lagging(Versions::Newest);
    let delay = cut_off_far_range(&mut cluster);
    let purchase = if_voucher(&mut cluster, 4, true, vec![set("k1")]);
    cluster.run_for(ms(2));
    step_without_notice(&mut cluster);
    let refund = refund(&mut cluster);
    cluster.run_for(ms(5));
    let sale = cluster.write(5, vec![], vec![set("k1")]);
    assert_eq!(verdict(&mut cluster, sale), Verdict::Committed);
    cluster.lift(delay);
    let versions = [purchase, refund].map(|call| match cluster.await_reply(call) {
        Ok(Answer::Ran { outcome, .. }) => outcome.version.expect("both commit"),
        other => panic!("{other:?}"),
    });
    assert!(versions.is_sorted());
    cluster.finish();
}

/// The refund may go on once no vote for the purchase can lie above it, and the far range must then cast none that does.
#[test]
fn a_purchase_that_stays_in_doubt_holds_up_the_next_age_only_briefly() {
    let mut cluster = lagging(Versions::Newest);
    let delay = cut_off_far_range(&mut cluster);
    let purchase = if_voucher(&mut cluster, 4, true, vec![set("k1"), set("k1.sold")]);
    cluster.run_for(ms(2));
    // Its coordinator would have it decided invalid.
    cluster.pause(4, ms(5000));
    step_without_notice(&mut cluster);
    let other = cluster.write(1, vec![], vec![set("k0.other")]);
    assert_eq!(verdict(&mut cluster, other), Verdict::Committed);
    let refund = refund(&mut cluster);
    cluster.run_for(ms(100));
    let sale = cluster.write(5, vec![], vec![set("k1")]);
    assert_eq!(verdict(&mut cluster, sale), Verdict::Committed);
    cluster.lift(delay);
    assert_eq!(verdict(&mut cluster, refund), Verdict::Committed);
    _ = cluster.await_reply(purchase);
    assert_eq!(cluster.read(1, "k1.sold"), "");
    cluster.finish();
}

#[test]
fn a_step_counts_from_one_timestamp_on_for_reads_and_snapshots() {
    let mut cluster = lagging(Versions::Newest);
    let counts_from = cluster.report(1).clock.unwrap().timestamps + ms(3000);
    let step = cluster.map().step_to(cluster.map().horizon() + HOUR, counts_from);
    await_step(&mut cluster, step);
    for rows in ["k0.voucher=7", ""] {
        cluster.run_for(ms(2000));
        let snapshot = cluster.snapshot(7);
        assert_eq!(cluster.read_snapshot(7, snapshot).unwrap(), rows);
        assert_eq!(is_found(&mut cluster, 4, "k0.voucher"), !rows.is_empty());
    }
    cluster.finish();
}

/// A slow reader must not find both the row and a write that was sent after a fast clock had found the row gone.
#[test]
fn a_row_is_not_found_gone_before_its_earlier_readers_have_had_their_turn() {
    let read = |is_scan| match is_scan {
        true => Operation::Scan(Scan { span: Span::of_prefix(b"k0"), limit: 5, reverse: false }),
        false => Operation::Get(Key::new("k0")),
    };
    for (slow_scans, fast_scans) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = ageing(&[&[1, 2, 3], &FAR]);
        cluster.set_clock(4, 1500);
        let expiry = put_briefly(&mut cluster, "k0", 3000);
        run_to(&mut cluster, expiry - ms(1000));
        let delay = cut_off_far_range(&mut cluster);
        let slow = cluster.write(1, vec![], vec![Operation::Get(Key::new("k1")), read(slow_scans)]);
        cluster.run_for(ms(2));
        let fast = cluster.write(4, vec![], vec![set("k+"), read(fast_scans)]);
        cluster.run_for(ms(20));
        let is_answered = cluster.reply(fast).is_some();
        let later = cluster.write(5, vec![], vec![set("k1")]);
        assert_eq!(verdict(&mut cluster, later), Verdict::Committed);
        cluster.lift(delay);
        let Ok(Answer::Ran { results, .. }) = cluster.await_reply(slow) else { panic!("it has not run") };
        assert_eq!([&results[0], &results[1]].map(|it| it.entries.len()), [1, 1]);
        let Ok(Answer::Ran { results, .. }) = cluster.await_reply(fast) else { panic!("it has not run") };
        assert!(results[1].entries.is_empty() && !is_answered);
        cluster.finish();
    }
}

/// The new horizon is past the limit of ages that counts until then.
#[test]
fn writes_go_on_during_the_notice_of_a_step_that_is_longer_than_the_retention() {
    let mut cluster = Script::with(Plan { horizon_lag: HOUR * 48, ..plan(&[&[1, 2, 3]]) });
    let (from, counts_from) = (cluster.map().horizon(), cluster.true_time() + HOUR);
    await_step(&mut cluster, Change::ExpireWithNotice { from, to: from + HOUR * 30, counts_from });
    for _ in 0..3 {
        cluster.commit(4, &["k0"]);
        cluster.run_for(FORGETTING);
    }
}
