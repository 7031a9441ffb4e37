//! Times the checker on a long history: `cargo run --release -p tessera-check --example speed`.

#[path = "../tests/reference/mod.rs"]
mod reference;

use std::time::Instant;

use tessera_check::{Keys, Mix, Workload, check};

fn main() {
    let keys = Keys { prefix: "k".into(), slots: 32, writes_per_group: Some(64), value_bytes_max: 8 };
    let workload = Workload::new(keys, Mix::default(), 0);
    let history = reference::history(workload, 2_000_000, None, &mut fastrand::Rng::with_seed(0));
    let start = Instant::now();
    println!("{:?} in {:.1?}", check(&history), start.elapsed());
}
