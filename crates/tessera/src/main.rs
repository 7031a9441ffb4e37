//! The `tessera` command. Each subcommand has a module with its `Args` and its `run`.

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A leaderless, strictly serializable key-value store whose ranges move under load.
#[derive(Parser)]
#[command(name = "tessera", version)]
struct Cli {
    #[command(flatten)]
    common: Common,
}

/// The flags that every command takes.
#[derive(clap::Args)]
struct Common {
    /// Client addresses of nodes of the cluster
    #[arg(long, global = true, env = "TESSERA_ADDR", value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(default_value = "127.0.0.1:7401,127.0.0.1:7404,127.0.0.1:7407")]
    addr: Vec<String>,
    /// Print one JSON object on stdout, and progress on stderr
    #[arg(long, global = true)]
    json: bool,
}

fn main() {
    Cli::parse();
}
