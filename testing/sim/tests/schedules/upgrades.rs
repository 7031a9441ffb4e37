//! Clusters that begin at an older version. The monitor fails any story in which a node writes a newer form too early.

use tessera_map::{Change, ClusterVersion, Refusal};
use tessera_model::{Answer, Failure, Key, NodeId, Operation, Verdict};
use tessera_protocol::report::Event;
use tessera_sim::Versions;

use super::*;

/// `k0` holds 100.
fn old_cluster() -> Script {
    let mut cluster = Script::with(Plan { versions: Versions::Nine, tallies: true, ..plan(&[&[1, 2, 3]]) });
    let call = cluster.write(1, vec![], vec![Operation::Put(Key::new("k0"), 100.into())]);
    committed(&mut cluster, call);
    cluster
}

fn add(cluster: &mut Script, machine: u32, delta: i64) -> usize {
    cluster.write(machine, vec![], vec![Operation::QuietAdd(Key::new("k0"), delta)])
}

/// It must have no result.
#[track_caller]
fn committed(cluster: &mut Script, call: usize) {
    match cluster.await_reply(call) {
        Ok(Answer::Ran { outcome, results })
            if outcome.verdict == Verdict::Committed && results[0].entries.is_empty() => {}
        reply => panic!("{reply:?}"),
    }
}

fn finalize(cluster: &mut Script) {
    cluster.propose(1, Change::Finalize { version: 10, last_node: cluster.map().last_node() });
    cluster.run_until(|cluster| {
        (1..=3).all(|machine| cluster.node(machine).map().unwrap().version() == ClusterVersion::V10)
    });
}

/// 1 and 2 apply the add under a map of version 9, and 3 under one of version 10. Their rows must end up the same.
#[test]
fn an_attempt_of_version_9_means_the_same_to_a_replica_that_has_version_10() {
    let mut cluster = old_cluster();
    let late =
        cluster.hold_messages(|parcel, message| parcel.to.0 == 3 && matches!(message, Message::Share(..)));
    let call = add(&mut cluster, 4, 20);
    committed(&mut cluster, call);
    finalize(&mut cluster);
    assert_ne!(cluster.stored_value(3, "k0").as_deref(), Some("120"));
    let call = add(&mut cluster, 1, 300);
    cluster.lift(late);
    committed(&mut cluster, call);
    assert_eq!(cluster.read(3, "k0"), "420");
    cluster.finish();
}

#[test]
fn finalizing_lapses_if_a_node_has_joined_since_the_roll_call() {
    let mut cluster = old_cluster();
    let last_node = NodeId(cluster.map().last_node().0 - 1);
    cluster.propose(1, Change::Finalize { version: 10, last_node });
    cluster.run_until(|cluster| cluster.last_change_answer().is_some());
    assert_eq!(cluster.last_change_answer(), Some(&Err(Refusal::Outdated)));
    cluster.finish();
}

/// Or the attempts in between would change their meaning.
#[test]
fn finalizing_again_does_not_move_the_epoch_in_which_the_version_began() {
    let mut cluster = old_cluster();
    finalize(&mut cluster);
    let again = Change::Finalize { version: 10, last_node: cluster.map().last_node() };
    assert_eq!(cluster.map().draft([&again]), (None, vec![Err(Refusal::Outdated)]));
    cluster.finish();
}

const RETIRED: [(Versions, ClusterVersion); 2] =
    [(Versions::FromSeven, ClusterVersion::V7), (Versions::FromEight, ClusterVersion::V8)];

/// `V-serves-retired`, `V-never-migrates`.
#[test]
fn a_cluster_that_is_too_old_to_serve_first_begins_version_9_and_no_later_one() {
    for (versions, first) in RETIRED {
        let mut cluster = Script::with(Plan { versions, tallies: true, ..unattended_plan(&[&[1, 2, 3]]) });
        let no_writers = cluster
            .discard_messages(|parcel, message| parcel.to.0 >= 8 && matches!(message, Message::Share(..)));
        assert!(!serves(&mut cluster, 1));
        let call = add(&mut cluster, 1, 20);
        assert_eq!(cluster.await_reply(call), Err(Failure::NotServing));
        assert_eq!(cluster.map().version(), first);

        cluster.lift(no_writers);
        assert!(serves(&mut cluster, 1));
        let call = add(&mut cluster, 1, 300);
        committed(&mut cluster, call);
        assert_eq!((cluster.map().version(), cluster.read(2, "k0")), (ClusterVersion::V9, "300".into()));
        cluster.finish();
    }
}

#[test]
fn a_node_that_has_missed_the_migration_returns_at_a_new_address() {
    for (versions, first) in RETIRED {
        let mut cluster = Script::with(Plan { versions, ..plan(&[&[1, 2, 3]]) });
        assert_eq!(cluster.node(2).map().unwrap().version(), first);
        cluster.renumber(2);
        assert!(serves(&mut cluster, 1));
        cluster.commit(1, &["k0"]);
        cluster.start(2);
        assert!(serves(&mut cluster, 2));
        assert_eq!(cluster.read(2, "k0"), "1,");
        cluster.finish();
    }
}

#[test]
fn nodes_that_have_all_moved_before_the_migration_find_each_other_though_no_seed_names_the_third() {
    for (versions, first) in RETIRED {
        let mut cluster = Script::with(Plan { versions, ..Plan::unattended(3, &[&[1, 2, 3]]) });
        assert_eq!(cluster.map().version(), first);
        (1..=3).for_each(|machine| cluster.renumber(machine));
        for (machine, seed) in [(1, 2), (2, 1), (3, 1)] {
            cluster.set_seed(machine, seed);
            cluster.start(machine);
        }
        assert!((1..=3).all(|machine| serves(&mut cluster, machine)));
        cluster.commit(3, &["k0"]);
        cluster.finish();
    }
}

/// `V-old-learner-unmarked`. It has copied its leaver, and so has no mark, as no learner of an earlier release has.
#[test]
fn a_learner_of_a_move_from_before_the_migration_starts_second_hand() {
    for (versions, is_old) in [(Versions::FromEight, true), (Versions::Nine, false)] {
        let mut cluster = Script::with(Plan { versions, ..unattended_plan(&[&[1, 2, 3]]) });
        let stays_a_learner = cluster.discard_messages(|parcel, message| {
            parcel.from.0 == 4 && matches!(message, Message::RequestChanges(_))
        });
        cluster.begin_move(OPERATOR, 1, 3, 4);
        assert!(serves(&mut cluster, 1));
        let since = cluster.map().range(RangeId(1)).unwrap().movement.as_ref().unwrap().since;
        assert_eq!(cluster.map().version_at(since).is_served(), !is_old);
        cluster.commit(1, &["k0"]);
        let is_secondhand = |cluster: &mut Script| cluster.report(4).ranges[0].is_secondhand;
        assert!(cluster.count(Event::CopyInstalled) == 1 && !is_secondhand(&mut cluster));

        cluster.kill(4);
        let alone = cluster.isolate(&[4]);
        cluster.start(4);
        cluster.run_for(ms(100));
        assert_eq!(is_secondhand(&mut cluster), is_old);
        [alone, stays_a_learner].into_iter().for_each(|rule| cluster.lift(rule));
        cluster.run_until(|cluster| cluster.map().moving().next().is_none());
        cluster.run_for(FORGETTING);
        assert!(!is_secondhand(&mut cluster));
        assert_eq!(cluster.read(4, "k0"), "1,");
        cluster.finish();
    }
}
