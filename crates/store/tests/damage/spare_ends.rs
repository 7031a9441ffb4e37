//! A table whose end stays bad is mended from the spare of that end.

use super::bad_sectors::Fault;
use super::passing_over::{node_after, tables_with};
use super::taking_back::Step;
use super::*;

fn spare(table: &std::path::Path) -> PathBuf {
    table.with_file_name("../table-ends").join(table.with_extension("end").file_name().unwrap())
}

#[test]
fn the_sound_blocks_of_a_table_whose_end_stays_bad_give_their_rows_back() {
    for place in [-20, -80, -500] {
        let mut node = node_after([Step::Put(0..0, 0)]);
        flip_only(&tables_with(&node, &label(2))[0], place);
        node.start();
        assert_eq!(node.count_lost(), 0, "its rows stay lost");
    }
}

/// No other table says how far the rows go.
#[test]
fn the_newest_table_of_notes_that_stays_bad_costs_no_row() {
    let mut node = node_after([]);
    flip_only(&tables_with(&node, b"reach").pop().unwrap(), -20);
    node.start();
    assert!(!node.has_lost_rows(), "its rows stay lost");
}

/// That takes the tombstone of the clear too. Each start compares all the rows that are not lost with a model.
#[test]
fn the_last_sector_of_any_table_costs_only_the_rows_in_it() {
    for number in 0.. {
        let mut node = node_after([Step::Put(100..160, 7), Step::Clear(90..110)]);
        let Some(table) = node.disk.files("rows-v2", ".sst").into_iter().nth(number) else {
            return assert!(number > 1);
        };
        let end = table.metadata().unwrap().len() as i64;
        node.faults.push(Fault::new(&table, end - 1..end));
        node.start();
        assert!(node.count_lost() < 25, "{table:?} has cost {} rows", node.count_lost());
    }
}

#[test]
fn a_spare_that_is_damaged_or_another_tables_gives_no_wrong_row() {
    for is_foreign in [false, true] {
        let mut node = node_after([Step::Put(100..160, 7), Step::Put(100..160, 8)]);
        let [older, table] = [7, 8].map(|byte| tables_with(&node, &label(byte)).remove(0));
        if is_foreign {
            fs::copy(spare(&older), spare(&table)).unwrap();
        } else {
            flip_only(&spare(&table), -500);
        }
        flip_only(&table, -20);
        node.start();
        assert!((60..=61).contains(&node.count_lost()), "{}", node.count_lost());
    }
}

#[test]
fn spares_hold_no_values_and_go_with_their_tables() {
    let mut node = node_after([Step::Put(100..101, 7)]);
    let spares = node.disk.files("table-ends", ".end");
    assert!(spares.len() > 1 && spares.iter().all(|spare| find(spare, &label(7)).is_none()));
    let stale = spares[0].with_file_name("999999.end");
    fs::copy(&spares[0], &stale).unwrap();
    node.start();
    assert!(!stale.exists());
}

/// Release 0.8.0 leaves the spares as they are, and numbers its tables anew once it has given them up.
#[test]
fn a_start_replaces_the_spare_of_an_earlier_table_with_the_same_number() {
    let mut node = node_after([Step::Put(100..160, 7), Step::Put(100..160, 8)]);
    let [older, table] = [7, 8].map(|byte| tables_with(&node, &label(byte)).remove(0));
    let own = fs::read(spare(&table)).unwrap();
    fs::copy(spare(&older), spare(&table)).unwrap();
    node.start();
    assert!(fs::read(spare(&table)).unwrap() == own, "the stale spare stays");
}

/// Such a spare is a whole table, so it passes every checksum by itself.
#[test]
fn the_spare_of_another_table_of_notes_is_not_believed() {
    let history = |byte| {
        let node = node_after([Step::Put(100..160, byte)]);
        (tables_with(&node, b"reach").pop().unwrap(), node)
    };
    let (table, mut node) = history(7);
    let mut spares = (8..100).map(|byte| fs::read(spare(&history(byte).0)).unwrap());
    let as_long = spares.find(|spare| spare.len() as u64 == table.metadata().unwrap().len());
    fs::write(spare(&table), as_long.unwrap()).unwrap();
    flip_only(&table, -20);
    for _start in 0..2 {
        node.start();
        assert!(node.has_lost_rows(), "the other notes were believed");
    }
}
