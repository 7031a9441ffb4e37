//! Times one step on an archive of made-up transfers, and prints its speed and the process's peak memory.
//!
//! ```text
//! for step in base slices cut-base cut feed verify windows; do
//!     cargo run --release -p tessera-archive --example archive_speed -- file:///tmp/archive $step --rows 1000000
//! done
//! ```
//!
//! A megabyte is one of keys, ids, values and versions. Only `verify` and `prune-repeats` count stored bytes.

use std::time::Instant;

use clap::{Parser, ValueEnum};
use fastrand::Rng;
use tessera_archive::*;
use tessera_model::{
    AttemptId, Cell, ClusterId, Epoch, Key, NodeId, RequestId, Row, Span, Timestamp, Uuid, Value, Version,
};

const START: Timestamp = Timestamp(1_800_000_000 * SECOND);
const SECOND: u64 = 1_000_000_000;
const ORIGIN: Origin = Origin { writer: NodeId(1), epoch: Epoch(1), map_hash: 0 };

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Step {
    Base,
    Slices,
    CutBase,
    Cut,
    Feed,
    Verify,
    Windows,
    PruneRepeats,
}

#[derive(Parser)]
struct Load {
    url: String,
    step: Step,
    #[arg(long, default_value_t = 1_000_000)]
    rows: u64,
    #[arg(long, default_value_t = 4)]
    ranges: u64,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// Transfers a second in each range.
    #[arg(long, default_value_t = 2500)]
    rate: u64,
    /// How many seconds a slice covers. It must divide 300.
    #[arg(long, default_value_t = 1)]
    slice_seconds: u64,
}

fn account(number: u64) -> Key {
    Key::new(format!("account/{number:010}"))
}

fn weight(cell: &Cell, value: &[u8]) -> usize {
    cell.key().len() + value.len() + if let Cell::Value(_) = cell { Version::BYTES } else { 16 }
}

/// Half of it compresses.
fn value<const N: usize>(rng: &mut Rng) -> Value {
    let mut bytes = [b' '; N];
    rng.fill(&mut bytes[..N / 2]);
    Value::new(bytes)
}

fn version(at: u64, node: u64) -> Version {
    let attempt = AttemptId { time: Timestamp(at), coordinator: NodeId(node as u32), ..AttemptId::default() };
    Version { at: Timestamp(at), attempt }
}

impl Load {
    fn accounts(&self, range: u64) -> std::ops::Range<u64> {
        self.rows * range / self.ranges..self.rows * (range + 1) / self.ranges
    }

    fn span(&self, range: u64) -> Span {
        let edge = |number| match number {
            0 => Span::data().start,
            _ if number == self.rows => Span::data().end,
            _ => account(number),
        };
        Span { start: edge(self.accounts(range).start), end: edge(self.accounts(range).end) }
    }

    /// Each writes two balances, a ledger row and an outcome. Low accounts are the busiest.
    fn transfers(&self, range: u64, second: u64) -> impl Iterator<Item = Write> {
        let (mut rng, accounts) = (Rng::with_seed(range << 32 | second), self.accounts(range));
        (0..self.rate).flat_map(move |number| {
            let version =
                version(START.0 + second * SECOND + (number * SECOND + rng.u64(..SECOND)) / self.rate, range);
            let mut draw =
                || accounts.start + ((accounts.end - accounts.start - 1) as f64 * rng.f64().powi(3)) as u64;
            let (a, b, uuid) = (draw(), draw(), Uuid(rng.u128(..).to_be_bytes()));
            let home = account(a.min(b));
            let writes = [
                (Cell::Value(home.clone()), rng.i64(0..1 << 20).into()),
                (Cell::Value(Key::new([&*home, b"/", &uuid.0].concat())), value::<80>(&mut rng)),
                (Cell::Value(account(a.max(b) + 1)), rng.i64(0..1 << 20).into()),
                (Cell::Outcome(RequestId { home, uuid }), value::<48>(&mut rng)),
            ];
            writes.map(|(cell, value)| Write {
                version,
                cell,
                value: Some(value),
                expiry: Default::default(),
            })
        })
    }

    fn run(&self, archive: &Archive) -> Result<usize> {
        let (time, mut bytes) = (|second| Timestamp(START.0 + second * SECOND), 0);
        match self.step {
            Step::Base => {
                for range in 0..self.ranges {
                    let mut rng = Rng::with_seed(range);
                    for (cells, accounts) in
                        cells_of(&self.span(range)).into_iter().zip([self.accounts(range), 0..0])
                    {
                        let mut part = archive.part_writer(ORIGIN, cells.start, START);
                        for cell in accounts.map(account).map(Cell::Value) {
                            let row = Row::new(value::<80>(&mut rng), version(rng.u64(..START.0), range));
                            bytes += weight(&cell, &row.value);
                            part.push(cell, &row)?;
                        }
                        let end =
                            PartEnd { cell: cells.end, to: START, resumed: Timestamp(0), horizon: START };
                        archive.put(&mut part.finish(end)?)?;
                    }
                }
            }
            Step::Slices => {
                for from in (0..self.seconds).step_by(self.slice_seconds as usize) {
                    for range in 0..self.ranges {
                        let (to, mut object) =
                            (self.seconds.min(from + self.slice_seconds), archive.slice_writer(ORIGIN));
                        let writes = (from..to).flat_map(|second| self.transfers(range, second));
                        let writes = writes
                            .inspect(|it| bytes += weight(&it.cell, it.value.as_deref().unwrap_or_default()));
                        object.add(
                            Region { span: self.span(range), times: time(from)..time(to) },
                            Timestamp(0),
                            writes,
                        )?;
                        archive.put(&mut object.finish()?)?;
                    }
                }
            }
            Step::CutBase | Step::Cut => {
                let at = if let Step::Cut = self.step { time(self.seconds) } else { START };
                for row in archive.cut(&Span::data(), at)? {
                    bytes += row.map(|(cell, row)| weight(&cell, &row.value))?;
                }
            }
            Step::Feed => {
                let mut feed =
                    archive.feed(Cursor::since(archive.cluster(), START), FeedOptions::default())?;
                loop {
                    match feed.poll()? {
                        Event::Transaction(Transaction { outcome, writes, .. }) => {
                            let values = writes
                                .into_iter()
                                .map(|(key, value, _)| (Cell::Value(key), value.unwrap_or_default()));
                            let rows = values.chain(outcome.map(|(id, value)| (Cell::Outcome(id), value)));
                            bytes += rows.map(|(cell, value)| weight(&cell, &value)).sum::<usize>();
                        }
                        Event::Resolved(..) => {}
                        Event::Waiting(_) => break,
                    }
                }
            }
            Step::Verify => {
                assert!(archive.verify(drop)?.problems.is_empty());
                bytes = archive.read_bytes() as usize;
            }
            Step::Windows => assert_eq!(archive.windows()?.restorable, [START..=time(self.seconds)]),
            Step::PruneRepeats => bytes = archive.prune_repeats(START..Timestamp::MAX)?.bytes as usize,
        }
        Ok(bytes)
    }
}

fn main() -> Result<()> {
    let load = Load::parse();
    let (archive, start) =
        (Archive::create(&load.url, ClusterId(1), Options::new(|_| true))?, Instant::now());
    let (megabytes, seconds) = (load.run(&archive)? as f64 / 1e6, start.elapsed().as_secs_f64());
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim();
    println!(
        "{:?}: {megabytes:.0} MB in {seconds:.2} s, {:.0} MB/s, peak {peak}",
        load.step,
        megabytes / seconds
    );
    Ok(())
}
