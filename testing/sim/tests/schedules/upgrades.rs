//! Clusters that begin at version 7. The monitor fails any story in which a node writes a newer form too early.

use tessera_map::{Change, ClusterVersion, Refusal};
use tessera_model::{Answer, Failure, Guard, Key, NodeId, Operation, Verdict, Version};
use tessera_sim::Versions;

use super::*;

/// `k0` holds 100.
fn old_cluster() -> Script {
    let mut cluster = Script::with(Plan { versions: Versions::Oldest, tallies: true, ..plan(&[&[1, 2, 3]]) });
    let call = cluster.write(1, vec![], vec![Operation::Put(Key::new("k0"), 100.into())]);
    committed(&mut cluster, call);
    cluster
}

fn add(cluster: &mut Script, machine: u32, guards: Vec<Guard>, delta: i64) -> usize {
    cluster.write(machine, guards, vec![Operation::QuietAdd(Key::new("k0"), delta)])
}

/// It must have no result.
#[track_caller]
fn committed(cluster: &mut Script, call: usize) -> Option<Version> {
    match cluster.await_reply(call) {
        Ok(Answer::Ran { outcome, results })
            if outcome.verdict == Verdict::Committed && results[0].entries.is_empty() =>
        {
            outcome.version
        }
        reply => panic!("{reply:?}"),
    }
}

fn finalize(cluster: &mut Script) {
    cluster.propose(1, Change::Finalize { version: 8, last_node: cluster.map().last_node() });
    cluster.run_until(|cluster| {
        (1..=3).all(|machine| cluster.node(machine).map().unwrap().version() == ClusterVersion::V8)
    });
}

#[test]
fn deadlines_and_the_versions_of_outcomes_begin_with_version_8() {
    let mut cluster = old_cluster();
    let call = add(&mut cluster, 1, vec![Guard::before(u64::MAX)], 1);
    assert_eq!(cluster.await_reply(call), Err(Failure::NeedsUpgrade));
    let call = add(&mut cluster, 1, vec![], 20);
    assert_eq!(committed(&mut cluster, call), None);
    assert_eq!(cluster.read(4, "k0"), "120");

    finalize(&mut cluster);
    let call = add(&mut cluster, 1, vec![Guard::before(u64::MAX)], 300);
    assert!(committed(&mut cluster, call).is_some());
    assert_eq!(cluster.read(4, "k0"), "420");
    cluster.finish();
}

/// 1 and 2 apply the add under a map of version 7, and 3 under one of version 8. Their rows must end up the same.
#[test]
fn an_attempt_of_version_7_means_the_same_to_a_replica_that_has_version_8() {
    let mut cluster = old_cluster();
    let late =
        cluster.hold_messages(|parcel, message| parcel.to.0 == 3 && matches!(message, Message::Share(..)));
    let call = add(&mut cluster, 4, vec![], 20);
    committed(&mut cluster, call);
    finalize(&mut cluster);
    assert_ne!(cluster.stored_value(3, "k0").as_deref(), Some("120"));
    let call = add(&mut cluster, 1, vec![], 300);
    cluster.lift(late);
    committed(&mut cluster, call);
    assert_eq!(cluster.read(3, "k0"), "420");
    cluster.finish();
}

#[test]
fn finalizing_lapses_if_a_node_has_joined_since_the_roll_call() {
    let mut cluster = old_cluster();
    let last_node = NodeId(cluster.map().last_node().0 - 1);
    cluster.propose(1, Change::Finalize { version: 8, last_node });
    cluster.run_until(|cluster| cluster.last_change_answer().is_some());
    assert_eq!(cluster.last_change_answer(), Some(&Err(Refusal::Outdated)));
    cluster.finish();
}

/// Or the attempts in between would change their meaning.
#[test]
fn finalizing_again_does_not_move_the_epoch_in_which_the_version_began() {
    let mut cluster = old_cluster();
    finalize(&mut cluster);
    let again = Change::Finalize { version: 8, last_node: cluster.map().last_node() };
    assert_eq!(cluster.map().draft([&again]), (None, vec![Err(Refusal::Outdated)]));
    cluster.finish();
}
