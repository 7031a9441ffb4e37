//! `tessera feed`: an archive's transactions, whole and in one order, as they arrive.

mod serve;

use std::fmt::{self, Write as _};
use std::io::Write;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use serde_json::json;
use tessera_archive::{Archive, Cursor, Event, Feed, FeedOptions, Transaction};
use tessera_model::{Timestamp, Version};
use tessera_protocol::disk::verdict_of;

use crate::backup::{Access, exit_of, time, to_stdout};
use crate::data::verdict_parts;
use crate::logging::Log;
use crate::output::{note, unescape};

/// How often a feed that makes no progress says why.
const EXPLAINED_EVERY: Duration = Duration::from_secs(10);

/// Follow an archive, and print each transaction once, whole and in the order of versions
///
/// Each line is {"cursor", "at", "version", "id": {"home_key", "uuid"}, "verdict", "writes": [{"key", "value"}]}.
/// Keys and values are base64, and a delete has the value null. A put with a lifetime also has "expires_unix_ms", and no
/// line says when that passes. A line {"resolved", "cursor"} says that every transaction below that time has been printed. Needs no cluster.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tessera feed --from s3://backups/ledger --since 2027-01-08T00:00:00Z
  tessera feed --from s3://backups/ledger --after \"$(cat cursor)\" --part 0/4")]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// The archive: file:///FOLDER, or s3://BUCKET/PREFIX with the usual AWS_* variables
    #[arg(long, value_name = "URL", required = true)]
    from: Option<String>,
    #[command(flatten)]
    access: Access,
    /// Begin with the first transaction that an export at this time lacks [default: the oldest time that can be exported]
    #[arg(long, value_name = "TIME", value_parser = time::parse)]
    since: Option<Timestamp>,
    /// Go on after the line that had this cursor
    #[arg(long, value_name = "CURSOR", conflicts_with = "since")]
    after: Option<Cursor>,
    /// End once every transaction below this time has been printed [default: never]
    #[arg(long, value_name = "TIME", value_parser = time::parse)]
    until: Option<Timestamp>,
    /// Only the writes to keys that begin so, and the transactions that have such a write or home key; may be repeated
    #[arg(long, value_parser = unescape)]
    prefix: Vec<Bytes>,
    /// Only this share of the transactions, counted from 0, so that N consumers can divide the work
    #[arg(long, value_name = "I/N", default_value = "0/1", value_parser = parse_part)]
    part: (u32, u32),
    #[command(flatten)]
    gaps: Gaps,
}

/// What a feed does where the archive lacks writes.
#[derive(clap::Args)]
struct Gaps {
    /// Go on past a gap, where transactions may be missing or lack writes. The error that stops a feed there names the mark
    #[arg(long, value_name = "MARK", value_parser = time::parse)]
    acknowledge: Option<Timestamp>,
    /// Fail at a gap once the nodes that could fill it have been silent for so long. The feed can then be followed again [default: 5m]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    patience: Option<Duration>,
}

impl Gaps {
    fn options(&self) -> FeedOptions {
        let usual = FeedOptions::default();
        let silence_max = self.patience.unwrap_or(usual.silence_max);
        FeedOptions { acknowledged: self.acknowledge.unwrap_or_default(), silence_max, ..usual }
    }
}

#[derive(clap::Subcommand)]
enum Command {
    Serve(Box<serve::Args>),
}

impl Args {
    /// A server has one.
    pub fn log(&self) -> Option<&Log> {
        self.command.as_ref().map(|Command::Serve(args)| &args.log)
    }
}

pub async fn run(args: Args) -> Result<()> {
    let Args { command, from, access, since, after, until, prefix, part: (part, parts), gaps } = args;
    if let Some(Command::Serve(args)) = command {
        return serve::run(*args).await;
    }
    let options = gaps.options().selecting(&prefix, part, parts);
    let work = move || {
        let archive = Archive::open(&from.expect("the flag is required"), access.options())?;
        let start = after.or(since.map(|time| Cursor::since(archive.cluster(), time)));
        let (feed, until) = (archive.follow(start, options)?, until.unwrap_or(Timestamp::MAX));
        if feed.cursor().next_time() >= until {
            return Ok(());
        }
        to_stdout(|stdout| follow(feed, until, stdout))
    };
    tokio::task::spawn_blocking(work).await?
}

