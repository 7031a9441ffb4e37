//! Tables that were all given up give back the rows outside those of them that are missing, or stay bad at their end.

use super::bad_sectors::{ALL, Fault};
use super::given_up::{Node, cost_of_harm_to_a_table, node_with_deep_tables};
use super::taking_back::Step;
use super::*;

const BLOCK_BYTES: usize = 32 << 10;

/// The journal is trimmed, and the node is stopped.
pub fn node_after(steps: impl IntoIterator<Item = Step>) -> Node {
    let mut node = Node::new();
    for step in steps {
        node.write(step).unwrap();
        node.write(Step::Put(0..0, 0)).unwrap();
        node.trim().unwrap();
    }
    node.disk.store = None;
    node
}

pub fn tables_with(node: &Node, bytes: &[u8]) -> Vec<PathBuf> {
    node.disk.files("rows-v2", ".sst").into_iter().filter(|table| find(table, bytes).is_some()).collect()
}

#[test]
fn a_table_of_level_zero_that_is_missing_keeps_only_its_own_rows_lost() {
    let mut node = Node::new();
    node.write(Step::Put(100..160, 7)).unwrap();
    let lost = cost_of_harm_to_a_table(node, 7, |table| fs::remove_file(table).unwrap());
    assert!((60..=61).contains(&lost), "its rows stay lost");
}

#[test]
fn the_rest_of_the_rows_come_back_with_their_table_and_with_the_writes_since() {
    let mut node = node_after([Step::Put(100..160, 7)]);
    let table = tables_with(&node, &label(7)).remove(0);
    let bytes = fs::read(&table).unwrap();
    fs::remove_file(&table).unwrap();
    node.start();
    assert!((60..=61).contains(&node.count_lost()), "its rows stay lost");
    node.write(Step::Delete(90..110)).unwrap();
    node.write(Step::Put(150..170, 8)).unwrap();
    node.trim().unwrap();
    fs::write(node.disk.folder.path().join("damaged/1-rows-v2").join(table.file_name().unwrap()), bytes)
        .unwrap();
    node.start();
    assert_eq!(node.disk.lost, []);
}

#[test]
fn an_older_table_of_notes_that_stays_bad_costs_no_row() {
    let mut node = node_after([Step::Put(100..160, 7)]);
    let notes = tables_with(&node, b"reach");
    notes[..notes.len() - 1].iter().for_each(|table| flip(table, -20));
    node.start();
    assert_eq!(node.disk.files("damaged", "rows-v2").len(), 1);
    assert!(!node.has_lost_rows(), "its rows stay lost");
}

/// A crash may leave any part of the records of a drain.
#[test]
fn a_table_is_passed_over_wherever_a_crash_has_cut_the_last_records() {
    for cut_bytes in (1..400).step_by(23) {
        let mut node = node_after([Step::Put(100..160, 7)]);
        node.start();
        node.write(Step::Put(500..510, 8)).unwrap();
        node.disk.store().flush().unwrap();
        node.disk.store = None;
        let manifest = node.disk.files("rows-v2", "MANIFEST").pop().unwrap();
        let bytes = fs::read(&manifest).unwrap();
        fs::write(manifest, &bytes[..bytes.len() - cut_bytes]).unwrap();
        flip(&tables_with(&node, &label(7))[0], -20);
        node.start();
        assert!(node.count_lost() <= 61, "its rows stay lost after a cut of {cut_bytes} bytes");
    }
}

