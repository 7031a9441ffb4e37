//! Tables that were all given up are taken back once they can be read, but only if they fit the journal.

use std::collections::BTreeMap;

use tessera_format::trust::incarnation::Author;

use super::bad_sectors::{ALL, Fault, SECTOR};
use super::taking_back::{Step, span};
use super::*;

/// A journal names only so many authors.
pub const INCARNATIONS_MAX: usize = 4;

/// A store beside a journal that is trimmed, and what the journal's batches make of a store that never fails.
pub struct Node {
    pub disk: Disk,
    journal: Vec<StoreBatch>,
    authors: Vec<Author>,
    incarnations: u32,
    pub faults: Vec<Fault>,
    rows: BTreeMap<Cell, u8>,
}

impl Node {
    fn empty() -> Self {
        let disk = Disk { folder: tempfile::tempdir().unwrap(), store: None, lost: vec![] };
        let mut node = Self {
            disk,
            journal: vec![],
            authors: vec![],
            incarnations: 0,
            faults: vec![],
            rows: BTreeMap::new(),
        };
        node.start();
        node
    }

    /// The tables have every row, and the journal has nothing that is older than the applied position.
    pub fn new() -> Self {
        let mut node = Self::empty();
        for byte in [1, 2] {
            node.write(Step::Put(0..ROWS, byte)).unwrap();
            node.disk.store().flush().unwrap();
        }
        node.write(Step::Put(0..0, 0)).unwrap();
        node.trim().unwrap();
        node
    }

    fn next(&self) -> Position {
        self.journal.last().map_or(Position(0), |batch| batch.position).next()
    }

    pub fn write(&mut self, step: Step) -> Result<(), Error> {
        step.apply_to(&mut self.rows);
        self.journal.push(step.batch(self.next()));
        self.disk.store().write(&self.journal[self.journal.len() - 1..])
    }

    pub fn trim(&mut self) -> Result<(), Error> {
        self.disk.store().flush()?;
        self.journal.drain(..self.journal.len() - 1);
        Ok(())
    }

    fn try_to_start(&mut self, flushes: bool) -> Result<(), Error> {
        let store = Store::open(self.disk.folder.path(), &Options::small())?;
        let (applied_position, reach) = (store.applied_position(), store.reach()?);
        let authors = &self.authors;
        let author_of = |position| authors.iter().rfind(|author| author.first <= position).copied();
        if let Some(first) = self.journal.first().filter(|first| first.position > applied_position.next()) {
            store.lose_all_before(first.position)?;
        }
        for batch in self.journal.iter().filter(|batch| batch.position > applied_position) {
            author_of(batch.position)
                .filter(|_| batch.position > reach)
                .inspect(|&author| store.sign(author));
            store.write(std::slice::from_ref(batch))?;
        }
        if flushes {
            store.flush()?;
        }
        let named = &authors[authors.len().saturating_sub(INCARNATIONS_MAX)..];
        let author_of = |position| named.iter().rfind(|author| author.first <= position).copied();
        self.disk.lost = store.finish_replay_reporting(author_of, drop)?;
        self.incarnations += 1;
        let author = Author {
            member: (ClusterId(1), 1),
            incarnation: IncarnationId(self.incarnations),
            first: self.next(),
        };
        self.authors.push(author);
        store.sign(author);
        self.disk.store = Some(store);
        self.write(Step::Put(0..0, 0))?;
        for (cell, (_, row)) in cells(0..ROWS).zip(self.disk.load()?) {
            let is_lost = self.disk.lost.iter().any(|span| span.contains(cell.key()));
            assert!(
                is_lost || row.map(|row| row.value[0]) == self.rows.get(&cell).copied(),
                "{cell:?} is wrong"
            );
        }
        Ok(())
    }

    /// Crashes and starts again, and compares every row that is not reported lost.
    pub fn start(&mut self) {
        self.start_flushing(false);
    }

