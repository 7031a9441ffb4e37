//! A start refuses a folder on a mere look at its store's notes, so damage must never make that look say something false.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use tessera_format::disk::StoreBatch;
use tessera_model::{JournalHash, Position};
use tessera_store::{Error, Options, Origin, Store, repair};

const LAST: u64 = 3;

#[test]
fn a_look_at_a_damaged_store_gives_nothing_or_an_origin_that_it_once_had() {
    let folder = tempfile::tempdir().unwrap();
    let journal: BTreeMap<_, _> = (1..=LAST).map(|at| (Position(at), JournalHash(!at))).collect();
    let store = Store::open(folder.path(), &Options::small()).unwrap();
    store.begin_replay(&journal);
    for &position in journal.keys() {
        store.write(&[StoreBatch { position, edits: vec![] }]).unwrap();
        store.flush().unwrap();
    }
    drop(store);
    assert_eq!(Origin::peek(folder.path()).unwrap().reach, Position(LAST));

    let (mut looks, mut blind) = (0, 0);
    let mut look = |damage: String| {
        looks += 1;
        let Some(origin) = Origin::peek(folder.path()) else { return blind += 1 };
        assert!(origin.reach <= Position(LAST) && origin.agrees_with(&journal), "{damage}");
    };
    for path in fs::read_dir(folder.path().join("rows-v2")).unwrap().map(|entry| entry.unwrap().path()) {
        let name = path.file_name().unwrap().to_str().unwrap();
        if !(name.ends_with(".sst") || name.starts_with("MANIFEST") || name == "CURRENT") {
            continue;
        }
        let sound = fs::read(&path).unwrap();
        for at in (0..sound.len()).step_by(7) {
            let mut flipped = sound.clone();
            flipped[at] ^= 1 << (at % 8);
            let zeroed = [&sound[..at], &vec![0; sound.len() - at]].concat();
            for (how, bytes) in
                [("flipped at", &flipped[..]), ("cut at", &sound[..at]), ("zeros from", &zeroed)]
            {
                fs::write(&path, bytes).unwrap();
                look(format!("{name}: {how} {at}"));
            }
        }
        fs::remove_file(&path).unwrap();
        look(format!("{name} is missing"));
        fs::write(&path, sound).unwrap();
    }
    assert!((1..looks).contains(&blind));
}

#[test]
fn a_manifest_with_a_flipped_bit_in_the_type_of_a_record_is_reported_and_not_read_for_ever() {
    let (done, end) = mpsc::channel();
    thread::spawn(move || {
        let (folder, options) = (tempfile::tempdir().unwrap(), Options::small());
        let (store, rows) = (folder.path(), folder.path().join("rows-v2"));
        drop(Store::open(store, &options).unwrap());
        let path = rows.join(fs::read_to_string(rows.join("CURRENT")).unwrap().trim_end());
        let mut manifest = fs::read(&path).unwrap();
        let second_record = 7 + usize::from(u16::from_le_bytes([manifest[4], manifest[5]]));
        manifest[second_record + 6] ^= 4;
        fs::write(path, manifest).unwrap();

        let error = Store::open(store, &options).err().unwrap();
        assert!(matches!(error, Error::Corrupt(_)) && Origin::peek(store).is_none(), "{error}");
        assert!(repair(store, &options, &error).unwrap().is_some());
        // This tries to take rows back from the tables that were given up.
        let store = Store::open(store, &options).unwrap();
        store.lose_all().unwrap();
        assert_ne!(store.finish_replay().unwrap(), []);
        done.send(()).unwrap();
    });
    end.recv_timeout(Duration::from_secs(120)).expect("the store is opened, repaired and opened again");
}
