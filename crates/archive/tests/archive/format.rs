//! `format-1.txt` is a whole archive: on each line a name, and its bytes. Every later build must read it, so it never changes.

use std::fs;
use std::path::Path;

use tessera_archive::*;
use tessera_model::{Epoch, NodeId, Span, Timestamp, Version};

use crate::rules::outcome;
use crate::support::*;

const SAMPLE: &str = include_str!("format-1.txt");
/// What cluster version 9 adds to it.
const CLOSED: &str = include_str!("closed-v9.txt");
const OWED: &str = include_str!("owed-v9.txt");

fn long() -> Write {
    put(15, "c", &"long ".repeat(40))
}

#[test]
fn this_build_writes_the_sample() {
    let (folder, archive) = fresh();
    let rows = [put(5, "a", "1"), put(6, "b", ""), outcome(5, 1)];
    Base { at: 10, writer: 4, resumed: 7, horizon: 2 }.write(&archive, &rows);
    let ([low, high], mut object) = (halves(10..20), archive.slice_writer(node(1)));
    let writes = [Write { value: None, ..put(15, "a", "") }, long(), outcome(15, 2)];
    object.add(low, Timestamp(7), writes).unwrap();
    object.add(high, Timestamp(7), []).unwrap();
    store(&archive, object.finish());
    archive.plan(&[Span::data()], Timestamp(20)).unwrap();

    let written = pack(folder.path());
    assert!(written == SAMPLE, "it wrote\n{written}");
}

#[test]
fn the_note_of_what_a_node_owes_is_written_as_it_was() {
    let (folder, archive) = fresh();
    let members = [1, 2].map(|node| (NodeId(node), format!("n{node}"))).into();
    let debtor = Debtor { node: NodeId(2), noted_at: Timestamp(30), epoch: Epoch(5), members };
    archive.note_owed(Timestamp(20), &debtor).unwrap();
    let written = pack(folder.path());
    assert!(written == OWED, "it wrote\n{written}");
}

#[test]
fn doubted_slices_are_ordinary_ones_in_another_folder() {
    let (_folder, archive) = fresh();
    let usual = ship(&archive, 1, all(10..20), &[long()]);
    let doubted = crate::doubted::set_aside(&archive, 1, all(10..20), &[long()]);
    assert_eq!(doubted, usual.replace("slices/00000000000000000000/", "slices/doubted/"));
}

fn pack(folder: &Path) -> String {
    let lines = files(folder).into_iter().map(|path| {
        let name = path.strip_prefix(folder).unwrap().display();
        format!("{name} {}\n", hex::encode(fs::read(&path).unwrap()))
    });
    lines.collect()
}

fn unpack(sample: &str, folder: &Path) {
    for (name, bytes) in sample.lines().map(|line| line.split_once(' ').unwrap()) {
        let path = folder.join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, hex::decode(bytes).unwrap()).unwrap();
    }
}

#[test]
fn the_note_that_closes_an_archive_is_read_and_written_as_it_was() {
    let folder = folder();
    unpack(SAMPLE, folder.path());
    let archive = Archive::open(&url(folder.path()), options()).unwrap();
    assert!(!archive.end(archive.tick()).unwrap().is_closed);
    unpack(CLOSED, folder.path());
    assert!(archive.end(archive.tick()).unwrap().is_closed);
    // It would store a second object if it wrote another, and fail if it read this one otherwise.
    let before = files(folder.path());
    archive.put_note(NoteKind::Closed, 20, &[]).unwrap();
    assert_eq!(files(folder.path()), before);
}