    fn start_flushing(&mut self, flushes: bool) {
        loop {
            self.disk.store = None;
            let Err(report) = self.try_to_start(flushes) else { return };
            self.disk.store = None;
            let repaired = repair(self.disk.folder.path(), &Options::small(), &report);
            // So much is hidden that the repair takes it for an outage, and waits for that to end.
            if matches!(repaired, Err(Error::Io(_))) && self.faults.pop().is_some() {
                continue;
            }
            assert!(matches!(repaired, Ok(_) | Err(Error::Unfounded(_))), "{repaired:?}");
        }
    }

    /// A node flushes in every other start, and begins no incarnation until that succeeds. So its journal never forgets who
    /// wrote the live tables.
    pub fn start_as_a_node_does(&mut self) {
        self.start_flushing(self.incarnations.is_multiple_of(2));
    }

    /// Hides the whole of the last file with that in its name and these bytes in it.
    pub fn hide(&mut self, name: &str, bytes: &[u8]) -> Fault {
        self.disk.store = None;
        let has_them = |file: &PathBuf| fs::read(file).is_ok() && find(file, bytes).is_some();
        let file = self.disk.files("rows-v2", name).into_iter().rfind(has_them).unwrap();
        drop_spare_end(&file);
        Fault::new(&file, ALL)
    }

    pub fn has_lost_rows(&self) -> bool {
        self.count_lost() > 0
    }

    pub fn count_lost(&self) -> usize {
        cells(0..ROWS).filter(|cell| self.disk.lost.iter().any(|span| span.contains(cell.key()))).count() / 2
    }
}

#[test]
fn a_table_whose_end_was_hidden_gives_its_rows_back_and_so_does_a_manifest() {
    for (name, bytes) in [(".sst", &label(2)[..]), (".sst", b"reach"), ("MANIFEST", b"short")] {
        let mut node = Node::new();
        node.write(Step::Put(10..20, 3)).unwrap();
        let outage = node.hide(name, bytes);
        for first in 0..2 * INCARNATIONS_MAX as u32 {
            node.start();
            assert!(node.has_lost_rows());
            node.write(Step::Delete(15 + first..16 + first)).unwrap();
            node.trim().unwrap();
        }
        node.write(Step::Put(17..18, 4)).unwrap();
        drop(outage);
        for _ in 0..2 {
            node.start();
            assert!(node.disk.lost.is_empty(), "its rows stay lost");
        }
    }
}

#[test]
fn tables_with_a_batch_that_the_journal_has_lost_are_not_taken_back() {
    let mut node = Node::new();
    let rows = node.rows.clone();
    node.write(Step::Put(10..20, 3)).unwrap();
    node.disk.store().flush().unwrap();
    let outage = node.hide("MANIFEST", b"short");
    repair(
        node.disk.folder.path(),
        &Options::small(),
        &Store::open(node.disk.folder.path(), &Options::small()).err().unwrap(),
    )
    .unwrap();
    drop(outage);
    (_, node.rows) = (node.journal.pop(), rows);
    // At the second start the journal has another batch in that place.
    for _ in 0..2 {
        node.start();
        assert!(node.has_lost_rows());
    }
}

#[test]
fn tables_that_end_before_the_journal_begins_are_not_taken_back() {
    let mut node = Node::new();
    let outage = node.hide("MANIFEST", b"short");
    node.start();
    node.write(Step::Put(10..20, 3)).unwrap();
    node.write(Step::Put(0..0, 0)).unwrap();
    node.trim().unwrap();
    node.disk.store = None;
    fs::remove_dir_all(node.disk.folder.path().join("rows-v2")).unwrap();
    drop(outage);
    node.start();
    assert!(node.has_lost_rows());
}

/// Only the list of losses knows of the hole, since the store was not opened between the two repairs.
#[test]
fn a_hole_in_tables_that_were_given_up_stays_lost_until_it_can_be_read() {
    let mut node = Node::new();
    node.disk.store = None;
    let folder = node.disk.folder.path().to_owned();
    let hole = Fault::new(&node.disk.tables()[0], SECTOR..8 * SECTOR);
    repair(&folder, &Options::small(), &Error::Corrupt("a compaction met it".into())).unwrap();
    let outage = node.hide("MANIFEST", b"short");
    node.start();
    drop(outage);
    node.start();
    assert!(node.has_lost_rows() && !node.disk.lost.iter().any(|span| span.contains(&ROWS.to_be_bytes())));
    drop(hole);
    node.start();
    assert_eq!(node.disk.lost, []);
}

