//! A range that takes writes all through a long copy goes on as it did at rest.

use std::cell::Cell;
use std::rc::Rc;

use tessera_model::{Key, Operation, Value};
use tessera_protocol::message::Piece;
use tessera_protocol::report::Event;
use tessera_sim::{LanePlan, RuleId, Trace};

use super::delegates::watch;
use super::*;

/// A range on 1, 2 and 3, whose copy takes four seconds.
fn filled(adjust: impl FnOnce(&mut Plan)) -> Script {
    let mut plan = Plan { lanes: LanePlan::Fixed(2), ..Plan::calm(4, &[&[1, 2, 3]]) };
    (plan.limits.chunk_bytes, plan.settings.copy_bytes_per_second) = (8 << 10, 100_000);
    adjust(&mut plan);
    let mut cluster = Script::traced(plan, Trace::default());
    for row in 0..400 {
        let word = Value::new("x".repeat(999) + ",");
        cluster.write(1, vec![], vec![Operation::Append(Key::new(format!("k0.{row}")), word)]);
        cluster.run_for(ms(2));
    }
    cluster.run_for(FORGETTING);
    cluster
}

/// Machine 4 is copying it from 3.
fn amid_a_move(adjust: impl FnOnce(&mut Plan)) -> Script {
    let mut cluster = filled(adjust);
    cluster.begin_move(1, 1, 3, 4);
    cluster.run_until(|cluster| copied_bytes(cluster) > Some(20_000));
    cluster
}

fn copied_bytes(cluster: &Script) -> Option<u64> {
    Some(replica(cluster, 4)?.copy?.bytes)
}

/// One write every 10 ms, by each of the voters in turn. Returns how often the events came meanwhile.
fn write<const N: usize>(cluster: &mut Script, count: u32, events: [Event; N]) -> [u64; N] {
    let before = events.map(|event| cluster.count(event));
    for number in 0..count {
        cluster.commit(1 + number % 3, &[&format!("k0.busy{}", number % 50)]);
        cluster.run_for(ms(10));
    }
    std::array::from_fn(|index| cluster.count(events[index]) - before[index])
}

/// `L-moving-left`, `W4-not-while-moving`.
#[test]
fn a_range_that_is_copied_keeps_its_lanes_and_its_forecasts() {
    let mut cluster = amid_a_move(|_| {});
    let [taken, left, forecasts] =
        write(&mut cluster, 60, [Event::TakenInLane, Event::LeftByLane, Event::SecondedByForecast]);
    assert!(copied_bytes(&cluster).is_some());
    assert!(taken > 600 && left < 10, "the lanes took {taken} messages, and left {left}");
    assert!(forecasts >= 55, "{forecasts} writes took one round trip");
    cluster.finish();
}

/// `Aside-sent-shares`, `Aside-awaited`.
#[test]
fn a_learner_is_sent_no_shares_and_is_not_waited_for_during_a_long_copy() {
    let mut cluster = amid_a_move(|_| {});
    cluster.run_for(ms(600));
    let shares = watch(&mut cluster, |parcel, message| parcel.to.0 == 4 && pre_accept(message));
    let events = [Event::BlockSpilled, Event::BodyFetched];
    assert_eq!(write(&mut cluster, 220, events), [0, 0]);
    assert!(copied_bytes(&cluster).is_some() && shares.get() == 0);
    assert!((1..=3).all(|machine| replica(&cluster, machine).unwrap().records < 80));
    cluster.finish();
}

/// `Aside-fetches`. Its disk takes a second to finish the tables.
#[test]
fn a_learner_that_has_stood_aside_is_back_before_its_copy_ends() {
    let mut cluster = amid_a_move(|_| {});
    let events = [Event::BlockReplayed, Event::BodyFetched, Event::CopyInstalled];
    write(&mut cluster, 100, []);
    let before = events.map(|event| cluster.count(event));
    let pass_end = watch(
        &mut cluster,
        |_, message| matches!(message, Message::Range(_, ToRange::Piece { piece, .. }) if matches!(**piece, Piece::PassEnded)),
    );
    cluster.delay(4, ms(5));
    let mut is_stalled = false;
    for number in 0..3000 {
        cluster.append(1, &[&format!("k0.last{}", number % 500)]);
        cluster.run_for(ms(4));
        if pass_end.get() > 0 && !std::mem::replace(&mut is_stalled, true) {
            cluster.stall_bulk(4, ms(1000));
        } else if cluster.map().moving().next().is_none() {
            break;
        }
    }
    assert!(cluster.map().range(RangeId(1)).unwrap().replicas().contains(&NodeId(4)));
    assert_eq!(events.map(|event| cluster.count(event)), [before[0], before[1], before[2] + 1]);
    cluster.delay(4, Duration::ZERO);
    cluster.finish();
}