/// RocksDB takes the zeros for padding. The records that they replace added the newest rows, and later ones an applied
/// position past those.
#[test]
fn a_manifest_that_has_lost_records_from_its_midst_is_not_believed() {
    for is_a_table_missing in [false, true] {
        let mut node = node_with_deep_tables();
        node.trim().unwrap();
        let manifest = node.disk.files("rows-v2", "MANIFEST").pop().unwrap();
        let before = fs::read(&manifest).unwrap();
        node.write(Step::Put(0..ROWS, 30)).unwrap();
        node.trim().unwrap();
        let gap_end = manifest.metadata().unwrap().len() as usize;
        node.write(Step::Put(0..0, 0)).unwrap();
        node.trim().unwrap();
        node.disk.store = None;
        let after = fs::read(&manifest).unwrap().split_off(gap_end);
        fs::write(&manifest, [&before[..], &vec![0; BLOCK_BYTES - before.len()], &after].concat()).unwrap();
        if is_a_table_missing {
            fs::remove_file(&tables_with(&node, &label(7))[0]).unwrap();
        }
        node.start();
        assert_eq!(node.count_lost(), ROWS as usize);
    }
}

/// Tables of any kind vanish, or go bad at their ends, and some return. Most are narrow, so that rows come back around them.
/// `SEEDS` says how many stories are played.
#[test]
fn no_row_is_ever_wrong_whichever_tables_are_missing() {
    let mut partial_losses = 0;
    for seed in 0..std::env::var("SEEDS").map_or(4, |seeds| seeds.parse().unwrap()) {
        let (mut random, aside) = (Rng::with_seed(seed), tempfile::tempdir().unwrap());
        let mut node = if random.bool() { Node::new() } else { node_with_deep_tables() };
        let mut missing = Vec::new();
        println!("seed {seed}");
        for byte in 13..90 {
            let first = random.u32(..ROWS);
            let keys = first..ROWS.min(first + random.choice([1, 10, 10, 100]).unwrap());
            let is_running = match random.u8(..16) {
                0..4 => node.write(Step::Put(keys, byte)).is_ok() && node.trim().is_ok(),
                4..6 => node.write(Step::Delete(keys)).is_ok() && node.trim().is_ok(),
                6 => node.write(Step::Clear(keys)).is_ok() && node.trim().is_ok(),
                7 => node.write(Step::Put(keys, byte)).is_ok(),
                8 => node.write(Step::Delete(keys)).is_ok(),
                9 => node.write(Step::Clear(keys)).is_ok(),
                10 => node.disk.store().flush().is_ok(),
                11 if !node.faults.is_empty() => {
                    node.faults.swap_remove(random.usize(..node.faults.len()));
                    false
                }
                12 if !missing.is_empty() => {
                    node.disk.store = None;
                    let (from, to): (PathBuf, PathBuf) = missing.swap_remove(random.usize(..missing.len()));
                    fs::rename(from, to).unwrap();
                    false
                }
                _ => {
                    node.disk.store = None;
                    let table = random.choice(node.disk.files("rows-v2", ".sst"));
                    let kept = node.disk.folder.path().join("damaged");
                    let number = fs::read_dir(&kept).map_or(0, |kept| kept.filter(is_given_up).count()) + 1;
                    match table {
                        Some(table) if random.bool() => {
                            let end = table.metadata().unwrap().len() as i64;
                            node.faults.push(Fault::new(&table, random.choice([end - 1..end, ALL]).unwrap()));
                        }
                        Some(table) => {
                            let from = aside.path().join(byte.to_string());
                            fs::rename(&table, &from).unwrap();
                            node.start();
                            let to = kept.join(format!("{number}-rows-v2")).join(table.file_name().unwrap());
                            missing.extend(to.parent().unwrap().exists().then_some((from, to)));
                        }
                        None => {}
                    }
                    false
                }
            };
            if !is_running {
                node.start_as_a_node_does();
                partial_losses += usize::from((1..ROWS as usize / 2).contains(&node.count_lost()));
            }
        }
        node.disk.store = None;
        node.faults.clear();
        missing.into_iter().for_each(|(from, to)| fs::rename(from, to).unwrap());
        node.start();
        assert!(!node.has_lost_rows(), "seed {seed}");
    }
    assert!(partial_losses > 0, "its rows stay lost");
}

fn is_given_up(place: &std::io::Result<fs::DirEntry>) -> bool {
    place.as_ref().unwrap().path().to_string_lossy().ends_with("rows-v2")
}
