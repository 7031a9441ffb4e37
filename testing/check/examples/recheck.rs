//! Checks a history that the harness saved: `cargo run --release -p tessera-check --example recheck FILE`.

use std::error::Error;
use std::{env, fs};

use tessera_check::{History, check};

fn main() -> Result<(), Box<dyn Error>> {
    let file = env::args_os().nth(1).ok_or("name the file `history` in the folder of a failed run")?;
    match check(&History::from_bytes(&fs::read(file)?)?) {
        Ok(summary) => println!("{summary:?}"),
        Err(anomaly) => println!("{anomaly}"),
    }
    Ok(())
}
