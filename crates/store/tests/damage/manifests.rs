//! RocksDB takes a manifest that was cut short, or ends in zeros, for one that a crash has left. No row may be wrong for that.

use super::bad_sectors::{ALL, Fault, SECTOR};
use super::given_up::Node;
use super::taking_back::Step;
use super::*;

/// Where the records of a small manifest begin. Each has a checksum, a length and a type.
fn records(manifest: &[u8]) -> Vec<usize> {
    let next =
        |at: &usize| Some(at + 7 + usize::from(u16::from_le_bytes(*manifest.get(at + 4..)?.first_chunk()?)));
    std::iter::successors(Some(0), next).take_while(|at| *at < manifest.len()).collect()
}

/// Returns whether it had more records than are to be `left`.
fn lose_the_end(manifest: &PathBuf, left: usize, as_zeros: bool) -> bool {
    let mut bytes = fs::read(manifest).unwrap();
    let Some(&end) = records(&bytes).get(left) else { return false };
    if as_zeros {
        bytes[end..].fill(0)
    } else {
        bytes.truncate(end)
    }
    fs::write(manifest, bytes).unwrap();
    true
}

/// Plays the story once for each record at which the manifest may end, with live tables and with tables that are given up.
/// Each start compares the rows.
fn lose_each_end_after(story: fn(&mut Node)) {
    for is_given_up in [false, true] {
        for left in 1.. {
            let mut node = Node::new();
            story(&mut node);
            node.disk.store = None;
            let manifest = node.disk.files("rows-v2", "MANIFEST").pop().unwrap();
            if !lose_the_end(&manifest, left, left % 2 == 0) {
                break;
            }
            if is_given_up {
                let _outage = Fault::new(&manifest, ALL);
                node.start();
            }
            node.faults.clear();
            (0..2).for_each(|_| node.start());
        }
    }
}

/// The node is stopped.
fn repair_a_bad_sector(node: &mut Node, table: &PathBuf, sector: i64) -> Fault {
    let fault = Fault::new(table, sector * SECTOR..(sector + 1) * SECTOR);
    repair(node.disk.folder.path(), &Options::small(), &Error::Corrupt("a compaction met it".into()))
        .unwrap();
    fault
}

/// The first records name the mended table, but neither the note of its hole nor the rows that were taken back.
#[test]
fn a_manifest_that_loses_its_end_does_not_open_a_hole_whose_rows_were_taken_back() {
    lose_each_end_after(|node| {
        node.disk.store = None;
        let table = node.disk.tables().remove(0);
        drop(repair_a_bad_sector(node, &table, 4));
        node.start();
        assert!(!node.has_lost_rows());
    });
}

/// The first records name the mended table of notes, but not the deletion of all that it has left.
#[test]
fn a_manifest_that_loses_its_end_does_not_bring_back_notes_that_have_a_hole() {
    lose_each_end_after(|node| {
        node.disk.store = None;
        let table = node.disk.tables().remove(0);
        let rows = Fault::new(&table, SECTOR..8 * SECTOR);
        node.start();
        node.write(Step::Put(0..ROWS, 3)).unwrap();
        node.disk.store().flush().unwrap();
        node.disk.store = None;
        let has_them = |table: &PathBuf| fs::read(table).is_ok() && find(table, b"written/").is_some();
        let table = node.disk.files("rows-v2", ".sst").into_iter().rfind(has_them).unwrap();
        let notes = repair_a_bad_sector(node, &table, 4);
        node.start();
        node.faults.extend([rows, notes]);
    });
}

/// The first records name a table that is gone, as after a compaction, and not the one that has the newest rows.
#[test]
fn a_manifest_that_loses_its_end_and_names_a_missing_table_gives_no_old_row() {
    lose_each_end_after(|node| {
        for step in [Step::Put(100..160, 7), Step::Put(130..190, 8), Step::Put(0..0, 0)] {
            node.write(step).unwrap();
            node.trim().unwrap();
        }
        node.disk.store = None;
        let mut tables = node.disk.files("rows-v2", ".sst").into_iter();
        fs::remove_file(tables.find(|table| find(table, &label(7)).is_some()).unwrap()).unwrap();
    });
}

/// RocksDB would never get as far as the bad sector.
#[test]
fn a_manifest_is_not_read_for_ever_because_a_bad_sector_follows_its_flipped_type() {
    let mut disk = Disk::new();
    disk.store = None;
    let manifest = disk.files("rows-v2", "MANIFEST").pop().unwrap();
    let mut bytes = fs::read(&manifest).unwrap();
    let second = records(&bytes)[1];
    bytes[second + 6] ^= 4;
    bytes.resize(12 * SECTOR as usize, 0);
    fs::write(&manifest, bytes).unwrap();
    let _fault = Fault::new(&manifest, 10 * SECTOR..11 * SECTOR);

    let ((done, end), store) = (std::sync::mpsc::channel(), disk.folder.path().to_owned());
    std::thread::spawn(move || done.send(Store::open(&store, &Options::small()).err()));
    let report = end.recv_timeout(Duration::from_secs(60)).expect("the manifest is read for ever");
    disk.repair(&report.unwrap(), &[]);
}

/// RocksDB begins a new manifest, and finds its old log before it has named the families there.
#[test]
fn a_store_that_loses_the_name_of_its_manifest_before_it_has_tables_is_repaired() {
    let mut disk = Disk { folder: tempfile::tempdir().unwrap(), store: None, lost: vec![] };
    disk.reopen(&[]);
    disk.store = None;
    fs::remove_file(&disk.files("rows-v2", "CURRENT")[0]).unwrap();
    disk.reopen(&[]);
}

/// The offer has the manifest read before RocksDB can add the families that it lacks.
#[test]
fn a_first_manifest_that_loses_its_end_beside_an_offered_table_does_not_end_the_node() {
    for left in 1.. {
        let mut disk = Disk::new();
        disk.store = None;
        if !lose_the_end(&disk.files("rows-v2", "MANIFEST").pop().unwrap(), left, false) {
            break;
        }
        fs::hard_link(&disk.tables()[0], disk.folder.path().join("offered/000000.sst")).unwrap();
        disk.reopen(&[]);
    }
}
