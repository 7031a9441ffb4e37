//! The flags that every command takes, and its one result on stdout, for people or as JSON.

use std::fmt::Display;
use std::io::Write;
use std::path::PathBuf;

use tabwriter::TabWriter;
use tessera_access::CLIENT_PORT;
use tessera_client::{ClusterId, parse_cluster};

use crate::{address, config, stdout};

/// The flags that every command takes.
#[derive(clap::Args)]
#[command(next_help_heading = "Common options")]
pub struct Common {
    /// Client addresses of nodes of the cluster [default: those of `tessera dev`]
    #[arg(long, global = true, env = "TESSERA_ADDR", value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(default_value = "127.0.0.1:7401,127.0.0.1:7404,127.0.0.1:7407", hide_default_value = true)]
    #[arg(value_parser = address::listed::<CLIENT_PORT>)]
    pub addr: Vec<String>,
    /// Talk only to the cluster with this id, which `tessera status` shows [default: the first to answer]
    #[arg(long, global = true, env = "TESSERA_CLUSTER", value_name = "ID", value_parser = parse_cluster)]
    pub cluster: Option<ClusterId>,
    /// A TOML file whose keys are flags of `serve`. Variables win over it, and flags over both
    #[arg(long, global = true, env = config::VARIABLE, value_name = "FILE")]
    config: Option<PathBuf>,
    /// A folder with ca.crt, tls.crt and tls.key, as `tessera cert` makes it; turns TLS on
    #[arg(long, global = true, env = "TESSERA_CERTS", value_name = "DIR")]
    pub certs: Option<PathBuf>,
    /// Print one JSON object on stdout, and progress on stderr
    #[arg(long, global = true)]
    pub json: bool,
}

impl Common {
    /// Tabs in the text separate columns.
    pub fn print(&self, json: serde_json::Value, text: impl Display) {
        stdout::print(|stdout| {
            if self.json {
                return writeln!(stdout, "{json}");
            }
            let mut columns = TabWriter::new(stdout);
            text.to_string().lines().try_for_each(|line| writeln!(columns, "{line}"))?;
            columns.flush()
        });
    }
}