#[test]
fn rows_come_back_through_the_notes_of_tables_that_were_given_up_in_turn() {
    let mut node = Node::new();
    node.disk.store = None;
    let mut faults = vec![Fault::new(&node.disk.tables()[0], SECTOR..8 * SECTOR)];
    for byte in [3, 4, 5] {
        (0..INCARNATIONS_MAX).for_each(|_| node.start());
        node.write(Step::Put(0..200 / u32::from(byte), byte)).unwrap();
        node.write(Step::Put(0..0, 0)).unwrap();
        node.trim().unwrap();
        faults.push(node.hide("MANIFEST", b"short"));
    }
    node.start();
    faults.clear();
    node.start();
    assert_eq!(node.disk.lost, []);
}

#[test]
fn a_block_that_stays_bad_in_tables_that_were_given_up_keeps_only_its_own_rows_lost() {
    let mut node = Node::new();
    node.disk.store = None;
    flip(&node.disk.tables()[0], 50_000);
    let outage = node.hide("MANIFEST", b"short");
    node.start();
    drop(outage);
    node.start();
    assert!((1..25).contains(&node.count_lost()), "its rows stay lost");
}

/// The harm to the table with those rows must cost all the tables. Returns how many rows stay lost.
pub fn cost_of_harm_to_a_table(mut node: Node, byte: u8, harm: fn(&PathBuf)) -> usize {
    node.write(Step::Put(0..0, 0)).unwrap();
    node.trim().unwrap();
    node.disk.store = None;
    let table =
        node.disk.files("rows-v2", ".sst").into_iter().find(|table| find(table, &label(byte)).is_some());
    harm(&table.unwrap());
    node.start();
    assert_eq!(node.disk.files("damaged", "rows-v2").len(), 1);
    node.count_lost()
}

/// Each copy sinks to the last level, in tables of its own.
pub fn node_with_deep_tables() -> Node {
    let mut node = Node::empty();
    for (byte, first) in (3..).zip((0..ROWS).step_by(60)) {
        let (copy, keys) = (CopyId(byte.into()), first..first + 60);
        node.disk.store().bulk(BulkWork::StageTail(copy, vec![put(keys.clone(), byte)])).unwrap();
        node.disk.store().bulk(BulkWork::Seal(copy)).unwrap();
        Step::Put(keys.clone(), byte).apply_to(&mut node.rows);
        node.journal
            .push(StoreBatch { position: node.next(), edits: vec![StoreEdit::Install(copy, span(keys))] });
        node.disk.store().write(&node.journal[node.journal.len() - 1..]).unwrap();
    }
    node
}

#[test]
fn a_deep_table_that_cannot_be_opened_keeps_only_its_own_rows_lost() {
    let lost = cost_of_harm_to_a_table(node_with_deep_tables(), 7, |table| flip(table, -20));
    assert!((60..=61).contains(&lost), "its rows stay lost");
}

#[test]
fn a_deep_table_that_is_missing_keeps_only_its_own_rows_lost() {
    let lost = cost_of_harm_to_a_table(node_with_deep_tables(), 7, |table| fs::remove_file(table).unwrap());
    assert!((60..=61).contains(&lost), "its rows stay lost");
}

/// RocksDB opens all of level 0 for any read.
#[test]
fn a_table_of_level_zero_that_cannot_be_opened_keeps_only_its_own_rows_lost() {
    let mut node = Node::new();
    node.write(Step::Put(100..160, 7)).unwrap();
    assert!(cost_of_harm_to_a_table(node, 7, |table| flip(table, -20)) <= 61, "its rows stay lost");
}

/// The damage stays, so whatever is taken back was read around it.
#[test]
fn no_flipped_bit_in_the_end_of_a_table_makes_a_row_wrong() {
    for place in (1..1_500).step_by(97) {
        let mut node = Node::new();
        node.write(Step::Clear(50..60)).unwrap();
        node.trim().unwrap();
        node.disk.store = None;
        let tables = node.disk.files("rows-v2", ".sst");
        flip(&tables[place as usize % tables.len()], -place);
        (0..2).for_each(|_| node.start());
    }
}

