//! The upper keys are lost with nodes 1 and 2, whose uploads may still land.

use std::collections::BTreeSet;

use tessera_archive::*;
use tessera_model::{Cell, Key, NodeId, RequestId, Span, Timestamp, Uuid};

use crate::gaps::{follower, given};
use crate::support::*;

const DEAD: [NodeId; 2] = [NodeId(1), NodeId(2)];

fn upper(times: std::ops::Range<u64>) -> Region {
    let [_, upper] = halves(times);
    upper
}

fn before_the_loss(archive: &Archive) {
    base(10).write(archive, &[]);
    ship(archive, 1, all(10..20), &[put(15, "z", "1")]);
    for times in [20..100, 100..150] {
        let [lower, _] = halves(times);
        ship(archive, 3, lower, &[]);
    }
}

fn end_of_the_lost_keys(archive: &Archive) -> u64 {
    let [end] = &archive.ends(&[upper(0..1).span]).unwrap()[..] else { panic!("they end together") };
    end.times.start.0
}

#[test]
fn an_upload_that_lands_after_the_fence_never_counts_and_is_pruned() {
    let (folder, archive) = fresh();
    before_the_loss(&archive);
    let mut early = follower(&archive, 10, 0);
    assert_eq!(given(&mut early).unwrap(), [15]);
    archive.fence(&DEAD, Timestamp(20)).unwrap();
    let late = ship(&archive, 2, upper(20..40), &[put(25, "z", "late")]);
    // A command that is run again does not let it in.
    archive.fence(&DEAD, Timestamp(20)).unwrap();
    assert_eq!((given(&mut early).unwrap(), end_of_the_lost_keys(&archive)), (vec![], 20));

    let recovered = [put(30, "z", "2"), put(120, "y", "3")];
    (0..2).for_each(|_| archive.put_recovered(node(0), &[upper(20..150)], &recovered, false).unwrap());
    ship(&archive, 1, upper(40..60), &[put(45, "z", "later")]);
    assert_eq!(given(&mut early).unwrap(), [30, 120]);
    assert_eq!(given(&mut follower(&archive, 10, 0)).unwrap(), [15, 30, 120]);
    assert_eq!((restorable(&archive), problems(&archive)), (vec![10..=150], vec![]));

    let rows = [recovered[1].clone(), recovered[0].clone()];
    ship(&archive, 3, all(150..160), &[]);
    for writer in [3, 4] {
        Base { writer, ..base(150 + u64::from(writer)) }.write(&archive, &rows);
    }
    archive.prune(Timestamp(160)).unwrap();
    assert!(!folder.path().join(late).exists());
    assert_eq!((cut(&archive, 160).unwrap(), problems(&archive)), (rows.map(|it| row(&it)).to_vec(), vec![]));
}

/// The upload lands, and a feed looks, just before each of the fence's requests in turn.
#[test]
fn whatever_a_feed_has_given_of_an_upload_during_the_fence_counts() {
    let mut endings = BTreeSet::new();
    for moment in 1.. {
        let server = crate::s3::Server::start();
        let open =
            |endpoint: &str| Archive::create(crate::s3::URL, CLUSTER, crate::s3::at(endpoint, &[])).unwrap();
        let direct = open(&server.endpoint);
        before_the_loss(&direct);
        let state = std::sync::Arc::new(std::sync::Mutex::new((i64::MIN, None)));
        let (shared, archive) = (state.clone(), direct.clone());
        let fencer = open(&crate::proxy::start(&server.endpoint, move |request| {
            let (requests, has_given) = &mut *shared.lock().unwrap();
            *requests += 1;
            if *requests == moment {
                ship(&archive, 2, upper(20..40), &[put(25, "z", "late")]);
                *has_given = Some(given(&mut follower(&archive, 20, 0)).unwrap() == [25]);
            }
            request.forward()
        }));
        state.lock().unwrap().0 = 0;
        fencer.fence(&DEAD, Timestamp(20)).unwrap();
        let Some(has_given) = state.lock().unwrap().1 else { break };
        let counts = end_of_the_lost_keys(&direct) == 40;
        assert!(counts || !has_given, "before request {moment}");
        endings.insert((has_given, counts));
    }
    assert_eq!(endings, [(false, false), (false, true), (true, true)].into());
}

