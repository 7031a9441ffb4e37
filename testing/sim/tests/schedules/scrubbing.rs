//! W3: the nodes compare all rows once in each period, and the hottest keys often, with no operator.

use std::rc::Rc;

use tessera_map::Change;
use tessera_model::{Key, Operation, Value};
use tessera_protocol::report::Event;
use tessera_sim::Trace;

use super::*;

const PERIOD: Duration = ms(64_000);

/// Range 1 has a row that nothing uses any more.
fn cold() -> Script {
    let mut plan = plan(&[&[1, 2, 3]]);
    (plan.timing.compare_all, plan.timing.compare_hot) = (PERIOD, ms(2000));
    let mut cluster = Script::with(plan);
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING);
    // The second start flushes the store, so no replay mends what is planted.
    restart(&mut cluster, &[1, 2, 3]);
    restart(&mut cluster, &[1, 2, 3]);
    cluster.run_for(FORGETTING);
    cluster
}

fn is_right(cluster: &Script, machine: u32) -> bool {
    cluster.stored_value(machine, "k0").as_deref() == Some("1,")
}

fn is_overdue(cluster: &Script, machine: u32) -> bool {
    cluster.report(machine).comparison.is_overdue
}

#[test]
fn a_cold_wrong_or_hidden_row_is_repaired_within_the_period() {
    for (machine, value) in [(1, Some("9,")), (2, None), (3, Some("9,"))] {
        let mut cluster = cold();
        cluster.plant(machine, "k0", value);
        cluster.run_for(PERIOD);
        assert!((1..=3).all(|machine| is_right(&cluster, machine) && !is_overdue(&cluster, machine)));
        assert_eq!(cluster.count(Event::Outvoted), 1);
        cluster.finish();
    }
}

/// `W3-one-end`. The ledger lies before the wrong row, and pages from the first key would never reach its end.
#[test]
fn a_wrong_row_beyond_a_ledger_that_outruns_the_pages_is_repaired_within_the_period() {
    let mut cluster = cold();
    cluster.plant(2, "k0", Some("9,"));
    (1..=3).for_each(|machine| cluster.delay(machine, ms(60)));
    let pause = ms(20);
    let is_repaired = (0..PERIOD.as_millis() / pause.as_millis()).any(|number| {
        let key = Key::new(format!("a/ledger/{number:06}"));
        cluster.write(1, vec![], vec![Operation::Put(key, Value::new(vec![7; 32 << 10]))]);
        cluster.run_for(pause);
        is_right(&cluster, 2)
    });
    assert!(cluster.count(Event::PageCompared) > 0);
    assert!(is_repaired, "no page has passed the ledger");
    assert_eq!(cluster.count(Event::Outvoted), 1);
}

#[test]
fn restarts_do_not_put_a_comparison_off() {
    let mut cluster = cold();
    cluster.plant(2, "k0", Some("9,"));
    for _ in 0..7 {
        restart(&mut cluster, &[1, 2, 3]);
        cluster.run_for(PERIOD / 7);
    }
    assert!(is_right(&cluster, 2));
    assert_eq!(cluster.count(Event::Outvoted), 1);
    cluster.finish();
}

#[test]
fn moves_splits_and_merges_neither_put_a_comparison_off_nor_bring_it_on() {
    let mut cluster = cold();
    let settle = |cluster: &mut Script, change| {
        cluster.propose(OPERATOR, change);
        cluster.run_for(ms(3000));
    };
    cluster.plant(2, "k0", Some("9,"));
    for (round, (from, to)) in
        [(1, 4), (2, 5), (3, 6), (4, 1), (5, 2), (6, 3), (1, 4)].into_iter().enumerate()
    {
        move_range(&mut cluster, 1, from, to);
        settle(&mut cluster, Change::Split(Key::new("k1")));
        let merge = cluster.merge_of(1);
        settle(&mut cluster, merge);
        assert!(round > 1 || cluster.count(Event::PageCompared) == 0);
    }
    assert!([2, 3, 4].into_iter().all(|machine| is_right(&cluster, machine)));
    assert_eq!(cluster.count(Event::Outvoted), 1);
}

#[test]
fn a_learner_that_is_told_no_dates_compares_at_once() {
    let mut cluster = cold();
    let rule = cluster.discard_messages(|_, message| matches!(message, Message::AskCompared(_)));
    move_range(&mut cluster, 1, 1, 4);
    cluster.run_for(ms(6000));
    cluster.lift(rule);
    assert!(cluster.count(Event::PageCompared) > 0);
    cluster.finish();
}

/// Plans are as far apart as they ship, and nothing is due for days.
#[test]
fn neither_a_lost_question_nor_one_move_after_another_brings_a_comparison_on() {
    for (moves, loss) in [(1, ms(62_000)), (3, ms(0))] {
        let mut cluster = Script::traced(plan(&[&[1, 2, 3]]), Trace::default());
        cluster.run_for(FORGETTING);
        let rule = cluster.discard_messages(|_, message| matches!(message, Message::AskCompared(_)));
        move_range(&mut cluster, 1, 1, 4);
        cluster.run_for(loss);
        cluster.lift(rule);
        for from in 2..=moves {
            cluster.run_for(FORGETTING);
            move_range(&mut cluster, 1, from, from + 3);
        }
        cluster.run_for(ms(130_000) - loss);
        assert_eq!(cluster.count(Event::PageCompared), 0);
    }
}

