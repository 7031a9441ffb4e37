//! A prune deletes nothing that may still be needed.

use std::time::Duration;

use tessera_model::Timestamp;

use crate::support::*;

#[test]
fn what_is_parked_stays_until_the_slices_have_caught_up() {
    let ((_folder, archive), name) = (fresh(), (Timestamp(30), 1));
    base(10).write(&archive, &[]);
    ship(&archive, 1, all(10..20), &[]);
    let [stuck, other] = halves(20..90);
    ship(&archive, 1, other, &[]);
    archive.park(name, b"writes").unwrap();
    base(80).write(&archive, &[]);
    archive.prune(Timestamp(85)).unwrap();
    assert_eq!(archive.read_parked(name, 0..6).unwrap(), b"writes");

    let [_, other] = halves(79..90);
    [stuck, other].into_iter().for_each(|region| _ = ship(&archive, 1, region, &[]));
    archive.prune(Timestamp(85)).unwrap();
    assert_eq!(archive.read_parked(name, 0..6).unwrap(), b"");
}

#[test]
fn a_prune_counts_back_from_the_archives_own_time_if_the_clock_is_later() {
    for (now, oldest) in [(1_000_000, 40), (95, 40), (60, 10)] {
        let (_folder, archive) = fresh();
        ship(&archive, 1, all(10..90), &[]);
        [10, 40, 70].into_iter().for_each(|at| _ = base(at).write(&archive, &[]));
        archive.prune_keeping(Duration::from_nanos(30), Timestamp(now)).unwrap();
        assert_eq!(restorable(&archive), [oldest..=90]);
    }
}
