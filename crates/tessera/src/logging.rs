//! A node's log, on stderr.

use std::io::{self, IsTerminal};

use tessera_server::{AUDIT, LogWriter};
use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
#[command(next_help_heading = "Log")]
pub struct Log {
    /// What to log, such as warn or info,tessera_node=debug. Admins' actions always are
    #[arg(long, env = "TESSERA_LOG", value_name = "FILTER", default_value = "info", value_parser = filter)]
    log: String,
    /// With json, each line is one object, and so is the error that ends the node
    #[arg(long, env = "TESSERA_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: Format,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

impl Log {
    /// Returns whether the log is JSON, which `--json` also asks for.
    pub fn start(&self, json: bool) -> Result<bool, tessera_node::Error> {
        LogWriter::start().map_err(tessera_node::Error::Thread)?;
        let filter = EnvFilter::new(format!("{},{AUDIT}=info", self.log));
        // It would report its own errors straight to stderr, where it could block or panic.
        let log = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_writer(|| LogWriter)
            .log_internal_errors(false);
        let json = json || self.log_format == Format::Json;
        match json {
            true => log.json().flatten_event(true).init(),
            false => log.with_ansi(io::stderr().is_terminal()).init(),
        }
        Ok(json)
    }
}

fn filter(text: &str) -> anyhow::Result<String> {
    Ok(EnvFilter::try_new(text).map(|_| text.into())?)
}
