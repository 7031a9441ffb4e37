//! A range has lost attempts that another has committed, because an operator trusted an old disk.

use tessera_protocol::Overrule;
use tessera_protocol::report::Wait;
use tessera_sim::Parcel;

use super::*;

/// Range 2 has committed three transfers, and has none of their parts, when range 1 loses them. Whatever halts is resumed.
fn resumed(meanwhile: fn(&mut Script)) -> Script {
    let is_lost = |parcel: &Parcel, message: &Message| {
        let is_word = matches!(message, Message::Share(_, ToShare::Part(..) | ToShare::Applied { .. }));
        is_word || parcel.from.0 == 1 && gives_part(message)
    };
    lose_transfers(unattended_and_direct(&[&[1, 2, 3], &[4, 5, 6]]), 3, is_lost, meanwhile)
}

fn lose_transfers(
    mut cluster: Script,
    count: usize,
    is_lost: fn(&Parcel, &Message) -> bool,
    meanwhile: fn(&mut Script),
) -> Script {
    cluster.run_for(ms(10));
    cluster.back_up(2);
    let missed = cluster.isolate(&[3]);
    let unevaluated = cluster.discard_messages(is_lost);
    for _ in 0..count {
        cluster.append(4, &["k1", "k0"]);
        cluster.run_for(Duration::from_micros(2));
    }
    cluster.run_for(ms(100));
    cluster.roll_back(2);
    cluster.run_for(ms(1));
    let absence = cluster.isolate(&[1, 4, 5, 6]);
    cluster.lift(missed);
    cluster.start(2);
    cluster.run_for(ms(3000));
    cluster.trust_wrongly(2);
    assert!(serves(&mut cluster, 2));
    meanwhile(&mut cluster);
    cluster.lift(absence);
    for _ in 0..3 {
        cluster.run_for(ms(5000));
        cluster.overrule(3, Overrule::Resume(RangeId(1)));
        cluster.overrule(4, Overrule::Resume(RangeId(2)));
    }
    cluster.lift(unevaluated);
    cluster.run_for(ms(20_000));
    cluster
}

fn all_three_are_reported_and_ended(mut cluster: Script) {
    assert!((4..=6).all(|machine| cluster.report(machine).ranges[0].has_orphans));
    let stuck = cluster.node(5).stuck(10);
    assert_eq!(Vec::from_iter(stuck.iter().map(|one| &one.waits_for)), [&Wait::LostPart; 3]);
    stuck.iter().for_each(|one| cluster.overrule(5, Overrule::EndOrphan(one.attempt)));
    cluster.run_for(ms(10_000));
    assert!((4..=6).all(|machine| cluster.report(machine).records == 0));
    assert_eq!(cluster.read(6, "k1"), "");
    cluster.commit(4, &["k1", "k0"]);
    move_range(&mut cluster, 2, 4, 7);
}

#[test]
fn attempts_that_a_resumed_range_has_forgotten_are_ended_in_their_other_ranges() {
    all_three_are_reported_and_ended(resumed(|cluster| {
        cluster.commit(3, &["k0"]);
        cluster.run_for(FORGETTING);
    }));
}

#[test]
fn attempts_whose_generation_a_resumed_range_has_retired_are_ended_in_their_other_ranges() {
    all_three_are_reported_and_ended(resumed(|cluster| move_range(cluster, 1, 1, 7)));
}

#[test]
fn attempts_that_a_resumed_range_has_found_invalid_are_ended_in_their_other_ranges() {
    all_three_are_reported_and_ended(resumed(|_| {}));
}

#[test]
fn an_attempt_that_is_only_late_is_not_ended() {
    let mut cluster = unattended_and_direct(&[&[1, 2, 3], &[4, 5, 6]]);
    let late = cluster.discard_messages(|parcel, message| {
        parcel.to.0 > 3 && matches!(message, Message::Share(_, ToShare::Part(..) | ToShare::Applied { .. }))
    });
    cluster.commit(4, &["k1", "k0"]);
    cluster.run_for(ms(10_000));
    let attempt = cluster.node(5).stuck(1)[0].attempt;
    cluster.overrule(5, Overrule::EndOrphan(attempt));
    cluster.run_for(ms(100));
    cluster.lift(late);
    cluster.run_for(ms(5000));
    assert_eq!(cluster.read(5, "k1"), "1,");
    cluster.finish();
}

/// So one replica's word is no reason to end an attempt, and `tessera range resume` asks for a quorum's.
#[test]
fn a_replica_that_returns_late_takes_a_sound_attempt_for_an_orphan_until_it_has_asked() {
    let mut cluster = unattended_and_direct(&[&[1, 2, 3], &[4, 5, 6]]);
    let late = cluster.discard_messages(|parcel, message| {
        parcel.to.0 == 6 && matches!(message, Message::Share(_, ToShare::Part(..) | ToShare::Applied { .. }))
    });
    cluster.commit(4, &["k1", "k0"]);
    cluster.run_for(ms(5));
    let absence = cluster.isolate(&[6]);
    move_range(&mut cluster, 1, 1, 7);
    cluster.run_for(ms(10_000));
    cluster.delay(6, ms(100));
    [late, absence].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.run_until(|cluster| {
        cluster.node(6).stuck(1).iter().any(|one| one.waits_for == Wait::LostPart && one.silent.is_empty())
    });
    assert!([4, 5].into_iter().all(|machine| cluster.node(machine).stuck(1).is_empty()));
    cluster.run_for(ms(5000));
    assert_eq!(cluster.read(6, "k1"), "1,");
    cluster.finish();
}

/// Its fellows must not be left with an orphan, which an operator would end with no effect.
#[test]
fn a_ruling_that_only_a_delegate_has_reaches_its_fellows_although_the_other_range_has_lost_the_attempt() {
    let is_lost = |parcel: &Parcel, message: &Message| match message {
        Message::Share(_, ToShare::Part(..) | ToShare::Relayed { .. }) => true,
        Message::Share(_, ToShare::Ruled { .. } | ToShare::Applied { .. }) => parcel.to.0 <= 3,
        _ => false,
    };
    let retire = |cluster: &mut Script| move_range(cluster, 1, 1, 7);
    let cluster = lose_transfers(unattended(&[&[1, 2, 3], &[4, 5, 6]]), 1, is_lost, retire);
    for machine in 4..=6 {
        assert!(!cluster.report(machine).ranges[0].has_orphans);
        assert_eq!(cluster.stored_value(machine, "k1").as_deref(), Some("1,"), "on {machine}");
    }
}
