//! What a witness must hand on, beyond its votes and accepts.

use tessera_protocol::report::Event;

use super::*;

fn prepare(message: &Message) -> bool {
    matches!(message, Message::Share(_, ToShare::Prepare(_)))
}

/// 2 and 3 apply a transfer, so its other range forgets it at once. 2 loses that in a power cut of
/// all nodes. 3 answers, and is then gone for good.
#[test]
fn a_ruling_comes_with_the_answer() {
    let mut cluster = direct(&[&[1, 2, 3], &[5, 6, 7]]);
    cluster.run_for(ms(10));
    let is_result =
        |message: &Message| matches!(message, Message::Share(_, ToShare::Part(..) | ToShare::Applied { .. }));
    let unheard = cluster.discard_messages(move |parcel, message| parcel.to.0 == 1 && is_result(message));
    let slow = cluster.discard_messages(move |_, message| is_result(message));
    cluster.commit(4, &["k0", "k1"]);
    cluster.run_for(ms(1500));
    cluster.lift(slow);
    let parts = cluster.hold_messages(move |parcel, message| parcel.to.0 == 2 && is_result(message));
    cluster.run_until(|cluster| !cluster.held(parts).is_empty());
    cluster.back_up(2);
    cluster.lift(parts);
    let is_empty = |cluster: &Script, machine| cluster.report(machine).records == 0;
    cluster.run_until(|cluster| (5..=7).all(|machine| is_empty(cluster, machine)));
    cluster.run_for(ms(5));
    [1].into_iter().chain(3..=OPERATOR).for_each(|machine| cluster.crash(machine));
    cluster.roll_back(2);
    (1..=OPERATOR).for_each(|machine| cluster.start(machine));
    let last = cluster
        .discard_messages(|parcel, message| parcel.from.0 == 3 && matches!(message, Message::Share(..)));
    cluster.run_until(|cluster| cluster.report(2).serving);
    cluster.destroy(3);
    [unheard, last].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.run_for(ms(20_000));
    assert_eq!(cluster.count(Event::RollbackFound), 0);
    assert_eq!(cluster.read(5, "k1"), "1,");
    assert_eq!(cluster.read(1, "k0"), "1,");
    cluster.finish();
}

/// 4 has an accept that 2 has lost. 3 answers the recollection of 2, then loses having met that incarnation,
/// and recollects from 6, who has met it too.
fn news_of_a_restart(is_lost: bool) {
    let mut cluster = cluster(&[&[1, 2, 3, 5, 6]]);
    cluster.run_for(ms(10));
    cluster.cut(&[2, 3], &[8, 9, 10, 11, 12]);
    let unheard = cluster.withhold(4, &[1, 6], nothing);
    cluster.cut(&[5], &[1, 2, 3, 6]);
    let slow = cluster.discard_messages(|_, message| prepare(message));
    let accept = |message: &Message| matches!(message, Message::Share(_, ToShare::Accept(..)));
    let first = cluster.hold_messages(move |parcel, message| parcel.to.0 == 2 && accept(message));
    let late = cluster.discard_messages(move |parcel, message| parcel.to.0 != 2 && accept(message));
    cluster.append(4, &["k0"]);
    cluster.run_until(|cluster| !cluster.held(first).is_empty());
    cluster.run_for(ms(5));
    cluster.back_up(2);
    let mute = cluster.discard(|parcel| parcel.from.0 == 2 && parcel.to.0 != 4);
    cluster.lift(first);
    cluster.run_for(ms(5));
    cluster.roll_back(2);
    let mut rules = vec![cluster.cut(&[2], &[1, 4, 5]), cluster.cut(&[6], &[4, 5])];
    cluster.run_for(ms(1));
    cluster.lift(mute);
    let apart = cluster.discard(|parcel| parcel.from.0 == 3 && parcel.to.0 != 2);
    cluster.back_up(3);
    cluster.start(2);
    cluster.run_until(|cluster| cluster.report(2).serving);
    if is_lost {
        cluster.roll_back(3);
    } else {
        cluster.crash(3);
    }
    rules.push(cluster.cut(&[2], &[3]));
    cluster.run_for(ms(1));
    cluster.lift(apart);
    cluster.start(3);
    cluster.run_for(ms(200));
    cluster.cut(&[3], &[1, 6]);
    cluster.run_until(|cluster| cluster.report(3).serving);
    cluster.lift(late);
    cluster.run_for(ms(600));
    cluster.crash(4);
    cluster.cut(&[2], &[3, 5]);
    rules.into_iter().chain([slow, unheard]).for_each(|rule| cluster.lift(rule));
    cluster.run_for(ms(5000));
    assert_eq!(cluster.count(Event::RollbackFound), 0);
    let decisions = (cluster.count(Event::SlowPath), cluster.count(Event::InvalidByBallot));
    assert!(decisions.0 == 0 || decisions.1 == 0, "it is both committed and invalid");
    cluster.finish();
}

#[test]
fn news_of_a_restart_outlasts_a_restart() {
    news_of_a_restart(false);
}

#[test]
fn news_of_a_restart_outlasts_a_rollback() {
    news_of_a_restart(true);
}

/// 7 proposes that a transfer is invalid on the promises of 1 and 2, and its own range accepts. So 1 reaches
/// a floor over a record that has only a promise. 2 loses its own, and the coordinator is still asking it to accept.
#[test]
fn a_witness_keeps_its_promise_for_an_invalid_attempt() {
    let mut cluster = cluster(&[&[1, 2, 3], &[5, 6, 7]]);
    cluster.run_for(ms(10));
    let unheard = cluster.discard_messages(|parcel, message| {
        let (from, to) = (parcel.from.0, parcel.to.0);
        match message {
            Message::Share(_, ToShare::PreAccept(_)) => to == 1,
            Message::Share(_, ToShare::Prepare(_)) => from != 7 || to > 2,
            Message::Share(_, ToShare::Accept(..)) if from == 4 => to == 1 || to == 7,
            Message::Share(_, ToShare::Accept(..)) => to < 4,
            Message::Share(_, ToShare::Decide(_) | ToShare::Delegated { .. }) => to == 2 || to == 3,
            _ => false,
        }
    });
    let late = cluster.discard_messages(|parcel, message| {
        parcel.to.0 == 2 && matches!(message, Message::Share(_, ToShare::Accept(..)))
    });
    let slow =
        cluster.hold_messages(|parcel, message| parcel.from.0 == 7 && parcel.to.0 < 3 && prepare(message));
    cluster.append(4, &["k0", "k1"]);
    cluster.run_for(ms(5));
    cluster.cut(&[4], &[7]);
    cluster.run_for(ms(700));
    cluster.back_up(2);
    cluster.lift(slow);
    cluster.run_until(|cluster| cluster.count(Event::InvalidByBallot) > 0);
    cluster.run_for(ms(10));
    [1, 3, 5, 6, 7].into_iter().for_each(|machine| cluster.crash(machine));
    cluster.roll_back(2);
    (1..=3).for_each(|machine| cluster.start(machine));
    cluster.run_until(|cluster| cluster.report(2).serving);
    cluster.crash(1);
    cluster.lift(late);
    cluster.run_for(ms(800));
    assert_eq!(cluster.count(Event::RollbackFound), 0);
    assert_eq!(cluster.count(Event::SlowPath), 0, "it is both invalid and committed");
    cluster.lift(unheard);
    cluster.finish();
}
