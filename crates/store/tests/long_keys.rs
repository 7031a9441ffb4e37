//! The tables' indexes stay in memory, and so must be small beside the data, whatever its keys are.

use tessera_format::disk::{Completion, ReadId, ReadWork, StoreBatch, StoreEdit, Writes};
use tessera_model::{Cell, Key, Position, RequestId, Uuid, Value, Version};
use tessera_store::{Options, Store, bytes_under};

const ROWS: u32 = 6000;

fn assert_small_index(cell: impl Fn(u32) -> Cell) {
    let folder = tempfile::tempdir().unwrap();
    let open = || Store::open(folder.path(), &Options::default()).unwrap();
    let value = |row: u32| {
        let mut random = fastrand::Rng::with_seed(row.into());
        Value::new(Vec::from_iter((0..[8, 300][row as usize % 2]).map(|_| random.u8(..))))
    };
    let store = open();
    let cells = (0..ROWS).map(|row| (cell(row), Some(value(row))));
    let edits = vec![StoreEdit::Write(Writes::of(Version::default(), cells))];
    store.write(&[StoreBatch { position: Position(1), edits }]).unwrap();
    store.flush().unwrap();
    drop(store);

    let store = open();
    let (index_bytes, data_bytes) = (store.index_bytes(), bytes_under(folder.path()));
    assert!(index_bytes < (256 << 10) + data_bytes / 50, "{data_bytes} bytes have indexes of {index_bytes}");
    for row in (0..ROWS).step_by(7) {
        let read = store.read(ReadWork::Load(vec![(ReadId(0), cell(row))])).unwrap();
        let Completion::Loaded(mut rows) = read else { panic!("it was not loaded") };
        let (_, found) = rows.remove(0);
        assert_eq!(found.map(|found| found.value), Some(value(row)));
    }
}

#[test]
fn long_keys_that_differ_at_their_ends_have_a_small_index() {
    assert_small_index(|row| Cell::Value(Key::new([&[b'x'; 4092][..], &row.to_be_bytes()].concat())));
}

#[test]
fn long_keys_between_which_no_short_one_lies_have_a_small_index() {
    assert_small_index(|row| {
        Cell::Value(Key::new([&b"x"[..], &(row / 2).to_be_bytes(), &[0xFF; 4090], &[row as u8 % 2]].concat()))
    });
}

#[test]
fn the_outcomes_of_one_long_home_key_have_a_small_index() {
    for filling in [b'x', 0] {
        assert_small_index(|row| {
            Cell::Outcome(RequestId {
                home: Key::new([filling; 4096]),
                uuid: Uuid(u128::from(row).to_be_bytes()),
            })
        });
    }
}

/// Whether memory alone answers a load of this key, once it has been written.
fn is_cached(key: &str, values: &[Option<&[u8]>]) -> bool {
    let folder = tempfile::tempdir().unwrap();
    let (store, cell) = (Store::open(folder.path(), &Options::small()).unwrap(), Cell::Value(Key::new(key)));
    for value in values {
        let edits =
            vec![StoreEdit::Write(Writes::of(Version::default(), [(cell.clone(), value.map(Value::new))]))];
        store.write(&[StoreBatch { position: store.applied_position().next(), edits }]).unwrap();
    }
    let Some((_, row)) = store.load_now(&mut vec![(ReadId(0), cell)]).pop() else { return false };
    assert_eq!(row.map(|row| row.value), values.last().unwrap().map(Value::new));
    true
}

#[test]
fn the_balance_of_a_long_key_is_cached_until_it_is_deleted_or_grows_large() {
    const KEY: &str = "accounts/0b5ae3d2-6f0c-4c57-9a0e-1d6f3b1c8e42";
    assert!(is_cached(KEY, &[Some(b"100"), Some(b"70")]));
    assert!(!is_cached(KEY, &[Some(b"100"), None]));
    assert!(!is_cached(KEY, &[Some(b"100"), Some(&[0; 500])]));
}

#[test]
fn small_ledger_rows_do_not_push_balances_out_of_the_cache() {
    for leg in ["", "/0001"] {
        assert!(!is_cached(&format!("acct/00000007/fe5ce83b2a1f8c3b5d0e9a7c41f2b6d8{leg}"), &[Some(b"-30")]));
    }
}
