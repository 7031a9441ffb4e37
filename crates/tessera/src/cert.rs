//! `tessera cert`: an authority, and a folder of certificates for each node and client.

mod revoke;

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use bytes::Bytes;
use serde_json::json;
use tessera_access::{Authority, Identity, Role};
use tessera_model::Key;

use crate::common::Common;
use crate::exit::Exit;
use crate::output::{escape, unescape};
use crate::serve::label;

pub const YEAR: Duration = Duration::from_secs(365 * 24 * 60 * 60);

/// Make a certificate authority, and make or revoke certificates
///
/// Each holder gets a folder DIR/NAME, which is all that it needs: copy it to the holder's machine, and
/// name it with --certs. The same command renews it, and a running process takes up the new files.
///
/// A renewal keeps the files' owner, group and permissions, if it runs as root or as their owner.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tessera cert ca
  tessera cert node db1 --host db1.internal
  tessera cert admin alice --valid-for 30d
  tessera cert read-write wallet --prefix acct/ --prefix hold/
  tessera status --certs certs/alice --addr db1.internal:7401")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// The authority's folder
    #[arg(long, global = true, default_value = "certs")]
    dir: PathBuf,
    /// How long the certificate is valid [default: a year, and ten for an authority]
    #[arg(long, global = true, value_name = "DURATION", value_parser = lifetime)]
    valid_for: Option<Duration>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make the authority, once for each cluster. Whoever has DIR/ca.key can do anything
    #[command(after_help = "Example:\n  tessera cert ca")]
    Ca,
    /// For the node with this --name
    #[command(after_help = "Example:\n  tessera cert node db1 --host db1.internal --host 10.0.0.1")]
    Node(Server),
    /// For `tessera feed serve`. It cannot join the cluster, or ask a node for any key
    #[command(after_help = "Example:\n  tessera cert feed feed1 --host feed1.internal")]
    Feed(Server),
    /// For a person who may do everything
    #[command(after_help = "Example:\n  tessera cert admin alice --valid-for 30d")]
    Admin {
        #[arg(value_parser = label)]
        name: String,
    },
    /// For a person or program that sees the console, the metrics and `tessera status`, and no rows
    #[command(after_help = "Example:\n  tessera cert watch oncall")]
    Watch {
        #[arg(value_parser = label)]
        name: String,
    },
    /// For an application that reads and writes some keys
    #[command(after_help = "Example:\n  tessera cert read-write wallet --prefix acct/ --prefix hold/")]
    ReadWrite(Client),
    /// For an application that only reads some keys
    #[command(after_help = "Example:\n  tessera cert read-only statements --prefix acct/")]
    ReadOnly(Client),
    /// Have a running cluster refuse all certificates with a client's name, on open connections too
    ///
    /// A later certificate with that name is refused as well. An admin cannot revoke their own name.
    ///
    /// That includes the key of a node that has never joined this cluster. A refused connection ends after a second, so a
    /// client can still take up a new name.
    ///
    /// Each node keeps the list in the file REVOKED. After a start it asks a majority of the system range who was revoked
    /// meanwhile, and after two seconds that of any range will do. A change of the map waits up to six seconds for that,
    /// and is then refused. An admin's other actions wait one second and then go on, since repairs must work without a
    /// majority. An empty node learns the list from the archive that it is told to restore, and refuses one that has lost
    /// it.
    #[command(after_help = "Example:\n  tessera cert revoke wallet --certs certs/alice")]
    Revoke(revoke::Args),
    /// List the names that a running cluster has revoked
    #[command(after_help = "Example:\n  tessera cert revoked --certs certs/alice")]
    Revoked,
}

impl Args {
    pub fn calls_a_cluster(&self) -> bool {
        matches!(self.command, Command::Revoke(_) | Command::Revoked)
    }
}

#[derive(clap::Args)]
struct Server {
    #[arg(value_parser = label)]
    name: String,
    /// A host name or IP address at which it is dialled, such as a load balancer's; may be repeated
    #[arg(long = "host", required = true, value_name = "HOST", value_delimiter = ',')]
    #[arg(value_parser = crate::address::certified)]
    hosts: Vec<String>,
}

fn named(mut hosts: Vec<String>) -> Result<Vec<String>> {
    hosts.retain(|host| !host.is_empty());
    if hosts.is_empty() { Err(Exit::Invalid.because("--host names no host")) } else { Ok(hosts) }
}

#[derive(clap::Args)]
struct Client {
    #[arg(value_parser = label)]
    name: String,
    /// Its keys begin with this; may be repeated, and '' is every key
    #[arg(long = "prefix", required = true, value_name = "PREFIX", value_parser = unescape)]
    prefixes: Vec<Bytes>,
}

pub async fn run(Args { command, dir, valid_for }: Args, common: &Common) -> Result<()> {
    let expiry = |default| SystemTime::now() + valid_for.unwrap_or(default);
    let (role, name, prefixes, hosts) = match command {
        Command::Ca => {
            Authority::create(&dir, expiry(10 * YEAR))?;
            let text = format!("made an authority in {}; keep its ca.key secret", dir.display());
            common.print(json!({"folder": dir}), text);
            return Ok(());
        }
        Command::Revoke(args) => return revoke::run(args, &dir, common).await,
        Command::Revoked => return revoke::list(common).await,
        Command::Node(Server { name, hosts }) => (Role::Node, name, vec![], named(hosts)?),
        Command::Feed(Server { name, hosts }) => (Role::Feed, name, vec![], named(hosts)?),
        Command::Admin { name } => (Role::Admin, name, vec![], vec![]),
        Command::Watch { name } => (Role::Watch, name, vec![], vec![]),
        Command::ReadWrite(Client { name, prefixes }) => (Role::ReadWrite, name, prefixes, vec![]),
        Command::ReadOnly(Client { name, prefixes }) => (Role::ReadOnly, name, prefixes, vec![]),
    };
    let holder =
        Identity { name, role, prefixes: prefixes.iter().map(Key::new).collect(), expires: expiry(YEAR) };
    let folder = Authority::open(&dir)?.issue(&holder, &hosts)?;
    let expires = humantime::format_rfc3339_seconds(holder.expires).to_string();
    let prefixes: Vec<_> = prefixes.iter().map(|prefix| escape(prefix)).collect();
    common.print(
        json!({"folder": folder, "name": holder.name, "role": role.to_string(), "prefixes": prefixes, "expires": expires}),
        format_args!("{} is for {holder}, until {expires}", folder.display()),
    );
    Ok(())
}

fn lifetime(text: &str) -> Result<Duration> {
    let reasonable = |duration: &Duration| (Duration::from_secs(1)..=100 * YEAR).contains(duration);
    Some(humantime::parse_duration(text)?).filter(reasonable).context("it must be from a second to 100 years")
}
