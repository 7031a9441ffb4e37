//! Changes of every kind, sensible or not, and what must hold of the map after each.

use std::collections::BTreeSet;

use fastrand::Rng;
use tessera_map::{Change, Generation, Map, Reason, Refusal, SettingsChange, Side};
use tessera_model::{Epoch, GenerationId, Key, NodeId, RangeId, Span};

use crate::cluster::{Cluster, candidate, key, progress};

pub fn random_change(map: &Map, rng: &mut Rng) -> Change {
    let range = rng.choice(Vec::from_iter(map.ranges())).unwrap();
    let id = if rng.u8(..10) == 0 { RangeId(rng.u64(..40)) } else { range.id };
    let node = NodeId(rng.u32(..=map.last_node().0 + 1));
    let epoch = Epoch(map.epoch().0.saturating_sub(rng.u64(..4)));
    let since = range.movement.as_ref().map_or(epoch, |movement| movement.since);
    match rng.u8(..32) {
        0 => {
            let candidate = candidate(&format!("n{}", rng.u8(..12)), 0, rng.u64(..200));
            let vacancy = if rng.bool() { map.vacancy(&candidate.profile.name) } else { Default::default() };
            Change::Join { candidate, vacancy }
        }
        1 => [Change::Activate, Change::Joined, Change::Drain, Change::Disown][rng.usize(..4)](node),
        2 => Change::Remove(node),
        3 => Change::Configure(SettingsChange { replicas: Some(rng.usize(2..6)), ..Default::default() }),
        4..12 => {
            let from = rng.choice(
                range.replicas().iter().copied().map(Some).chain([None, Some(node)]).collect::<Vec<_>>(),
            );
            Change::Move {
                range: id,
                from: from.flatten(),
                to: (rng.u8(..5) > 0).then_some(node),
                reason: Reason::Operator,
            }
        }
        12 => Change::Cancel(id, since),
        13 => Change::Abandon(id, epoch),
        14 => Change::Filled(id, epoch),
        15 => Change::Settled(GenerationId(rng.u64(..100))),
        16 => Change::Split(rng.choice([Key::default(), Span::system().start, Span::system().end]).unwrap()),
        17..20 => Change::Split(key(rng.usize(..20))),
        20..23 => Change::Merge(
            id,
            map.ranges().find(|right| right.span.start == range.span.end).map_or(id, |right| right.id),
        ),
        _ => progress(range).unwrap_or(Change::Cancel(id, since)),
    }
}

fn tiles<'a>(mut spans: impl Iterator<Item = &'a Span>, whole: &Span) -> bool {
    let end = spans
        .try_fold(&whole.start, |edge, span| (span.start == *edge && !span.is_empty()).then_some(&span.end));
    end == Some(&whole.end)
}

fn generations(map: &Map) -> impl Iterator<Item = &Generation> {
    map.ranges().flat_map(|range| range.generations())
}

/// R9: at most two generations are open over any key, and they share a set unless the system range changes folders.
fn check_generations(map: &Map) {
    let everything = Span { start: Span::data().start, end: Span::system().end };
    assert!(tiles(map.ranges().map(|range| &range.span), &everything));
    assert_eq!(map.system_range().span, Span::system());
    for range in map.ranges() {
        assert!(tiles(range.current.iter().map(|open| &open.span), &range.span));
        assert!(range.closing.is_empty() || tiles(range.closing.iter().map(|open| &open.span), &range.span));
        for (old, new) in range.closing.iter().flat_map(|old| range.current.iter().map(move |new| (old, new)))
        {
            assert!(old.id < new.id && new.parents.contains(&old.id), "{range:?}");
            let name = |node: Option<NodeId>| Some(&map.member(node?)?.profile.name);
            let changes_folders = range.movement.as_ref().is_some_and(|it| name(it.from) == name(it.to));
            match range.handed_over() {
                Some(_) => assert!(range.is_system() && changes_folders, "{range:?}"),
                None => {
                    assert!(old.needed_sets().iter().any(|set| new.needed_sets().contains(set)), "{range:?}")
                }
            }
        }
        for set in range.generations().flat_map(|open| &open.sets) {
            assert!(set.len() >= 3 && set.is_sorted_by(|a, b| a < b), "{range:?}");
            let names = BTreeSet::from_iter(set.iter().map(|&node| &map.member(node).unwrap().profile.name));
            assert_eq!(names.len(), set.len(), "a node has two seats in {range:?}");
        }
        assert!(range.holders().iter().all(|&node| map.member(node).is_some()));
    }
}

/// A generation never changes, except that it may spare a set once (R19), and is retired only after it has been closing.
fn check_succession(before: &Map, after: &Map) {
    let newest = generations(before).map(|open| open.id).max();
    for open in generations(after) {
        match before.generation(open.id) {
            Some((_, earlier)) => {
                assert_eq!(&Generation { spared: earlier.spared.or(open.spared), ..earlier.clone() }, open)
            }
            None => assert!(Some(open.id) > newest),
        }
    }
    // R19: the old set is spared only in a generation that began when the old set no longer voted alone.
    for open in generations(after).filter(|open| open.spared == Some(Side::Old)) {
        let (range, earlier) = before.generation(open.id).expect("a generation begins with both sets");
        assert!(earlier.spared.is_some() || range.closing[0].sets.len() == 2, "{range:?}");
    }
    for current in before.ranges().flat_map(|range| &range.current) {
        assert!(after.generation(current.id).is_some());
    }
    for open in generations(before) {
        assert_eq!(after.generation(open.id).is_some(), generations(after).any(|still| still.id == open.id));
    }
}

