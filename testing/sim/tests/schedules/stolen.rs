//! `tessera node remove --stolen`: a member confirms the removal, or its disk is given up.

use std::sync::Arc;

use tessera_map::{Change, Map};
use tessera_model::Timestamp;
use tessera_protocol::report::Condition;
use tessera_sim::RuleId;

use super::*;

fn confirms(cluster: &Script, node: NodeId, map: &Map) -> bool {
    cluster.is_running(node.0) && cluster.node(node.0).confirm(map.epoch()) == Some((node, map.hash()))
}

/// What the command does after the removal. Returns the members that it has given up.
fn disown_the_unaware(cluster: &mut Script) -> Vec<NodeId> {
    let mut disowned = vec![];
    loop {
        let map = cluster.map().clone();
        cluster.run_for(ms(1000));
        let mut members = map.members().map(|member| member.id);
        let Some(node) = members.find(|&node| map.may_speak(node) && !confirms(cluster, node, &map)) else {
            return disowned;
        };
        cluster.expect_set_aside(node.0);
        cluster.propose(OPERATOR, Change::Condemn(node));
        cluster.run_until(|cluster| !cluster.map().is_present(node));
        cluster.propose(OPERATOR, Change::Disown(node));
        cluster.run_until(|cluster| !cluster.map().may_speak(node));
        disowned.push(node);
    }
}

#[test]
fn a_member_confirms_only_what_outlasts_a_power_cut() {
    let disown = |cluster: &mut Script| {
        cluster.destroy(4);
        cluster.propose(OPERATOR, Change::Disown(NodeId(4)));
        cluster.run_until(|cluster| !cluster.map().is_present(NodeId(4)));
    };
    // The removal of a node that is lost already adds only a removal secret.
    let remove = |cluster: &mut Script| {
        cluster
            .propose(OPERATOR, Change::Revoke { name: "m4".into(), member: None, removal_secret: Some(7) });
        cluster.run_until(|cluster| cluster.map().has_removed("m4"));
    };
    let mut cluster = strict(&[1, 2, 3]);
    for change in [disown, remove] {
        cluster.run_for(FORGETTING);
        cluster.stall_journal(3, ms(100));
        change(&mut cluster);
        let map = cluster.map().clone();
        cluster.run_until(|cluster| cluster.node(3).map().unwrap().epoch() >= map.epoch());
        assert!(!confirms(&cluster, NodeId(3), &map), "no sync can have ended yet");
        cluster.run_until(|cluster| confirms(cluster, NodeId(3), &map));
        let apart = cluster.isolate(&[3]);
        cluster.crash(3);
        cluster.start(3);
        assert!(cluster.node(3).map().unwrap().epoch() >= map.epoch(), "it has lost what it confirmed");
        cluster.lift(apart);
    }
}

/// Node 3 has missed the removal of node 4 and heard its thief, and is away until the rule is lifted.
#[track_caller]
fn give_up_node_3((mut cluster, away): (Script, RuleId)) {
    assert_eq!(disown_the_unaware(&mut cluster), [NodeId(3)]);
    let next_year = cluster.fresh_uuid().time() + ms(365 * 86_400_000);
    let far_ahead = cluster.hold_messages(move |parcel, message| {
        parcel.from.0 == 1
            && matches!(message, Message::Range(_, ToRange::Progress(progress)) if progress.votes_above > next_year)
    });
    cluster.lift(away);
    cluster.run_for(ms(20_000));
    assert!(cluster.held(far_ahead).is_empty(), "the removed node's time has been passed on");
    assert_eq!([1, 2, 3].map(|machine| cluster.read(machine, "k0")), ["1,"; 3]);
    assert_eq!([1, 2].map(|machine| replica(&cluster, machine).unwrap().condition), [Condition::Current; 2]);
    cluster.destroy(1);
    cluster.commit(2, &["k0"]);
}

mod a_member_that_is_given_up_passes_on {
    use super::*;

    #[test]
    fn no_votes() {
        give_up_node_3(quarantine::with_made_up_votes());
    }

    #[test]
    fn no_votes_that_came_just_after_the_last_contact() {
        let [mut cluster, mut other] = quarantine::twins();
        let packets = other.hold(|parcel| (parcel.from.0, parcel.to.0) == (4, 3));
        other.commit(4, &["k0"]);
        other.run_for(ms(10));
        cluster.read(3, "k0");
        let away = quarantine::remove_node_4(&mut cluster, &[3]);
        other.held(packets).iter().for_each(|packet| cluster.deliver(packet.clone()));
        give_up_node_3((cluster, away));
    }

    #[test]
    fn no_restart_or_unproven_start() {
        give_up_node_3(quarantine::with_a_made_up_restart());
    }

    #[test]
    fn no_row() {
        give_up_node_3(forks::with_a_false_row());
    }

    #[test]
    fn no_fence() {
        give_up_node_3(lies::after_lies_of_a_former_replica(|it, _| {
            lies::fenced_below(it, Timestamp(u64::MAX))
        }));
    }

    #[test]
    fn no_time() {
        let time = cluster(&[&[1, 2, 3]]).fresh_uuid().time() + ms(2 * 365 * 86_400_000);
        give_up_node_3(lies::after_lies_of_a_former_replica(|it, _| lies::fenced_below(it, time)));
    }

    #[test]
    fn no_halt() {
        let halt = |_, mut message| {
            if let ToRange::Progress(progress) = &mut message {
                Arc::make_mut(progress).halt.raised = Timestamp(1);
            }
            message
        };
        give_up_node_3(lies::after_lies_to_a_node(halt, |cluster| cluster.expect_set_aside(3)));
    }
}

/// A thief can have the member that it deceives tell any incarnation that its node runs elsewhere. That is no packet.
#[test]
fn a_member_that_was_given_up_ends_no_other_node() {
    let mut cluster = strict(&[1, 2, 3]);
    let packets = cluster.hold(|parcel| (parcel.from.0, parcel.to.0) == (3, 1));
    cluster.run_until(|cluster| !cluster.held(packets).is_empty());
    let mut parcel = cluster.held(packets)[0].clone();
    cluster.lift(packets);
    cluster.crash(3);
    assert_eq!(disown_the_unaware(&mut cluster), [NodeId(3)]);
    // A tuple is encoded as the variant with that number is.
    let runs_elsewhere = (9_u8, cluster.report(1).incarnation.unwrap(), "elsewhere", NodeId(3));
    parcel.envelope = postcard::from_bytes(&postcard::to_stdvec(&runs_elsewhere).unwrap()).unwrap();
    cluster.deliver(parcel);
    assert!(serves(&mut cluster, 1));
}

#[test]
fn a_member_confirms_a_revocation_only_once_that_outlasts_a_power_cut() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.run_for(FORGETTING);
    cluster.stall_journal(4, ms(100));
    cluster
        .propose(OPERATOR, Change::RevokeClient { name: "bob".into(), by: "alice".into(), is_revoked: true });
    cluster.run_until(|cluster| cluster.map().revoked().contains("bob"));
    let map = cluster.map().clone();
    cluster.run_until(|cluster| confirms(cluster, NodeId(4), &map));
    cluster.isolate(&[4]);
    cluster.crash(4);
    cluster.start(4);
    assert!(cluster.node(4).map().unwrap().revoked().contains("bob"), "it has lost what it confirmed");
}