fn is_piece(message: &Message, matches: fn(&Piece) -> bool) -> bool {
    matches!(message, Message::Range(_, ToRange::Piece { piece, .. }) if matches(piece))
}

/// Writes until the source says that its pass has ended, and returns the rule that holds that word back.
fn write_until_the_pass_ends(cluster: &mut Script) -> RuleId {
    let word = cluster.hold_messages(|_, message| is_piece(message, |it| matches!(it, Piece::PassEnded)));
    for _ in 0..1000 {
        write(cluster, 1, []);
        if !cluster.held(word).is_empty() {
            return word;
        }
    }
    panic!("the pass never ends");
}

/// `Aside-not-awaited-back`. The learner's tables are not finished for as long as its disk stalls.
#[test]
fn a_source_makes_no_end_while_its_learner_finishes_its_tables() {
    let mut cluster = amid_a_move(|_| {});
    let ends = watch(&mut cluster, |_, message| is_piece(message, |it| matches!(it, Piece::End(_))));
    let word = write_until_the_pass_ends(&mut cluster);
    cluster.stall_bulk(4, ms(1500));
    cluster.lift(word);
    write(&mut cluster, 60, []);
    assert_eq!(ends.get(), 0, "the copy has ended while its learner stood aside");
    cluster.run_until(|cluster| cluster.map().moving().next().is_none());
    assert!(ends.get() > 0);
    cluster.finish();
}

/// `Aside-fetches`. It is back and no longer passive, but the end of its copy is late, and will bring those attempts.
#[test]
fn a_learner_that_is_back_asks_for_no_bodies_before_its_copy_ends() {
    let mut cluster = amid_a_move(|_| {});
    let asks = watch(&mut cluster, |parcel, message| {
        parcel.from.0 == 4 && matches!(message, Message::Share(_, ToShare::Ask { body: true, .. }))
    });
    let end = cluster.hold_messages(|_, message| is_piece(message, |it| matches!(it, Piece::End(_))));
    let word = write_until_the_pass_ends(&mut cluster);
    let shares = cluster.discard_messages(|parcel, message| parcel.to.0 == 4 && pre_accept(message));
    cluster.lift(word);
    write(&mut cluster, 40, []);
    assert!(!cluster.held(end).is_empty() && copied_bytes(&cluster).is_some());
    assert_eq!(asks.get(), 0, "it has asked for bodies");
    cluster.lift(shares);
    cluster.lift(end);
    cluster.run_until(|cluster| cluster.map().moving().next().is_none());
    cluster.finish();
}

#[test]
fn a_learner_whose_source_dies_while_it_stands_aside_copies_another() {
    let mut cluster = amid_a_move(|plan| plan.timing.learner = ms(1000));
    write(&mut cluster, 90, []);
    cluster.kill(3);
    for _ in 0..1500 {
        cluster.commit(1, &["k0.busy"]);
        cluster.run_for(ms(20));
        if cluster.map().range(RangeId(1)).unwrap().replicas().contains(&NodeId(4)) {
            cluster.start(3);
            return cluster.finish();
        }
    }
    panic!("the move never ends");
}

/// `Tail-repeated`, `Tail-not-remembered`. The third replica is dead, so the range forgets nothing while the copy lasts.
#[test]
fn the_end_of_a_copy_does_not_repeat_what_its_tail_has_carried() {
    let mut cluster = filled(|_| {});
    cluster.crash(3);
    cluster.lose_rows(3, 1);
    cluster.start(3);
    cluster.run_until(|cluster| replica(cluster, 3).is_some_and(|it| it.copy.is_some()));
    cluster.kill(2);
    cluster.run_until(|cluster| {
        replica(cluster, 3).unwrap().copy.is_some_and(|it| it.source.0 == 1 && it.bytes > 0)
    });
    let repeated = Rc::new(Cell::new(0));
    let sum = repeated.clone();
    cluster.discard_messages(move |_, message| {
        if let Message::Range(_, ToRange::Piece { piece, .. }) = message
            && let Piece::Remembered(effects) = &**piece
        {
            sum.set(sum.get() + effects.len());
        }
        false
    });
    let (installed, mut writes) = (cluster.count(Event::CopyInstalled), 0);
    while cluster.count(Event::CopyInstalled) == installed {
        assert!(writes < 1000, "the copy never ends");
        cluster.commit(1, &[&format!("k0.busy{}", writes % 50)]);
        cluster.run_for(ms(20));
        writes += 1;
    }
    assert!(writes > 50 && repeated.get() < 5, "{} of {writes} writes came twice", repeated.get());
    cluster.run_for(FORGETTING);
    assert!(cluster.stored_rows(3) == cluster.stored_rows(1));
    cluster.start(2);
    cluster.finish();
}