pub fn check_indexes(map: &Map) {
    for range in map.ranges() {
        assert_eq!(map.range(range.id), Some(range));
        assert!(range.generations().all(|open| map.generation(open.id) == Some((range, open))));
    }
    for node in (0..=map.last_node().0).map(NodeId) {
        assert!(map.held_by(node).eq(map.ranges().filter(|range| range.holders().contains(&node))));
    }
    let mut moving: Vec<_> = map.ranges().filter(|range| range.movement.is_some()).collect();
    moving.sort_by_key(|range| range.id);
    assert!(map.moving().eq(moving));

    let decoded: Map = postcard::from_bytes(&postcard::to_stdvec(map).unwrap()).unwrap();
    assert_eq!(decoded.hash(), map.hash());
    assert_eq!(format!("{decoded:?}"), format!("{map:?}"), "indexes built afresh differ");
}

#[test]
fn any_changes_leave_a_sound_map() {
    for seed in 0..100 {
        println!("seed {seed}");
        let mut rng = Rng::with_seed(seed);
        let mut map = Cluster::found(rng.u32(3..8), 1, rng.usize(1..6), 3).map;
        for _ in 0..1_000 {
            let changes: Vec<_> = (0..rng.u8(1..4)).map(|_| random_change(&map, &mut rng)).collect();
            let (delta, results) = map.draft(&changes);
            let made: Vec<_> =
                changes.iter().zip(&results).filter(|(_, r)| r.is_ok()).map(|(c, _)| c).collect();
            assert_eq!(map.draft(made.clone()).0, delta, "a refused change left a trace: {changes:?}");
            let Some(delta) = delta else { continue };
            let delta = postcard::from_bytes(&postcard::to_stdvec(&delta).unwrap()).unwrap();
            let next = map.advance_if_possible(&delta).unwrap();
            assert!(next.is_possible());
            assert!(next.advance(&delta).is_none());
            check_generations(&next);
            check_succession(&map, &next);
            check_indexes(&next);
            map = next;
        }
    }
}

fn refusal(cluster: &Cluster, change: &Change) -> Option<Refusal> {
    cluster.map.draft([change]).1.remove(0).err()
}

fn finish(cluster: &mut Cluster, change: Change) {
    cluster.make(change);
    while let Some(step) = { cluster.map.ranges().find_map(|range| progress(range)) } {
        cluster.make(step);
    }
}

#[test]
fn a_late_merge_undoes_no_split() {
    let mut cluster = Cluster::found(3, 1, 1, 3);
    finish(&mut cluster, Change::Split(key(10)));
    let (left, right) = (cluster.map.range_of(&key(0)).id, cluster.map.range_of(&key(10)).id);
    let merge = Change::Merge(left, right);
    let before = cluster.map.clone();
    finish(&mut cluster, Change::Split(key(5)));
    assert_eq!(refusal(&cluster, &merge), Some(Refusal::NotNeighbours(left, right)));

    cluster.map = before;
    finish(&mut cluster, merge.clone());
    finish(&mut cluster, Change::Split(key(10)));
    assert_eq!(refusal(&cluster, &merge), Some(Refusal::NotNeighbours(left, right)));
}

#[test]
fn a_late_cancel_turns_no_other_move_back() {
    let mut cluster = Cluster::found(4, 1, 1, 3);
    let range = cluster.map.range_of(&key(0)).clone();
    let (holder, other) =
        (range.replicas()[0], (1..=4).map(NodeId).find(|it| !range.replicas().contains(it)));
    let movement = |from, to| Change::Move { range: range.id, from, to, reason: Reason::Operator };
    let cancel = Change::Cancel(range.id, cluster.map.epoch().next());
    finish(&mut cluster, movement(Some(holder), other));
    cluster.make(movement(other, Some(holder)));
    assert_eq!(refusal(&cluster, &cancel), Some(Refusal::OtherMove(range.id)));
    assert_eq!(refusal(&cluster, &Change::Cancel(range.id, cluster.map.epoch())), None);
}

#[test]
fn of_two_admins_who_revoke_each_other_at_once_one_is_left_and_the_list_is_bounded() {
    let map = Cluster::found(3, 1, 1, 3).map;
    let change = |name: &str, by: &str, is_revoked| Change::RevokeClient {
        name: name.into(),
        by: by.into(),
        is_revoked,
    };
    let (delta, results) = map.draft(&[
        change("bob", "alice", true),
        change("alice", "bob", true),
        change("bob", "bob", false),
        change(&"x".repeat(16 << 10), "alice", true),
    ]);
    let locked_out = || Err(Refusal::LockOut("bob".into()));
    assert_eq!(results, [Ok(()), locked_out(), locked_out(), Err(Refusal::TooManyRevoked)]);
    assert!(map.advance(&delta.unwrap()).unwrap().revoked().names().eq(["bob"]));
}