#[test]
fn this_build_reads_the_sample() {
    let folder = folder();
    unpack(SAMPLE, folder.path());
    let archive = Archive::open(&url(folder.path()), options()).unwrap();
    let outcomes = [1, 2].map(|id| Write { version: Version::default(), ..outcome(0, id) });
    let expected: Vec<_> = [put(6, "b", ""), long()].iter().chain(&outcomes).map(row).collect();
    assert_eq!(cut(&archive, 20).unwrap(), expected);
    let planned = archive.planned_cut(archive.notes(NoteKind::Plan).unwrap()[0]).unwrap();
    assert_eq!((planned.horizon(), planned.map(Result::unwrap).collect()), (Timestamp(2), expected));
    assert_eq!(problems(&archive), [""; 0]);

    // Consumers store cursors, and count on an id staying in its part.
    let part = |part| FeedOptions { part, parts: 7, ..FeedOptions::default() };
    let parts = (0..7).map(|number| drain(&mut archive.feed(since(10), part(number)).unwrap()).unwrap().0);
    let given: Vec<_> =
        parts.enumerate().filter_map(|(part, all)| Some((part, all.first()?.cursor.to_string()))).collect();
    assert_eq!(given, [(4, "000000000000004d-000000000000000f00000000000000000000000100000000".into())]);
}

#[test]
fn a_later_format_is_refused() {
    let (folder, label) = (folder(), b"TESSARCH\0\0\0\x03anything");
    let checksum = xxhash_rust::xxh3::xxh3_64(label).to_be_bytes();
    fs::write(folder.path().join("ARCHIVE"), [&label[..], &checksum].concat()).unwrap();
    fails_with(Archive::open(&url(folder.path()), options()), &["format 3", "newer build"]);
}

/// The number that every release reads before anything else of an object.
fn format_of(folder: &Path, name: &str) -> u8 {
    fs::read(folder.join(name)).unwrap()[11]
}

fn with_a_lifetime(at: u64) -> Write {
    Write { expiry: tessera_model::Expiry::from_unix_ms(2_000_000_000_000), ..put(at, "receipt", "paid") }
}

#[test]
fn only_objects_with_a_lifetime_take_the_second_format_and_only_once_the_cluster_has_it() {
    for (allowed, number) in [(Format::First, 1), (Format::Second, 2)] {
        let (folder, archive) = fresh();
        let archive = archive.writing(allowed);
        let [plain, _] = base(10).write(&archive, &[put(5, "a", "1")]);
        let slice = ship(&archive, 1, all(10..20), &[with_a_lifetime(15)]);
        let [part, _] = base(20).write(&archive, &[put(5, "a", "1"), with_a_lifetime(15)]);
        assert_eq!([plain, slice, part].map(|name| format_of(folder.path(), &name)), [1, number, number]);
        assert_eq!(problems(&archive), [""; 0]);
    }
}

#[test]
fn a_joined_object_has_the_newest_format_of_its_sources() {
    let ((folder, archive), mut joiner) = (fresh(), Joiner::default());
    for (times, write) in
        [(10..20, with_a_lifetime(15)), (20..30, put(25, "a", "1")), (100..110, put(105, "a", "2"))]
    {
        let mut object = archive.writing(Format::Second).slice_writer(node(1));
        object.add(all(times), NEVER, [write]).unwrap();
        let mut object = object.finish().unwrap();
        archive.put(&mut object).unwrap();
        joiner.add(&archive, object.receipt()).unwrap();
    }
    let largest = files(folder.path()).into_iter().map(|path| fs::read(path).unwrap()).max_by_key(Vec::len);
    assert_eq!(largest.unwrap()[11], 2);
}

#[test]
fn an_intact_object_with_an_unknown_form_is_not_called_damaged() {
    let (folder, archive) = fresh();
    let later = Archive::open(&url(folder.path()), Options { is_outcome: |_| true, ..options() }).unwrap();
    base(10).write(&later, &[]);
    let outcome = Write { value: Some(tessera_model::Value::new("a later form")), ..outcome(15, 1) };
    let slice = ship(&later, 1, all(10..20), &[outcome]);
    fails_with(cut(&archive, 20), &[&slice, "keep it, and use a newer build"]);
    let note = later.put_note(NoteKind::Settings, 1, b"a later form").unwrap();
    fails_with(archive.decoded_note(note, |_| None::<()>), &["keep it, and use a newer build"]);
    assert!(problems(&archive).iter().all(|problem| !problem.contains("damaged")));
}