#[test]
fn a_base_that_has_rows_which_the_recovered_slice_lacks_is_not_restored() {
    let (_folder, archive) = fresh();
    before_the_loss(&archive);
    Base { writer: 1, ..base(30) }.write(&archive, &[put(25, "z", "lost")]);
    archive.fence(&DEAD, Timestamp(20)).unwrap();
    archive.put_recovered(node(0), &[upper(20..150)], &[], false).unwrap();
    assert_eq!((cut(&archive, 150).unwrap(), problems(&archive)), (vec![row(&put(15, "z", "1"))], vec![]));
}

#[test]
fn an_id_is_recorded_once_the_cut_has_its_outcome() {
    let (_folder, archive) = fresh();
    let ids = [1, 2, 3].map(|number| RequestId { home: Key::new("a"), uuid: Uuid([number; 16]) });
    let outcome = |at, id: &RequestId| Write { cell: Cell::Outcome(id.clone()), ..put(at, "a", "outcome") };
    base(10).write(&archive, &[outcome(5, &ids[0])]);
    ship(&archive, 1, all(10..20), &[outcome(15, &ids[2])]);
    let recorded = |at| archive.recorded(&ids.clone().into(), Timestamp(at)).unwrap();
    assert_eq!([12, 20].map(recorded), [vec![ids[0].clone()], vec![ids[0].clone(), ids[2].clone()]]);
}

#[test]
fn a_cut_that_may_have_a_transaction_without_its_outcome_has_the_recovery_as_its_horizon() {
    for has_lost_outcomes in [false, true] {
        let (_folder, archive) = fresh();
        before_the_loss(&archive);
        archive.put_recovered(node(0), &[upper(20..150)], &[], has_lost_outcomes).unwrap();
        for at in [20, 21, 150].map(Timestamp) {
            let (planned, cut) =
                (archive.plan(&[Span::data()], at).unwrap(), archive.cut(&Span::data(), at).unwrap());
            let horizon = Timestamp(if has_lost_outcomes && at.0 > 20 { 150 } else { 0 });
            assert_eq!([planned[0].horizon, cut.horizon(), archive.horizon(at).unwrap()], [horizon; 3]);
        }
    }
}

#[test]
fn the_slices_that_follow_a_gap_in_the_lost_keys_give_way_to_the_recovered_ones() {
    let (_folder, archive) = fresh();
    before_the_loss(&archive);
    ship(&archive, 3, upper(30..60), &[put(35, "z", "after the gap")]);
    let spans = [upper(0..1).span];
    assert_eq!(
        (end_of_the_lost_keys(&archive), archive.end_of_objects(&spans).unwrap()),
        (20, Timestamp(61))
    );
    assert_eq!(archive.gap_beside(&spans).unwrap(), None);

    archive.put_recovered(node(0), &[upper(20..150)], &[put(40, "y", "2")], false).unwrap();
    assert_eq!(given(&mut follower(&archive, 10, 0)).unwrap(), [15, 40]);
    assert_eq!((restorable(&archive), problems(&archive)), (vec![10..=150], vec![]));
    assert_eq!(cut(&archive, 150).unwrap(), [put(40, "y", "2"), put(15, "z", "1")].map(|it| row(&it)));
}

#[test]
fn a_gap_in_the_other_keys_is_found_beforehand() {
    let (_folder, archive) = fresh();
    before_the_loss(&archive);
    let ([lacked, _], [later, _]) = (halves(150..160), halves(160..170));
    ship(&archive, 3, later, &[]);
    assert_eq!(archive.gap_beside(&[upper(0..1).span]).unwrap(), Some(lacked));
}

#[test]
fn a_cut_after_a_recovery_refuses_the_lost_ids_of_fast_clocks() {
    let (_folder, archive) = fresh();
    before_the_loss(&archive);
    archive.note_lost_ids(&[upper(20..150)], Timestamp(900)).unwrap();
    archive.put_recovered(node(0), &[upper(20..150)], &[], true).unwrap();
    let horizon = |at| archive.plan(&[Span::data()], Timestamp(at)).unwrap()[0].horizon.0;
    assert_eq!(([20, 150].map(horizon), restorable(&archive)), ([0, 900], vec![10..=150]));
}
