//! What one replica's store does for standard transfers, at a steady rate and beside a few
//! statement scans; then a copy of it all.
//!
//!     cargo run --release -p tessera-store --example transfers -- [PER_SECOND] [SECONDS] [ACCOUNTS] [CACHE_MB]

use std::error::Error;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use fastrand::Rng;
use rustix::time::{ClockId, clock_gettime};
use tessera_model::{Cell, CopyId, Key, Position, RequestId, Span, Timestamp, Uuid, Value, Version};
use tessera_protocol::disk::{
    BulkWork, Completion, ReadId, ReadWork, ScanBudget, ScanRead, StoreBatch, StoreEdit, Writes,
};
use tessera_store::{Options, Store};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TURNS_PER_SECOND: u64 = 1_000;
/// About how often a node checkpoints.
const TRANSFERS_PER_FLUSH: u64 = 300_000;
const SCAN_EVERY: Duration = Duration::from_millis(5);

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

fn main() -> Outcome {
    let argument =
        |index, default| std::env::args().nth(index).map_or(Ok(default), |text| text.parse::<u64>());
    let (rate, seconds, accounts) = (argument(1, 75_000)?, argument(2, 30)?, argument(3, 20_000_000)?);
    let directory = tempfile::tempdir()?;
    let cache_megabytes = argument(4, Options::default().cache_bytes as u64 >> 20)?;
    let options = Options { cache_bytes: (cache_megabytes as usize) << 20, ..Options::default() };
    let store = Store::open(&directory.path().join("source"), &options)?;
    for first in (0..accounts).step_by(1_000) {
        let balances = (first..first + 1_000)
            .map(|account| (Cell::Value(balance(account)), Some(1_000_000_000_000.into())));
        let writes = Writes { version: Version::default(), cells: balances.collect() };
        store
            .write(&[StoreBatch { position: store.mark().next(), edits: vec![StoreEdit::Write(writes)] }])?;
    }
    store.flush()?;
    transfer(&store, rate, seconds, accounts)?;
    copy(&store, &Store::open(&directory.path().join("taker"), &Options::default())?)
}

fn balance(account: u64) -> Key {
    Key::new(format!("acct/{account:08}"))
}

/// Zipf with exponent 0.99, by inverting its integral; hot accounts are scattered.
fn draw_account(random: &mut Rng, accounts: u64) -> u64 {
    let rank = (1.0 + random.f64() * ((accounts as f64).powf(0.01) - 1.0)).powi(100);
    rank as u64 * 2_654_435_761 % accounts
}

/// The loads and the writes of one transfer.
fn draw_transfer(random: &mut Rng, accounts: u64, now: Timestamp) -> ([Cell; 3], StoreEdit) {
    let uuid = (u128::from(now.0 / 1_000_000) << 80) | (random.u128(..) >> 48);
    let [payer, payee] = [(); 2].map(|()| balance(draw_account(random, accounts)));
    let suffix = format!("/{uuid:032x}");
    let ledger = |key: &Key| Cell::Value(Key::new([key, suffix.as_bytes()].concat()));
    let rows = [ledger(&payer), ledger(&payee)];
    let outcome = Cell::Outcome(RequestId { home: payer.clone(), uuid: Uuid(uuid.to_be_bytes()) });
    let loads = [Cell::Value(payer), Cell::Value(payee), outcome];
    let cells = loads.iter().cloned().chain(rows).zip([13, 13, 48, 100, 100]).map(|(cell, bytes)| {
        let value = &mut [0; 100][..bytes];
        random.fill(value);
        (cell, Some(Value::new(value)))
    });
    let writes = Writes { version: Version { at: now, ..Version::default() }, cells: cells.collect() };
    (loads, StoreEdit::Write(writes))
}

