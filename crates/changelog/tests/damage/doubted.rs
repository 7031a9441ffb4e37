//! What was logged before a span is voided is never shipped, and stays until it has been set aside.

use tessera_model::CopyId;

use super::*;

fn order() -> Order {
    let (archived, left_to_others) = Default::default();
    Order {
        archive: Epoch(1),
        tick: Duration::from_nanos(4),
        archived,
        left_to_others,
        bytes: 200,
        stage: Default::default(),
    }
}

/// Returns the times of the writes.
fn set_aside(log: &Changelog<MemoryFiles>) -> Vec<u64> {
    let mut times = vec![];
    while log.doubted_from().is_some() {
        let shipment = log.doubted_slices(&order(), Duration::from_nanos(16), |_, _| Err(())).unwrap();
        times
            .extend(shipment.slices.iter().flat_map(|it| it.writes.iter()).map(|(version, ..)| version.at.0));
        log.note_set_aside(Epoch(1), &shipment);
    }
    times
}

#[test]
fn voided_writes_outlast_trims_and_restarts_until_they_are_set_aside() {
    let [void, clear, install]: [fn(Span) -> StoreEdit; 3] =
        [StoreEdit::Void, StoreEdit::Clear, |span| StoreEdit::Install(CopyId(1), span)];
    for ending in [[clear, void], [void, clear], [void, install]] {
        let files = MemoryFiles::default();
        let log = Changelog::open(files.clone(), BUDGET).unwrap();
        append_and_write(&log, 1..40);
        for (edit, position) in ending.into_iter().zip(40..) {
            let batch = StoreBatch { position: Position(position), edits: vec![edit(Span::data())] };
            _ = log.append(&batch, || Some(JournalHash(position)));
        }
        log.write();
        append_and_write(&log, 50..90);
        assert_eq!(ship(&log), [(51, 90)]);
        assert_eq!(log.unshipped_from(), Some(Timestamp(2)));

        let log = Changelog::open(files, BUDGET).unwrap();
        let bytes = log.bytes();
        assert_eq!(set_aside(&log), Vec::from_iter(2..40));
        ship(&log);
        assert!(log.bytes() < bytes / 4 && log.losses() == 0);
    }
}

#[test]
fn voided_writes_that_the_budget_drops_count_as_lost() {
    let log = Changelog::open(MemoryFiles::default(), BUDGET).unwrap();
    append_and_write(&log, 1..40);
    let batch = StoreBatch { position: Position(40), edits: vec![StoreEdit::Void(Span::data())] };
    _ = log.append(&batch, || Some(JournalHash(40)));
    log.write();
    log.set_room(0);
    log.write();
    assert_eq!(log.losses(), 1);
}

/// The range has left and come back, and its true log overlaps the forged one's times.
#[test]
fn a_voided_write_is_in_no_slice_of_a_later_log() {
    let log = Changelog::open(MemoryFiles::default(), BUDGET).unwrap();
    append_and_write(&log, 1..10);
    let [resolved, unwritten, resumed] = [20, 2, 0].map(Timestamp);
    let mark =
        StoreEdit::Resolved(Epoch(1), Mark { span: Span::data(), resolved, unwritten, resumed }.into());
    for (edit, position) in
        [StoreEdit::Clear(Span::data()), StoreEdit::Void(Span::data())].into_iter().zip(10..)
    {
        _ = log.append(&StoreBatch { position: Position(position), edits: vec![edit] }, || None);
        log.write();
    }
    let (version, cell, value) = write(11);
    let edits = vec![StoreEdit::Write(Writes::of(version, [(cell, value)])), mark];
    _ = log.append(&StoreBatch { position: Position(12), edits }, || None);
    log.write();
    let order = Order { bytes: 1 << 20, ..order() };
    let shipment = log.slices(&order, Duration::from_nanos(100), |_, _| Err(())).unwrap();
    assert_eq!(shipment.slices[0].writes.to_vec(), [write(11)]);
}