/// With ten folders or more, the order of their names is not that of their ages.
#[test]
fn rows_come_back_through_a_dozen_folders_and_more_incarnations_than_any_of_them_saw() {
    let mut node = Node::new();
    let mut faults = vec![node.hide("MANIFEST", b"short")];
    for byte in 3..15 {
        (0..INCARNATIONS_MAX).for_each(|_| node.start());
        node.write(Step::Put(0..200 / u32::from(byte), byte)).unwrap();
        node.write(Step::Delete(u32::from(byte)..u32::from(byte) + 1)).unwrap();
        node.write(Step::Put(0..0, 0)).unwrap();
        node.trim().unwrap();
        faults.push(node.hide("MANIFEST", b"short"));
    }
    node.start();
    faults.clear();
    node.start();
    assert!(!node.has_lost_rows(), "its rows stay lost");
}

/// The note in the second tables names the author of a batch that the journal has lost since, and so would vouch for it.
#[test]
fn a_note_of_authors_from_a_history_that_the_journal_has_lost_vouches_for_nothing() {
    let mut node = Node::new();
    let (batches, authors, rows) = (node.journal.len(), node.authors.clone(), node.rows.clone());
    node.start();
    node.write(Step::Put(10..20, 3)).unwrap();
    node.disk.store().flush().unwrap();
    let first = node.hide("MANIFEST", b"short");
    node.start();
    let second = node.hide("MANIFEST", b"short");
    node.journal.truncate(batches);
    (node.authors, node.rows) = (authors, rows);
    node.start();
    // The node starts many times without these folders, and keeps no note of those incarnations.
    let folder = node.disk.folder.path().to_owned();
    node.disk.store = None;
    fs::remove_dir_all(folder.join("rows-v2")).unwrap();
    fs::rename(folder.join("damaged"), folder.join("aside")).unwrap();
    (0..=INCARNATIONS_MAX).for_each(|_| node.start());
    node.disk.store = None;
    fs::remove_dir_all(folder.join("rows-v2")).unwrap();
    fs::rename(folder.join("aside"), folder.join("damaged")).unwrap();
    drop((first, second));
    node.start();
    assert!(node.has_lost_rows());
}

/// Faults in any file overlap, and come and go among writes, clears, trims and crashes. `SEEDS` says how many stories are played,
/// and `FAULTS` how many faults each may have. With that, the starts also flush as a node's do.
#[test]
fn no_row_is_ever_wrong_whichever_files_are_hidden() {
    for seed in 0..std::env::var("SEEDS").map_or(4, |seeds| seeds.parse().unwrap()) {
        let (mut node, mut random) = (Node::new(), Rng::with_seed(seed));
        println!("seed {seed}");
        let mut faults_left = std::env::var("FAULTS").map_or(3, |faults| faults.parse().unwrap());
        for byte in 3..50 {
            let first = random.u32(..ROWS);
            let keys = first..ROWS.min(first + random.choice([1, 10, 300]).unwrap());
            let is_running = match random.u8(..12) {
                0..3 => node.write(Step::Put(keys, byte)).is_ok(),
                3..5 => node.write(Step::Delete(keys)).is_ok(),
                5 => node.write(Step::Clear(keys)).is_ok(),
                6 => node.disk.store().flush().is_ok(),
                7 => node.trim().is_ok(),
                8 if !node.faults.is_empty() => {
                    node.faults.swap_remove(random.usize(..node.faults.len()));
                    false
                }
                9.. if faults_left > 0 => {
                    node.disk.store = None;
                    let mut files = node.disk.files("rows-v2", random.choice([".sst", "MANIFEST"]).unwrap());
                    files.retain(|file| fs::read(file).is_ok());
                    let file = random.choice(files).unwrap();
                    let end = file.metadata().unwrap().len() as i64;
                    let start = random.choice([0, end - 1]).unwrap();
                    node.faults.push(Fault::new(&file, if start < SECTOR { 0..1 } else { start..end }));
                    faults_left -= 1;
                    false
                }
                _ => false,
            };
            if !is_running {
                if std::env::var("FAULTS").is_ok() { node.start_as_a_node_does() } else { node.start() }
            }
        }
        node.faults.clear();
        node.start();
        assert!(!node.has_lost_rows(), "seed {seed}");
    }
}

