//! A call that fails proves no damage, and costs no write.

use std::collections::BTreeMap;
use std::io;
use std::sync::Mutex;

use tessera_changelog::Parked;

use super::*;

const EIO: i32 = 5;
const ENOMEM: i32 = 12;
const EMFILE: i32 = 24;
const ENOSPC: i32 = 28;

/// Asks before each call whether that fails, and with which error. A negative one names a bit that a read gets wrong.
struct Failing<'a>(MemoryFiles, &'a dyn Fn() -> Option<i32>);

impl Failing<'_> {
    fn files(&self) -> io::Result<&MemoryFiles> {
        self.1()
            .filter(|&number| number > 0)
            .map_or(Ok(&self.0), |number| Err(io::Error::from_raw_os_error(number)))
    }
}

impl Files for Failing<'_> {
    fn list(&self) -> io::Result<BTreeMap<String, u64>> {
        self.files()?.list()
    }

    fn read(&self, name: &str, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = self.files()?.read(name, bytes)?;
        if let Some(bit @ ..0) = self.1().filter(|_| !bytes.is_empty()) {
            let bit = bit.unsigned_abs() as usize % (8 * bytes.len());
            bytes[bit / 8] ^= 1 << (bit % 8);
        }
        Ok(bytes)
    }

    fn append(&self, name: &str, length: u64, bytes: &[u8]) -> io::Result<()> {
        let (first, rest) = bytes.split_at(bytes.len() / 2);
        self.files()?.append(name, length, first)?;
        self.files()?.append(name, length + first.len() as u64, rest)?;
        self.files().map(drop)
    }

    fn truncate(&self, name: &str, length: u64) -> io::Result<()> {
        self.files()?.truncate(name, length)
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.files()?.sync(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
}

#[test]
fn calls_that_fail_at_random_lose_no_write_through_power_cuts() {
    for (seed, number) in (0..400).zip([EMFILE, ENOSPC, ENOMEM, EIO].into_iter().cycle()) {
        let (files, rng) = (MemoryFiles::default(), Mutex::new(Rng::with_seed(seed)));
        let fault = || (rng.lock().unwrap().u8(..12) == 0).then_some(number);
        let open =
            || (0..1000).find_map(|_| Changelog::open(Failing(files.clone(), &fault), BUDGET).ok()).unwrap();
        for batches in [1..20, 20..40, 40..60] {
            let log = open();
            append_and_write(&log, batches);
            while log.sync().is_err() {}
            assert_eq!(log.losses(), 0, "seed {seed}");
            files.harm(|bytes, synced| bytes.truncate(synced));
        }
        assert_eq!(ship(&open()), [(2, 60)], "seed {seed}");
    }
}

#[test]
fn reads_that_give_wrong_bits_for_a_while_lose_no_write() {
    // The same wrong bytes count as damage if they last for half a minute, and changing ones never do.
    for (calls, step) in [(100, 0), (5000, 1)] {
        let (files, left) = (MemoryFiles::default(), Mutex::new(0..0));
        append_and_write(&Changelog::open(files.clone(), BUDGET).unwrap(), 1..30);
        let fault = || left.lock().unwrap().next().map(|call| -50 - call * step);
        let open =
            || (0..100).find_map(|_| Changelog::open(Failing(files.clone(), &fault), BUDGET).ok()).unwrap();
        *left.lock().unwrap() = 0..calls;
        let log = open();
        *left.lock().unwrap() = 0..calls;
        assert_eq!((ship(&log), log.losses()), (vec![(2, 30)], 0));
    }
}

#[test]
fn a_log_that_cannot_be_written_gives_its_room_back_once_the_disk_needs_it() {
    let (files, error) = (MemoryFiles::default(), Mutex::new(None));
    let fault = || *error.lock().unwrap();
    let log = Changelog::open(Failing(files.clone(), &fault), BUDGET).unwrap();
    append_and_write(&log, 1..10);
    *error.lock().unwrap() = Some(ENOSPC);
    append_and_write(&log, 10..19);
    assert!(!files.list().unwrap().is_empty() && log.losses() == 0);
    log.set_room(0);
    append_and_write(&log, 19..20);
    assert!(files.list().unwrap().is_empty() && log.losses() > 0);
    log.set_room(u64::MAX);
    *error.lock().unwrap() = None;
    append_and_write(&log, 20..30);
    assert_eq!(ship(&log), [(21, 30)]);
}

/// Its only mark is at the time 1, and most of its 300 writes since are parked.
fn stuck() -> (Changelog<MemoryFiles>, BTreeMap<Parked, Vec<u8>>) {
    let (log, mut archive) = (Changelog::open(MemoryFiles::default(), 1 << 20).unwrap(), BTreeMap::new());
    append_and_write(&log, 1..2);
    write_and_park(&log, 2..302, &mut archive);
    assert!(archive.len() > 40);
    (log, archive)
}

fn write_and_park(log: &Changelog<impl Files>, batches: Range<u64>, archive: &mut BTreeMap<Parked, Vec<u8>>) {
    for (at, (version, cell, _)) in batches.map(|at| (at, write(at))) {
        let edits = vec![StoreEdit::Write(Writes::of(version, [(cell, Some(Value::new([7; 4 << 10])))]))];
        _ = log.append(&StoreBatch { position: Position(at), edits }, || Some(JournalHash(at)));
        log.write();
        while let Some((name, bytes)) = log.next_to_park() {
            archive.insert(name, bytes);
            log.note_parked(name).unwrap();
        }
    }
}

/// The times of the slice that one order for everything gives, if its fetches find only these files.
fn ship_from(log: &Changelog<impl Files>, archive: &BTreeMap<Parked, Vec<u8>>) -> Option<Range<u64>> {
    let (archived, left_to_others, tick) = (Regions::default(), Regions::default(), Duration::from_secs(1));
    let order = Order {
        archive: Epoch(1),
        tick,
        archived,
        left_to_others,
        bytes: u64::MAX,
        stage: Default::default(),
    };
    let fetch = |name, Range { start, end }| {
        Ok::<_, ()>(archive.get(&name).map_or(vec![], |bytes| bytes[start as usize..end as usize].to_vec()))
    };
    let times = log.slices(&order, tick, fetch).unwrap().slices.pop()?.region.times;
    Some(times.start.0..times.end.0)
}

#[test]
fn a_log_goes_on_parking_until_what_it_has_parked_is_shipped() {
    let (log, mut archive) = stuck();
    for at in (302..700).step_by(2) {
        write_and_park(&log, at..at + 1, &mut archive);
        append_and_write(&log, at + 1..at + 2);
    }
    assert_eq!(ship_from(&log, &archive), Some(2..700));
}

#[test]
fn a_log_that_has_parked_outlasts_a_moment_in_which_its_disk_has_little_room() {
    let (log, archive) = stuck();
    log.set_room((1 << 20) / 3);
    append_and_write(&log, 302..303);
    assert_eq!((ship_from(&log, &archive), log.losses()), (Some(2..303), 0));
}

#[test]
fn a_parked_file_is_given_up_only_after_minutes_and_costs_no_later_write() {
    let (log, archive) = stuck();
    let (mut lacking, lost) = (archive.clone(), *archive.keys().nth(3).unwrap());
    lacking.remove(&lost);
    append_and_write(&log, 302..303);
    for _ in 0..2 {
        assert!((0..200).all(|_| ship_from(&log, &lacking).is_none()));
        assert_eq!((ship_from(&log, &archive), log.take_unparked()), (Some(2..303), vec![]));
    }
    assert_eq!((0..310).find_map(|_| ship_from(&log, &lacking)), Some(lost.end.0..303));
}

#[test]
fn many_parked_files_are_given_up_after_one_wait() {
    let (log, archive) = stuck();
    append_and_write(&log, 302..303);
    let shipped = (0..400).find_map(|_| ship_from(&log, &BTreeMap::new()));
    assert_eq!(shipped, Some(archive.keys().last().unwrap().end.0..303));
}

#[test]
fn a_wrong_read_is_not_parked() {
    let left = Mutex::new(0..0);
    let fault = || left.lock().unwrap().next().map(|_| -50);
    let (log, mut archive) =
        (Changelog::open(Failing(MemoryFiles::default(), &fault), 1 << 20).unwrap(), BTreeMap::new());
    append_and_write(&log, 1..2);
    *left.lock().unwrap() = 0..u32::MAX;
    write_and_park(&log, 2..150, &mut archive);
    *left.lock().unwrap() = 0..0;
    write_and_park(&log, 150..302, &mut archive);
    append_and_write(&log, 302..303);
    assert_eq!(ship_from(&log, &archive), Some(2..303));
}

#[test]
fn a_last_head_that_is_read_wrongly_does_not_pass_for_torn() {
    let (files, left) = (MemoryFiles::default(), Mutex::new(0..20));
    let log = Changelog::open(files.clone(), BUDGET).unwrap();
    append(&log, 1..5);
    log.write();
    let fault = || left.lock().unwrap().next().map(|_| -50);
    assert_eq!(ship(&Changelog::open(Failing(files, &fault), BUDGET).unwrap()), [(2, 5)]);
}
