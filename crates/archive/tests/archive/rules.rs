//! One small archive for each rule.

use tessera_archive::*;
use tessera_model::{Cell, Key, RequestId, Span, Timestamp, Uuid, Value};

use crate::support::*;

/// The outcome of an id that was made in this millisecond.
pub fn outcome(at: u64, millisecond: u128) -> Write {
    let id = RequestId { home: Key::new("a"), uuid: Uuid((millisecond << 80).to_be_bytes()) };
    Write { cell: Cell::Outcome(id), ..put(at, "", "outcome") }
}

#[test]
fn a_gap_is_named_and_a_new_base_ends_it() {
    let (_folder, archive) = fresh();
    fails_with(cut(&archive, 10), &["no base"]);
    assert!(problems(&archive)[0].contains("no base"));
    base(10).write(&archive, &[]);
    let [shipped, lost] = halves(20..30);
    for region in [all(10..20), shipped, all(30..60)] {
        ship(&archive, 1, region, &[]);
    }
    base(40).write(&archive, &[]);
    assert_eq!(restorable(&archive), [10..=20, 40..=60]);
    assert_eq!(archive.windows().unwrap().gaps, [Gap { region: lost, kind: GapKind::NoSlices }]);
    fails_with(cut(&archive, 35), &[r#"lacks the writes to the keys from "m" to "\xff" between 20 and 30"#]);
    assert_eq!(problems(&archive).len(), 1);
}

#[test]
fn the_feed_gives_no_half_of_a_transaction() {
    let (_folder, archive) = fresh();
    let ([low, high], mut follower) =
        (halves(10..20), archive.feed(since(10), FeedOptions::default()).unwrap());
    ship(&archive, 1, low, &[put(15, "a", "debit")]);
    let (given, gap) = drain(&mut follower).unwrap();
    assert_eq!((given, &gap.region.span), (vec![], &high.span));
    ship(&archive, 2, high, &[put(15, "z", "credit")]);
    assert_eq!(drain(&mut follower).unwrap().0.iter().map(|it| it.writes.len()).collect::<Vec<_>>(), [2]);
}

#[test]
fn a_follower_reads_only_what_is_new() {
    let (folder, archive) = fresh();
    let old = ship(&archive, 1, all(10..20), &[put(15, "a", "1")]);
    ship(&archive, 1, all(20..30), &[put(25, "a", "2")]);
    std::fs::write(folder.path().join(old), "would fail").unwrap();
    assert_eq!(feed(&archive, 21).unwrap().len(), 1);
}

#[test]
fn an_empty_slice_does_not_hide_a_write_or_have_it_pruned() {
    let (_folder, archive) = fresh();
    base(10).write(&archive, &[]);
    let (right, empty) =
        (ship(&archive, 1, all(10..20), &[put(15, "a", "1")]), ship(&archive, 2, all(10..99), &[]));
    fails_with(cut(&archive, 50), &[&right, &empty, "between 10 and 20"]);
    fails_with(archive.prune_repeats(times(0..100)), &[&right, &empty]);
}

#[test]
fn a_slices_write_wins_over_a_row_of_the_same_version() {
    let (_folder, archive) = fresh();
    // The row was read when the add at 14 had passed that at 12.
    for cells in cells_of(&Span::data()) {
        let (mut part, (cell, row)) =
            (archive.part_writer(node(1), cells.start.clone(), Timestamp(10)), row(&put(14, "a", "120")));
        if cells.contains(&cell) {
            part.push(cell, &row).unwrap();
        }
        store(
            &archive,
            part.finish(PartEnd { cell: cells.end, to: Timestamp(15), resumed: NEVER, horizon: NEVER }),
        );
    }
    assert!(problems(&archive)[0].contains("from 10 on"));
    ship(&archive, 1, all(10..20), &[put(12, "a", "107"), put(14, "a", "127")]);
    assert_eq!(cut(&archive, 15).unwrap(), [row(&put(14, "a", "127"))]);
    fails_with(cut(&archive, 14), &["no base"]);
}

#[test]
fn a_resumption_is_a_gap_until_a_new_base_and_stops_the_feed_until_it_is_acknowledged() {
    let (_folder, archive) = fresh();
    base(10).write(&archive, &[]);
    ship(&archive, 1, all(10..100), &[put(15, "a", "lost")]);
    let mut follower = archive.feed(since(10), FeedOptions::default()).unwrap();
    assert_eq!(drain(&mut follower).unwrap().0.len(), 1);
    ship_resumed(&archive, 1, all(100..150), 90, &[put(110, "b", "1")]);

    let words = &["resumed (mark 90)"];
    fails_with(cut(&archive, 101), words);
    for _ in 0..2 {
        fails_with(follower.poll(), words);
    }
    for time in [10, 100] {
        let after = |mark| {
            let options = FeedOptions { acknowledged: Timestamp(mark), ..FeedOptions::default() };
            drain(&mut archive.feed(since(time), options)?)
        };
        fails_with(after(89), words);
        assert_eq!(after(90).unwrap().0.last().unwrap().cursor.version, version(110, 1));
    }
    Base { resumed: 90, ..base(120) }.write(&archive, &[put(110, "b", "1")]);
    assert_eq!(restorable(&archive), [10..=100, 120..=150]);
    assert_eq!(cut(&archive, 150).unwrap(), [row(&put(110, "b", "1"))]);

    ship(&archive, 2, all(140..150), &[]);
    fails_with(cut(&archive, 150), &["disagree"]);
}

#[test]
fn a_base_with_a_wrong_missing_or_extra_row_fails_and_nothing_is_pruned_behind_it() {
    let right = [put(5, "a", "1"), put(15, "b", "2")];
    let [a, b] = right.clone();
    let wrongs = [
        vec![put(5, "a", "9"), b.clone()],
        vec![put(6, "a", "1"), b.clone()],
        vec![a.clone()],
        vec![b.clone()],
        vec![a, b, put(16, "c", "in no log")],
    ];
    for wrong in wrongs {
        let (folder, archive) = fresh();
        let [first, _] = base(10).write(&archive, &right[..1]);
        ship(&archive, 1, all(10..100), &right[1..]);
        let [second, _] = base(20).write(&archive, &wrong);
        // This one does follow from the one before.
        base(30).write(&archive, &wrong);
        let before = files(folder.path());
        fails_with(archive.prune(Timestamp(50)), &[&first, &second, "does not follow"]);
        assert_eq!((problems(&archive).len(), files(folder.path())), (1, before));
    }
}

#[test]
fn across_a_gap_pruning_takes_two_nodes_that_agree() {
    let (_folder, archive) = fresh();
    base(10).write(&archive, &[]);
    ship(&archive, 1, all(10..20), &[]);
    ship(&archive, 1, all(30..90), &[]);
    for (at, writer, objects) in [(30, 1, 0), (40, 1, 0), (50, 2, 7)] {
        Base { writer, ..base(at) }.write(&archive, &[put(25, "a", "1")]);
        assert_eq!(archive.prune(Timestamp(60)).unwrap().objects, objects);
    }
    assert_eq!((restorable(&archive), problems(&archive)), (vec![50..=90], vec![]));
}

#[test]
fn only_outcomes_below_the_horizon_may_vanish_and_a_cut_tells_that_horizon() {
    for (horizon, is_sound) in [(2_000_000, false), (2_000_001, true)] {
        let (_folder, archive) = fresh();
        base(10).write(&archive, &[outcome(5, 1)]);
        ship(&archive, 1, all(10..50), &[outcome(15, 2), outcome(16, 3)]);
        Base { horizon, ..base(20) }.write(&archive, &[outcome(16, 3)]);
        assert_eq!(problems(&archive).is_empty(), is_sound);
        let horizons = [19, 20].map(|at| archive.cut(&Span::data(), Timestamp(at)).unwrap().horizon().0);
        assert_eq!(horizons, [0, horizon]);
    }
}

#[test]
fn an_undecodable_outcome_is_neither_written_nor_read() {
    let (folder, archive) = fresh();
    let bad = [Write { value: Some(Value::new("rubbish")), ..outcome(15, 1) }];
    fails_with(archive.slice_writer(node(1)).add(all(10..20), NEVER, bad.clone()), &["must hold an outcome"]);

    let careless = Archive::open(&url(folder.path()), Options { is_outcome: |_| true, ..options() }).unwrap();
    base(10).write(&careless, &[]);
    let (slice, [_, part]) = (ship(&careless, 1, all(10..20), &bad), base(20).write(&careless, &bad));
    fails_with(cut(&archive, 19), &[&slice, "an outcome cannot be decoded"]);
    fails_with(cut(&archive, 20), &[&part, "an outcome cannot be decoded"]);
}

#[test]
fn writers_refuse_what_breaks_the_format_and_cannot_finish_afterwards() {
    let (_folder, archive) = fresh();
    let [low, _] = halves(10..20);
    let slices = [
        (all(90..110), vec![]),
        (all(100..110), vec![]),
        (all(10..10), vec![]),
        (Region { span: Span::system(), ..all(10..20) }, vec![]),
        (all(10..20), vec![put(20, "a", "")]),
        (low, vec![put(15, "z", "")]),
        (all(10..20), vec![put(16, "a", ""), put(15, "b", "")]),
        (all(10..20), vec![put(15, "a", ""), put(15, "a", "")]),
    ];
    for (region, writes) in slices {
        let mut object = archive.slice_writer(node(1));
        object.add(all(1..2), NEVER, []).unwrap();
        fails_with(object.add(region, NEVER, writes), &["must"]);
        fails_with(object.finish(), &["after an error"]);
    }

    let key = |key| Cell::Value(Key::new(key));
    let parts = [
        (vec![put(5, "a", "")], key("z"), 20),
        (vec![put(5, "d", ""), put(5, "c", "")], key("z"), 20),
        (vec![put(5, "z", "")], key("z"), 20),
        (vec![put(20, "c", "")], key("z"), 20),
        (vec![], key("z"), 9),
        (vec![], key("b"), 20),
        (vec![], outcome(5, 1).cell, 20),
    ];
    for (rows, cell, to) in parts {
        let mut part = archive.part_writer(node(1), key("b"), Timestamp(10));
        rows.iter().map(row).for_each(|(cell, row)| drop(part.push(cell, &row)));
        let end = PartEnd { cell, to: Timestamp(to), resumed: NEVER, horizon: NEVER };
        assert!(matches!(part.finish(end), Err(Error::Invalid(_))));
    }
}

#[test]
fn bad_cursors_and_parts_are_refused() {
    for text in ["", "-", "4d-00", &format!("{}0", since(5)), "é"] {
        fails_with(text.parse::<Cursor>(), &["no cursor"]);
    }
    let (_folder, archive) = fresh();
    fails_with(archive.feed(since(5), FeedOptions { parts: 0, ..FeedOptions::default() }), &["part"]);
    fails_with(feed(&archive, u64::MAX), &["end of time"]);
}

#[test]
fn notes_are_read_back_in_order_and_sizes_are_those_of_the_newest_parts() {
    let (folder, archive) = fresh();
    let [new, old] =
        [10, 9].map(|number| archive.put_note(NoteKind::Settings, number, &[number as u8]).unwrap());
    assert_eq!(archive.notes(NoteKind::Settings).unwrap(), [old, new]);
    assert_eq!(*archive.note(new).unwrap(), [10]);
    fails_with(fresh().1.note(new), &["notes/settings", "missing"]);

    base(10).write(&archive, &[]);
    let names = base(20).write(&archive, &[put(15, "a", "1")]);
    let sizes = names.map(|name| (Span::data(), folder.path().join(name).metadata().unwrap().len()));
    assert_eq!(archive.sizes(Timestamp(20)).unwrap(), sizes);
}

#[test]
fn pruning_keeps_the_last_time_that_can_be_restored() {
    let (_folder, archive) = fresh();
    let [low, _] = halves(20..90);
    base(10).write(&archive, &[]);
    ship(&archive, 1, all(10..20), &[]);
    ship(&archive, 1, low.clone(), &[]);
    for cells in cells_of(&low.span) {
        let end = PartEnd { cell: cells.end, to: Timestamp(50), resumed: NEVER, horizon: NEVER };
        store(&archive, archive.part_writer(node(1), cells.start, end.to).finish(end));
    }
    archive.prune(Timestamp(80)).unwrap();
    assert_eq!(restorable(&archive), [10..=20]);
}
