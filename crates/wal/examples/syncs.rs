//! Times syncs at a steady rate, from an empty folder, with a trim every two seconds.
//!
//!     cargo run --release -p tessera-wal --example syncs -- [MB_PER_SECOND] [SECONDS] [inline]

use std::error::Error;
use std::thread;
use std::time::{Duration, Instant};

use tessera_wal::{DiskFolder, Journal, Options};

const SYNCS_PER_SECOND: u32 = 2_000;

fn main() -> Result<(), Box<dyn Error>> {
    let argument =
        |index, default| std::env::args().nth(index).map_or(Ok(default), |text| text.parse::<u32>());
    let record = vec![7; (argument(1, 100)? * (1_000_000 / SYNCS_PER_SECOND)) as usize];
    let inline = std::env::args().any(|argument| argument == "inline");
    let directory = tempfile::tempdir()?;
    let mut journal =
        Journal::open(DiskFolder::open(directory.path(), Default::default())?, Options::default())?
            .finish()?;

    let (began, mut times) = (Instant::now(), Vec::new());
    for step in 1..=argument(2, 10)? * SYNCS_PER_SECOND {
        let due = began + Duration::from_secs(1) * step / SYNCS_PER_SECOND;
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let before = Instant::now();
        journal.append(journal.last().next(), &record);
        if step % (2 * SYNCS_PER_SECOND) == 0 {
            journal.trim(journal.last());
        }
        journal.sync()?;
        if !inline && let Some(chore) = journal.chore() {
            thread::spawn(|| chore.run());
        }
        times.push(before.elapsed());
    }

    times.sort();
    let [p50, p99, p999, max] = [500, 990, 999, 1_000].map(|share| times[(times.len() - 1) * share / 1_000]);
    let (elapsed, megabytes) = (began.elapsed(), journal.bytes_on_disk() / 1_000_000);
    println!(
        "p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}, max {max:.2?}; {elapsed:.1?}; {megabytes} MB on disk"
    );
    Ok(())
}