/// Single sectors of live and kept tables fail too, so rows come back in pieces and by many ways. `SEEDS` says how many
/// stories are played.
#[test]
fn no_row_is_ever_wrong_however_many_sectors_and_manifests_are_hidden() {
    for seed in 0..std::env::var("SEEDS").map_or(2, |seeds| seeds.parse().unwrap()) {
        let (mut node, mut random) = (Node::new(), Rng::with_seed(seed));
        println!("seed {seed}");
        for byte in 3..60 {
            let first = random.u32(..ROWS);
            let keys = first..ROWS.min(first + random.choice([1, 10, 300]).unwrap());
            let is_running = match random.u8(..14) {
                0..3 => node.write(Step::Put(keys, byte)).is_ok(),
                3..5 => node.write(Step::Delete(keys)).is_ok(),
                5 => node.write(Step::Clear(keys)).is_ok(),
                6..8 => node.trim().is_ok(),
                8..10 if !node.faults.is_empty() => {
                    node.faults.swap_remove(random.usize(..node.faults.len()));
                    false
                }
                10 => {
                    let outage = node.hide("MANIFEST", b"short");
                    node.faults.push(outage);
                    false
                }
                _ => {
                    node.disk.store = None;
                    let mut folders = tessera_store::damaged_files(node.disk.folder.path());
                    folders.retain(|folder| folder.is_dir() && random.bool());
                    let folder = random.choice(folders).unwrap_or("rows-v2".into());
                    let tables = node.disk.files(folder.to_str().unwrap(), ".sst");
                    if let Some(table) = random.choice(tables) {
                        let start = random.i64(0..table.metadata().unwrap().len() as i64);
                        node.faults.push(Fault::new(&table, start..start + 1));
                    }
                    false
                }
            };
            if !is_running {
                node.start_as_a_node_does();
            }
        }
        node.faults.clear();
        node.start();
        assert!(!node.has_lost_rows(), "seed {seed}");
    }
}

/// The way back leads through five folders.
#[test]
fn rows_come_back_though_all_tables_were_given_up_four_times_since() {
    let mut node = Node::new();
    node.disk.store = None;
    let mut faults = vec![Fault::new(&node.disk.tables()[0], SECTOR..8 * SECTOR)];
    for byte in [3, 4, 5, 6] {
        node.start();
        node.write(Step::Put(0..200 / u32::from(byte), byte)).unwrap();
        node.write(Step::Put(0..0, 0)).unwrap();
        node.trim().unwrap();
        faults.push(node.hide("MANIFEST", b"short"));
    }
    node.start();
    faults.clear();
    node.start();
    assert!(!node.has_lost_rows(), "its rows stay lost");
}

/// The second tables held no batch, and only their note of authors still has the incarnation that wrote the first.
#[test]
fn rows_come_back_after_many_starts_though_their_empty_successors_were_given_up_too() {
    let mut node = Node::new();
    let first = node.hide("MANIFEST", b"short");
    (0..=INCARNATIONS_MAX).for_each(|_| node.start());
    let second = node.hide("MANIFEST", b"short");
    node.start();
    drop((first, second));
    node.start();
    assert!(!node.has_lost_rows(), "its rows stay lost");
}

#[test]
fn rows_come_back_though_the_list_of_their_tables_was_hidden_for_many_starts() {
    let mut node = Node::new();
    let outage = node.hide("MANIFEST", b"short");
    node.start();
    let list = Fault::new(&node.disk.files("damaged/1-rows-v2", "spans")[0], ALL);
    (0..=INCARNATIONS_MAX).for_each(|_| node.start());
    drop((outage, list));
    node.start();
    assert!(!node.has_lost_rows(), "its rows stay lost");
}