fn transfer(store: &Store, rate: u64, seconds: u64, accounts: u64) -> Outcome {
    let (began, cpu_before, mut random) =
        (Instant::now(), cpu_time(ClockId::ProcessCPUTime), Rng::with_seed(1));
    let (mut drawing, mut loading) = (Duration::ZERO, Duration::ZERO);
    let (sender, receiver) = mpsc::sync_channel::<(Instant, StoreBatch)>(64);
    let (written_before, running) = (bytes_written()?, AtomicBool::new(true));
    let ((writing, delays), scans) = thread::scope(|scope| -> Outcome<_> {
        let scanner = scope.spawn(|| scan(store, accounts, &running));
        let (flush, flushes) = mpsc::sync_channel(1);
        let flusher = scope.spawn(move || flushes.iter().try_for_each(|()| store.flush()));
        let writer = scope.spawn(move || {
            let (mut writing, mut delays) = (Duration::ZERO, Vec::new());
            while let Ok(first) = receiver.recv() {
                let (sent, batches): (Vec<_>, Vec<_>) =
                    [first].into_iter().chain(receiver.try_iter()).unzip();
                timed(&mut writing, || store.write(&batches))?;
                delays.extend(sent.iter().map(Instant::elapsed));
            }
            Ok::<_, tessera_store::Error>((writing, delays))
        });
        let first = store.mark().next();
        for turn in 0..seconds * TURNS_PER_SECOND {
            let due = Duration::from_secs(turn) / TURNS_PER_SECOND as u32;
            thread::sleep(due.saturating_sub(began.elapsed()));
            let draw = |_| draw_transfer(&mut random, accounts, Timestamp(0) + due);
            let (loads, edits): (Vec<_>, Vec<_>) =
                timed(&mut drawing, || (0..rate / TURNS_PER_SECOND).map(draw).unzip());
            let mut loads = (0..).map(ReadId).zip(loads.into_iter().flatten()).collect();
            timed(&mut loading, || store.load_now(&mut loads));
            timed(&mut loading, || store.read(ReadWork::Load(loads)))?;
            sender.send((Instant::now(), StoreBatch { position: Position(first.0 + turn), edits }))?;
            if (turn + 1) % (TRANSFERS_PER_FLUSH * TURNS_PER_SECOND / rate) == 0 {
                flush.try_send(()).ok();
            }
        }
        drop((sender, flush));
        running.store(false, Ordering::Relaxed);
        let panicked = "no thread panics";
        flusher.join().expect(panicked)?;
        Ok((writer.join().expect(panicked)?, scanner.join().expect(panicked)?))
    })?;

    let transfers = (rate * seconds) as u32;
    let [cpu, loading, writing] =
        [cpu_time(ClockId::ProcessCPUTime) - cpu_before - drawing, loading, writing]
            .map(|time| time / transfers);
    println!(
        "{:.0}/s; each: CPU {cpu:.1?}, loading {loading:.1?}, writing {writing:.1?}, {} bytes to disk",
        f64::from(transfers) / began.elapsed().as_secs_f64(),
        (bytes_written()? - written_before) / u64::from(transfers),
    );
    println!("stored after {}; scans took {}", spread(delays), spread(scans));
    Ok(())
}

/// Reads the newest rows of some account's ledger, and returns how long that took each time.
fn scan(store: &Store, accounts: u64, running: &AtomicBool) -> Result<Vec<Duration>, tessera_store::Error> {
    let (mut random, mut times) = (Rng::with_seed(2), Vec::new());
    while running.load(Ordering::Relaxed) {
        let account = balance(draw_account(&mut random, accounts));
        let [start, end] = [b"/", b"0"].map(|suffix| Key::new([&account[..], suffix].concat()));
        let span = Span { start, end };
        let scan = ScanRead { span, reverse: true, rows_max: 20, unstored: vec![] };
        let began = Instant::now();
        store.begin_scans(ReadId(0), vec![scan], ScanBudget { rows: 20, bytes: 1 << 20 }).run()?;
        times.push(began.elapsed());
        thread::sleep(SCAN_EVERY);
    }
    Ok(times)
}

fn spread(mut times: Vec<Duration>) -> String {
    times.sort();
    let [median, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    format!("p50 {median:.1?}, p99 {p99:.1?}, max {max:.1?}")
}

fn copy(source: &Store, taker: &Store) -> Outcome {
    let [mut reading, mut staging, mut installing, mut clearing] = [Duration::ZERO; 4];
    let (copy, mut position, mut bytes) = (CopyId(1), None, 0);
    loop {
        let work = ReadWork::Chunk { copy, span: Span::data(), cursor: position, bytes: 1 << 20 };
        let Completion::Chunk { rows, cursor, .. } = waited(&mut reading, || source.read(work))? else {
            unreachable!()
        };
        bytes += rows.len();
        waited(&mut staging, || taker.bulk(BulkWork::StageChunk(copy, rows)))?;
        position = cursor;
        if position.is_none() {
            break;
        }
    }
    waited(&mut staging, || taker.bulk(BulkWork::Seal(copy)))?;
    let edit =
        |store: &Store, edit| store.write(&[StoreBatch { position: store.mark().next(), edits: vec![edit] }]);
    waited(&mut installing, || edit(taker, StoreEdit::Install(copy, Span::data())))?;
    waited(&mut clearing, || edit(source, StoreEdit::Clear(Span::data())))?;
    let [read, staged] = [reading, staging].map(|time| bytes as u128 / time.as_micros());
    println!(
        "copied {} MB: read at {read} MB/s, staged at {staged} MB/s, installed in {installing:.1?}, cleared in {clearing:.1?}",
        bytes / 1_000_000
    );
    Ok(())
}

/// Adds the CPU time that this thread spends on the work.
fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let began = cpu_time(ClockId::ThreadCPUTime);
    let result = work();
    *total += cpu_time(ClockId::ThreadCPUTime) - began;
    result
}

fn waited<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = work();
    *total += began.elapsed();
    result
}

fn bytes_written() -> Outcome<u64> {
    let counts = std::fs::read_to_string("/proc/self/io")?;
    Ok(counts
        .lines()
        .find_map(|line| line.strip_prefix("wchar: "))
        .ok_or("no count of bytes written")?
        .parse()?)
}

fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is not negative")
}