fn follow(mut feed: Feed, until: Timestamp, stdout: &mut impl Write) -> Result<()> {
    let (mut news_at, mut line) = (Instant::now(), String::new());
    loop {
        let resolved = match feed.poll() {
            Ok(Event::Transaction(transaction)) if transaction.cursor.version.at < until => {
                spell(&mut line, &transaction)?;
                stdout.write_all(line.as_bytes())?;
                continue;
            }
            Ok(Event::Transaction(_)) => Ok(until),
            Ok(Event::Resolved(time, _)) => Ok(time.min(until)),
            Ok(Event::Waiting(wait)) => Err(wait.to_string()),
            Err(error) if error.may_pass() => Err(error.to_string()),
            Err(error) if let Some(exit) = exit_of(&error) => {
                return Err(exit.because(error.for_follower("tessera feed")));
            }
            Err(error) => return Err(error.into()),
        };
        if let Ok(time) = resolved {
            let cursor = Cursor::since(feed.cursor().cluster, time).to_string();
            writeln!(stdout, "{}", json!({"resolved": time.to_string(), "cursor": cursor}))?;
        }
        stdout.flush()?;
        match resolved {
            Ok(time) if time == until => return Ok(()),
            Ok(_) => news_at = Instant::now(),
            Err(obstacle) if news_at.elapsed() >= EXPLAINED_EVERY => {
                note(format_args!("waiting, since {obstacle}"));
                news_at = Instant::now();
            }
            Err(_) => sleep(Feed::PAUSE),
        }
    }
}

/// Nothing in a line needs escaping.
pub fn spell(line: &mut String, Transaction { cursor, outcome, writes }: &Transaction) -> fmt::Result {
    let field = |line: &mut String, start: &str, bytes: Option<&[u8]>| {
        line.push_str(start);
        let Some(bytes) = bytes else { return line.push_str("null") };
        line.push('"');
        BASE64_STANDARD.encode_string(bytes, line);
        line.push('"');
    };
    line.clear();
    write!(line, r#"{{"cursor":"{cursor}"#)?;
    // A cursor ends with its version.
    let version = line.len() - 2 * Version::BYTES..line.len();
    write!(line, r#"","at":"{}","version":""#, cursor.version.at)?;
    line.extend_from_within(version);
    line.push_str(r#"","id":"#);
    match outcome {
        Some((id, _)) => {
            field(line, r#"{"home_key":"#, Some(&id.home));
            write!(line, r#","uuid":"{}"}}"#, uuid::Uuid::from_bytes(id.uuid.0))?;
        }
        None => line.push_str("null"),
    }
    let verdict = outcome.as_ref().and_then(|(_, row)| verdict_of(row));
    let verdict = verdict.map_or("committed", |verdict| verdict_parts(verdict).0);
    line.extend([r#","verdict":""#, verdict, r#"","writes":["#]);
    for (index, (key, value, expiry)) in writes.iter().enumerate() {
        field(line, if index == 0 { r#"{"key":"# } else { r#",{"key":"# }, Some(key));
        field(line, r#","value":"#, value.as_deref());
        if expiry.is_set() {
            write!(line, r#","expires_unix_ms":{}"#, expiry.unix_ms())?;
        }
        line.push('}');
    }
    line.write_str("]}\n")
}

fn parse_part(text: &str) -> Result<(u32, u32), &'static str> {
    let numbers = text.split_once('/').and_then(|(part, parts)| part.parse().ok().zip(parts.parse().ok()));
    numbers.filter(|(part, parts)| part < parts).ok_or("write one of 0/4, 1/4, 2/4 and 3/4, or the like")
}
