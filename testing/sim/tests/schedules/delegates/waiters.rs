//! Whatever waits behind a delegated write frees it, at whichever replica, and however far a frozen node had come.

use super::*;

#[track_caller]
fn assert_read_promptly(mut cluster: Script, frozen: u32, reader: u32) {
    cluster.pause(frozen, FORGETTING);
    let call = cluster.get(reader, &["k1"]);
    assert_prompt(&mut cluster, call);
    cluster.finish();
}

/// The delegate's packet to the seconder has left, and that to the bystander will not arrive.
fn with_a_ruling_half_passed_on() -> Script {
    let mut cluster = with_a_ruling_held_back();
    cluster.hold_messages(|parcel, _| (parcel.from.0, parcel.to.0) == (DELEGATE, BYSTANDER));
    cluster.get(SECONDER, &["k1.other"]);
    cluster.run_for(ms(1));
    cluster
}

/// The delegate has coordinated a write within its range, and has yet to tell the third replica.
fn with_a_decision_held_back() -> Script {
    let mut cluster = two_ranges();
    cluster.commit(DELEGATE, &["k1"]);
    cluster
}

const OPENINGS: [fn() -> Script; 3] =
    [with_a_ruling_held_back, with_a_ruling_half_passed_on, with_a_decision_held_back];

#[test]
fn a_frozen_delegate_holds_up_no_read_of_one_cell() {
    for opening in OPENINGS {
        [SECONDER, BYSTANDER]
            .into_iter()
            .for_each(|reader| assert_read_promptly(opening(), DELEGATE, reader));
    }
}

/// A read's probe may overtake the decision that it waits for.
#[test]
fn a_decision_is_not_held_back_from_a_replica_that_has_just_probed() {
    for has_probed in [false, true] {
        let mut cluster = two_ranges();
        if has_probed {
            let probes = watch(&mut cluster, |parcel, message| {
                (parcel.from.0, parcel.to.0) == (BYSTANDER, DELEGATE) && matches!(message, Message::Probe(_))
            });
            cluster.get(BYSTANDER, &["k1.other"]);
            cluster.run_for(ms(1));
            assert!(probes.get() > 0);
        }
        let decisions = watch(&mut cluster, |parcel, message| {
            (parcel.from.0, parcel.to.0) == (DELEGATE, BYSTANDER)
                && matches!(message, Message::Share(_, ToShare::Decide(_) | ToShare::Delegated { .. }))
        });
        cluster.commit(DELEGATE, &["k1"]);
        cluster.run_for(AT_ONCE);
        assert_eq!(decisions.get() > 0, has_probed);
        cluster.finish();
    }
}

#[test]
fn a_frozen_delegate_holds_up_no_writer_at_the_third_replica() {
    for (opening, writer) in
        OPENINGS.into_iter().flat_map(|it| [1, SECONDER, BYSTANDER].map(|writer| (it, writer)))
    {
        let mut cluster = opening();
        cluster.pause(DELEGATE, FORGETTING);
        let call = cluster.append(writer, &["k1"]);
        assert_prompt(&mut cluster, call);
        cluster.finish();
    }
}

#[test]
fn a_coordinator_that_freezes_before_its_ruling_holds_up_no_read_of_one_cell() {
    for reader in 4..=6 {
        let mut cluster = two_ranges();
        write_until(&mut cluster, |_, message| gives_part(message));
        assert_read_promptly(cluster, 1, reader);
    }
}

#[test]
fn a_read_that_waits_before_the_decision_depends_on_no_delegate() {
    Script::with_and_without_early_parts(|| {
        for way in WITH_AND_WITHOUT_WITNESSES {
            for reader in [SECONDER, BYSTANDER] {
                let mut cluster = settled(way(Plan { tallies: true, ..unbundled(plan(&RANGES)) }));
                cluster.hold_messages(|_, message| is_ruled(message));
                let (_, votes) = write_until(&mut cluster, |parcel, message| {
                    parcel.from.0 > 3 && matches!(message, Message::Proposer(_, ToProposer::Vote(_)))
                });
                let call = cluster.get(reader, &["k1"]);
                cluster.run_for(ms(2));
                assert!(cluster.reply(call).is_none());
                cluster.lift(votes);
                assert_prompt(&mut cluster, call);
                cluster.finish();
            }
        }
    });
}
