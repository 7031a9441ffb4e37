//! What the standard transfer costs the store: two nodes' rows, with checkpoints, statements and moves between them.
//!
//!     cargo run --release -p tessera-store --example transfers -- --help
//!
//! The defaults are two of six nodes at 150,000 transfers and one move a second. Figures are for one transfer on
//! its three replicas, without the journal.

mod clocks;
mod node;
mod workload;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use clap::Parser;
use fastrand::Rng;
use rustix::time::ClockId;
use tessera_budget::Work;
use tessera_model::CopyId;
use tessera_store::{Options, bytes_under};

use crate::clocks::{cpu_time, io_count, spread, timed};
use crate::node::{Costs, Node};
use crate::workload::{Accounts, RANGES, prove_all};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REPLICAS: f64 = 3.0;

#[derive(Parser)]
struct Args {
    /// Transfers a second on each node
    #[arg(long, default_value_t = 75_000)]
    rate: u64,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Divide accounts, memory, files and all times by this, which gives the tables the shape of a larger store's
    #[arg(long, default_value_t = 1)]
    scale: u64,
    /// On both nodes together
    #[arg(long, default_value_t = 40_000_000)]
    accounts: u64,
    /// Seconds from one move between the nodes to the next, or 0 for none
    #[arg(long, default_value_t = 3)]
    move_every: u64,
    /// Statements a second on each node
    #[arg(long, default_value_t = 33)]
    statements: u32,
    /// A node's transfers from one checkpoint to the next
    #[arg(long, default_value_t = 400_000)]
    checkpoint: u64,
    #[arg(long, default_value_t = Options::default().cache_bytes >> 20)]
    cache_mib: usize,
    #[arg(long, default_value_t = Options::default().write_buffer_bytes >> 20)]
    buffer_mib: usize,
}

fn main() {
    let (args, folder) = (Args::parse(), tempfile::tempdir().unwrap());
    let options = Options {
        cache_bytes: (args.cache_mib << 20) / args.scale as usize,
        write_buffer_bytes: (args.buffer_mib << 20) / args.scale as usize,
        table_bytes: Options::default().table_bytes / args.scale,
        // Stores in one process share these.
        background_threads: 2 * Options::default().background_threads,
        ..Options::default()
    };
    let accounts = Accounts::new(args.accounts / args.scale, false);
    let open = |id: u8| Node::open(id, &folder.path().join(id.to_string()), &options, &accounts);
    let nodes = thread::scope(|scope| {
        [0, 1].map(|id| scope.spawn(move || open(id))).map(|node| node.join().unwrap())
    });

    let (before, began) = (Totals::of(&nodes), Instant::now());
    let (mut costs, running, mut peak_bytes) = (Costs::default(), AtomicBool::new(true), 0);
    let elapsed = thread::scope(|scope| {
        let mover = spawn(scope, "moves", || keep_moving(&nodes, &accounts, &args, &running));
        let runs = nodes.each_ref().map(|node| spawn(scope, "loads", || node.run(&args)));
        while !runs.iter().all(|run| run.is_finished()) {
            peak_bytes = peak_bytes.max(bytes_under(folder.path()));
            nodes.iter().for_each(|node| _ = node.store.review_compaction());
            thread::sleep(Duration::from_millis(100));
        }
        let elapsed = began.elapsed();
        running.store(false, Relaxed);
        runs.into_iter().chain([mover]).for_each(|run| costs.add(run.join().unwrap()));
        elapsed
    });
    let at_end = Totals::of(&nodes);
    nodes.iter().for_each(|node| node.store.flush().unwrap());
    wait_until_idle();

    let transfers = (args.rate * args.seconds / args.scale) as f64;
    let each = |total: f64| total * REPLICAS / (2.0 * transfers);
    let micros = |time: Duration| each(time.as_secs_f64() * 1e6);
    println!("{:.0} transfers a second on each node", transfers / elapsed.as_secs_f64());
    println!(
        "µs: cached loads {:.1}, other loads {:.1}, writing {:.1}, statements {:.1}, copies {:.1}, seals' upkeep {:.1}",
        micros(costs.cached_loads),
        micros(costs.loads),
        micros(costs.writing),
        micros(costs.statements),
        micros(costs.copies),
        micros(costs.upkeep)
    );
    println!("{:.3} loads took a search", each(costs.searches as f64));
    for (name, after) in [("at the end", at_end), ("once idle", Totals::of(&nodes))] {
        let cpu = after.cpu - before.cpu - costs.drawing;
        let [all, drains, copies] =
            [0, 1, 2].map(|index| each((after.bytes[index] - before.bytes[index]) as f64));
        println!(
            "{name}: {:.1} µs, of which {:.1} in the background; {all:.0} bytes, of which drains {drains:.0} and copies {copies:.0}",
            micros(cpu),
            micros(cpu - costs.foreground()),
        );
    }
    let megabytes = |bytes: u64| bytes * args.scale / 2 / 1_000_000;
    println!(
        "a node holds {} MB, and held at most {}",
        megabytes(bytes_under(folder.path())),
        megabytes(peak_bytes)
    );
    println!("writes took {}; statements {}", spread(costs.write_times), spread(costs.statement_times));
    prove_all(&nodes[0].store);
}

fn keep_moving(nodes: &[Node; 2], accounts: &Accounts, args: &Args, running: &AtomicBool) -> Costs {
    let (mut costs, mut random, began) = (Costs::default(), Rng::with_seed(3), Instant::now());
    let every = Duration::from_secs(args.move_every) / args.scale as u32;
    for copy in (1..).take_while(|_| args.move_every > 0 && running.load(Relaxed)) {
        let range = random.usize(..RANGES);
        let giver = usize::from(accounts.holder(range));
        timed(&mut costs.copies, || nodes[giver].give(range, &nodes[1 - giver], CopyId(copy.into())));
        thread::sleep((every * copy).saturating_sub(began.elapsed()));
    }
    costs
}

struct Totals {
    cpu: Duration,
    /// Written in all, by drains, and by copies.
    bytes: [u64; 3],
}

impl Totals {
    fn of(nodes: &[Node; 2]) -> Self {
        let spent = |wanted| {
            let usages = nodes.each_ref().map(|node| node.store.budget().usage());
            let spent = usages.iter().flat_map(|usage| usage.spent_bytes());
            spent.filter(|(work, _)| *work == wanted).map(|(_, bytes)| bytes).sum()
        };
        let written = io_count("self", "wchar");
        Self {
            cpu: cpu_time(ClockId::ProcessCPUTime),
            bytes: [written, spent(Work::Flush), spent(Work::Copy)],
        }
    }
}

/// Longer than the budget ever pauses.
fn wait_until_idle() {
    loop {
        let before = cpu_time(ClockId::ProcessCPUTime);
        thread::sleep(Duration::from_millis(1500));
        if cpu_time(ClockId::ProcessCPUTime) - before < Duration::from_millis(2) {
            return;
        }
    }
}

/// With a name for profiles.
fn spawn<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    work: impl FnOnce() -> T + Send + 'scope,
) -> ScopedJoinHandle<'scope, T> {
    thread::Builder::new().name(name.into()).spawn_scoped(scope, work).unwrap()
}