#[test]
fn the_others_compare_without_a_dead_node_and_it_makes_up_for_that() {
    let mut cluster = cold();
    cluster.plant(1, "k0", Some("9,"));
    cluster.crash(1);
    cluster.run_for(PERIOD + PERIOD / 16);
    assert!(!is_overdue(&cluster, 2) && !is_overdue(&cluster, 3));
    cluster.start(1);
    cluster.run_for(PERIOD / 8);
    assert!(is_right(&cluster, 1) && !is_overdue(&cluster, 1));
    cluster.finish();
}

#[test]
fn two_that_differ_are_overdue_and_go_on_serving_until_the_third_decides() {
    let mut cluster = cold();
    cluster.plant(1, "k0", Some("9,"));
    cluster.crash(3);
    cluster.run_for(PERIOD);
    assert!(is_overdue(&cluster, 1) && is_overdue(&cluster, 2));
    assert_eq!(cluster.count(Event::Outvoted), 0);
    cluster.commit(2, &["k00"]);
    cluster.start(3);
    cluster.run_for(PERIOD / 4);
    assert!((1..=3).all(|machine| is_right(&cluster, machine) && !is_overdue(&cluster, machine)));
    cluster.finish();
}

/// Each of the two ranges has a page of values and one of outcomes, and is due twice in a period.
#[test]
fn the_voters_of_a_range_share_its_comparison() {
    let mut cluster = cold();
    cluster.run_for(PERIOD * 4);
    let pages = cluster.count(Event::PageCompared);
    assert!((32..64).contains(&pages), "{pages}");
}

#[test]
fn a_wrong_balance_that_only_takes_quiet_adds_is_found_by_the_comparison_of_hot_keys() {
    // The slower adds have a read refused, unless it insists.
    for (compare_hot, delay, outvoted) in [(PERIOD, 15, 0), (ms(1000), 15, 1), (ms(1000), 40, 1)] {
        let mut plan = Plan { tallies: true, ..plan(&[&[1, 2, 3], &[4, 5, 6]]) };
        plan.timing.compare_hot = compare_hot;
        let mut cluster = Script::with(plan);
        let pay = |cluster: &mut Script, times| {
            for _ in 0..times {
                let adds = ["k0", "k1"].map(|key| Operation::QuietAdd(Key::new(key), 1));
                cluster.write(7, vec![], adds.to_vec());
                cluster.run_for(ms(5));
                cluster.write(7, vec![], adds[..1].to_vec());
                cluster.run_for(ms(5));
            }
        };
        pay(&mut cluster, 1);
        cluster.run_for(FORGETTING);
        restart(&mut cluster, &[2]);
        restart(&mut cluster, &[2]);
        cluster.plant(2, "k0", Some("900"));
        // Each add that waits for the other range is passed by one that does not, so W1 can compare no sum.
        (4..=6).for_each(|machine| cluster.delay(machine, ms(delay)));
        pay(&mut cluster, if delay > 15 { 800 } else { 400 });
        assert_eq!(cluster.count(Event::HotKeyCompared).min(1), outvoted);
        assert_eq!(cluster.count(Event::Outvoted), outvoted);
    }
}

/// D: the store keeps a staged copy until then.
#[test]
fn an_idle_node_trims_its_journal_soon_after_an_install() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    move_range(&mut cluster, 1, 1, 4);
    let before = cluster.count(Event::Checkpoint);
    cluster.run_for(ms(60_000));
    assert_eq!(cluster.count(Event::Checkpoint), before + 1);
}

/// `W3-gives-way`. No slow link explains why each add waits for half a second, so at any time one of them looks stuck.
#[test]
fn a_wrong_balance_is_compared_although_its_adds_always_look_stuck() {
    let mut plan = Plan { tallies: true, ..plan(&[&[1, 2, 3], &[4, 5, 6]]).without_delegates() };
    plan.timing.compare_hot = ms(1000);
    let mut cluster = Script::with(plan);
    let opening = cluster.write(7, vec![], vec![Operation::QuietAdd(Key::new("k0"), 1)]);
    cluster.await_reply(opening).unwrap();
    cluster.run_for(FORGETTING);
    (0..2).for_each(|_| restart(&mut cluster, &[2]));
    cluster.plant(2, "k0", Some("900"));
    // Each add that waits for the other range is passed by one that does not, so W1 can compare no sum.
    (4..=6).for_each(|machine| cluster.delay(machine, ms(8)));
    let heard_before = Rc::new(std::cell::Cell::new(cluster.true_time()));
    let limit = heard_before.clone();
    cluster.discard_messages(move |parcel, message| {
        let is_young = matches!(message, Message::Share(id, _) if id.attempt.time >= limit.get());
        is_young && (4..=6).contains(&parcel.from.0) && parcel.to.0 <= 3
    });
    for number in 0..250 {
        heard_before.set(cluster.true_time() - ms(500));
        let adds = ["k0", &format!("k1/{number}")].map(|key| Operation::QuietAdd(Key::new(key), 1));
        for (adds, pause) in [(&adds[..], 2), (&adds[..1], 38)] {
            cluster.write(7, vec![], adds.to_vec());
            cluster.run_for(ms(pause));
        }
    }
    assert_eq!(cluster.count(Event::Outvoted), 1);
}
