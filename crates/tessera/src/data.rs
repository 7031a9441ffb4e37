//! Reading and writing by hand. Every command is one transaction through the Rust client, except that
//! a long scan is one for each page, or reads a snapshot.

mod id;
mod lifetime;
mod script;
mod snapshot;
mod step;

use std::io;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use serde_json::{Value, json};
use tessera_api::limits::SCAN_ENTRIES_MAX;
use tessera_api::push_escaped;
use tessera_client::{
    Cause, Client, ClusterId, Entry, Error, Options, Receipt, RequestId, Scan, Transaction, Verdict, Version,
    format_cluster,
};
use tonic::Code;

use self::id::{id_text, request_id};
use self::step::Step;
use crate::certificate;
use crate::common::Common;
use crate::exit::Exit;
use crate::output::{escape, note, unescape};

const USUAL_LIMIT: u32 = 100;
const TXN_HELP: &str = "\
Steps:
  if KEY exists    if KEY = VALUE     if KEY >= NUMBER    if KEY version HEX
  if KEY absent                       if KEY <= NUMBER    [stamped-]before UNIX_MS
  get KEY          put KEY VALUE      add KEY NUMBER      scan START END LIMIT
  delete KEY       append KEY VALUE   quiet-add KEY NUMBER  put-for DURATION KEY VALUE

Guards are tested on the state before the operations.
On standard input, a line that begins with # is a comment. None may follow a step, so in a value, a # beside a space is written \\x23.
A space in a key, or at either end of a value, is written \\x20. Other white space in a key needs its bytes' escapes too.
`add` prints the new value. `quiet-add` does not, and so need not wait for other quiet adds to a busy key.
The guard `before` holds if the timestamp of the transaction is earlier than so many milliseconds after 1970.
`stamped-before` is the same without a round trip to other clocks, so a node whose clock is behind can commit it late.
`put-for` is `tessera put --keep-for`. An add or an append fails on a row that has a lifetime.
With --json, a committed write also shows its version.

Example:
  tessera txn 'if alice >= 30' 'add alice -30' 'add bob 30'";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a key's value
    ///
    /// In keys and values, here and in the other commands, \xNN is any byte and \\ is a backslash.
    #[command(after_help = "Example:\n  tessera get greeting")]
    Get {
        #[arg(value_parser = unescape)]
        key: Bytes,
    },
    /// Set a key's value
    #[command(
        after_help = "Examples:\n  tessera put greeting hello\n  tessera put receipts/17 paid --keep-for 90d"
    )]
    Put {
        #[arg(value_parser = unescape)]
        key: Bytes,
        #[arg(value_parser = unescape, allow_negative_numbers = true)]
        value: Bytes,
        /// Have the row go by itself a little after this long [default: keep it for good]
        ///
        /// Until then an add or an append to it fails. `tessera get --json` shows when it goes.
        #[arg(long, value_name = "DURATION", value_parser = lifetime::parse)]
        keep_for: Option<Duration>,
    },
    /// Delete a key
    #[command(after_help = "Example:\n  tessera delete greeting")]
    Delete {
        #[arg(value_parser = unescape)]
        key: Bytes,
    },
    /// List keys and values in order
    #[command(
        after_help = "Examples:\n  tessera scan a m\n  tessera scan --prefix acct/00000042/ --limit 20"
    )]
    Scan(ScanArgs),
    /// Run guards and operations as one transaction
    #[command(after_help = TXN_HELP)]
    Txn {
        /// One step in each argument [default: one in each line of stdin]
        steps: Vec<Step>,
        /// Send it under this id, so that it runs at most once however often the command is run
        #[arg(long, num_args = 2, action = clap::ArgAction::Set, value_names = ["HOME_KEY", "UUID"])]
        id: Vec<String>,
    },
    /// Say what became of a transaction; one that has not run is cancelled, so the answer is final
    ///
    /// The exit code is 0 only if it committed: 6 if it did not and never will, and 5 if that is not known.
    #[command(after_help = "Example:\n  tessera outcome alice 01a2ce8b-d400-7c3e-9b1f-5d0c8e6a4f21")]
    Outcome {
        home_key: String,
        /// Written as hex:UUID, it says that the home key is given in hexadecimal
        uuid: String,
        /// Do not cancel a transaction that has not run
        #[arg(long)]
        peek: bool,
    },
}

#[derive(clap::Args)]
pub struct ScanArgs {
    /// The first key [default: the lowest]
    #[arg(value_parser = unescape)]
    start: Option<Bytes>,
    /// The key before which to stop [default: none]
    #[arg(value_parser = unescape)]
    end: Option<Bytes>,
    /// Only the keys that begin with this
    #[arg(long, value_parser = unescape, conflicts_with = "start")]
    prefix: Option<Bytes>,
    /// The most keys to list [default: 100, or all with --snapshot]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    limit: Option<u32>,
    /// From the last key down
    #[arg(long)]
    reverse: bool,
    /// Read all keys at one moment, however many they are
    #[arg(long)]
    snapshot: bool,
    /// Only the keys that end with this
    #[arg(long, value_parser = unescape, requires = "snapshot")]
    suffix: Option<Bytes>,
}

impl Command {
    /// An earlier command may have sent it, so not even a failure to connect means that nothing changed.
    fn given_id(&self) -> Result<Option<RequestId>> {
        match self {
            Self::Outcome { home_key, uuid, .. } => request_id(home_key, uuid).map(Some),
            Self::Txn { id, .. } if let [home_key, uuid] = &id[..] => request_id(home_key, uuid).map(Some),
            _ => Ok(None),
        }
    }
}

pub async fn run(command: Command, common: &Common) -> Result<()> {
    let id = command.given_id()?;
    // A resend can lose the results of a write, which a person would rather wait for.
    let (slow, tls, cluster) = (Duration::from_millis(500), certificate::tls().cloned(), common.cluster);
    let connected = Client::connect_with(&common.addr, Options { slow, tls, cluster, ..Options::default() });
    let client =
        &connected.await.map_err(|error| failure(id.iter().fold(error, Error::in_asking_about), cluster))?;
    match command {
        Command::Get { key } => {
            let entry = client.get(&key).await.map_err(|error| failure_of(client, error))?;
            let entry =
                entry.ok_or_else(|| Exit::Absent.because(format!("there is no key {}", escape(&key))))?;
            common.print(entry_json(&entry), escape(&entry.value));
            Ok(())
        }
        Command::Put { key, value, keep_for: None } => {
            write(client, Transaction::new().put(key, value), common).await
        }
        Command::Put { key, value, keep_for: Some(keep_for) } => {
            write(client, Transaction::new().put_for(key, value, keep_for), common).await
        }
        Command::Delete { key } => write(client, Transaction::new().delete(key), common).await,
        Command::Scan(args) => scan(client, args, common).await,
        Command::Txn { steps, .. } => txn(client, steps, id, common).await,
        Command::Outcome { peek, .. } => outcome(client, &id.expect("it is given one"), peek, common).await,
    }
}

async fn write(client: &Client, transaction: Transaction, common: &Common) -> Result<()> {
    let receipt = client.transact(transaction).await.map_err(|error| failure_of(client, error))?;
    common.print(receipt_json(&receipt), verdict_parts(receipt.verdict).0);
    committed(receipt.verdict)
}

async fn scan(client: &Client, args: ScanArgs, common: &Common) -> Result<()> {
    let ScanArgs { start, end, prefix, limit, reverse, snapshot, suffix } = args;
    let scan = prefix
        .as_ref()
        .map_or_else(|| Scan::new(start.unwrap_or_default(), end.unwrap_or_default()), Scan::prefix);
    let scan = if reverse { scan.reverse() } else { scan };
    if snapshot {
        return snapshot::scan(client, (prefix, scan, suffix.unwrap_or_default()), limit, common).await;
    }
    let limit = limit.unwrap_or(USUAL_LIMIT);
    let mut pages = client.scan(scan.limit(limit.min(SCAN_ENTRIES_MAX)));
    let (mut entries, limit) = (vec![], limit as usize);
    while entries.len() < limit
        && let Some(page) = pages.next().await.map_err(|error| failure_of(client, error))?
    {
        entries.extend(page);
    }
    let more = entries.len() > limit || pages.has_more();
    entries.truncate(limit);
    let lines: Vec<_> = entries.iter().map(entry_text).collect();
    common.print(
        json!({"entries": Value::from_iter(entries.iter().map(entry_json)), "more": more}),
        lines.join("\n"),
    );
    if more && !common.json {
        note("there are more keys; raise --limit to see them");
    }
    Ok(())
}

async fn txn(client: &Client, mut steps: Vec<Step>, id: Option<RequestId>, common: &Common) -> Result<()> {
    if steps.is_empty() {
        steps = script::read(io::stdin())?;
    }
    let (guards, operations): (Vec<_>, Vec<_>) = steps.iter().partition(|step| step.is_guard());
    let mut transaction = Step::transaction(&steps);
    if let Some(id) = id {
        transaction = transaction.id(id);
    }
    let receipt = client.transact(transaction).await.map_err(|error| failure_of(client, error))?;

    let mut text = verdict_parts(receipt.verdict).0.to_owned();
    let failed = match receipt.verdict {
        Verdict::GuardFailed(index) => guards.get(usize::from(index)),
        Verdict::OperationFailed(index) => operations.get(usize::from(index)),
        Verdict::Committed | Verdict::Cancelled => None,
    };
    text.extend(failed.map(|step| format!(": {step}")));
    text.extend(receipt.replayed.then_some(", when it was first sent"));
    text.extend(receipt.id.as_ref().map(|id| format!(" (id {})", id_text(id))));
    for (operation, result) in operations.iter().zip(&receipt.results).filter(|(step, _)| step.has_result()) {
        text += &format!("\n{operation}:{}", if result.entries.is_empty() { " nothing" } else { "" });
        text.extend(result.entries.iter().map(|entry| format!("\n  {}", entry_text(entry))));
        text.extend(result.more.then_some("\n  and more"));
    }
    common.print(receipt_json(&receipt), text);
    committed(receipt.verdict)
}

async fn outcome(client: &Client, id: &RequestId, peek: bool, common: &Common) -> Result<()> {
    let outcome = if peek { client.peek(id).await } else { client.outcome(id).await.map(Some) };
    let Some(outcome) = outcome.map_err(|error| failure_of(client, error))? else {
        common.print(json!({"verdict": "not seen"}), "not seen");
        return Err(Exit::Unknown.because("the transaction has not run so far, and may still commit"));
    };
    let (verdict, failed_index) = verdict_parts(outcome.verdict);
    let at = failed_index.map(|index| format!(" at index {index}")).unwrap_or_default();
    common.print(
        json!({"verdict": verdict, "failed_index": failed_index, "epoch": outcome.epoch, "version": outcome.version.map(version_text)}),
        format_args!("{verdict}{at}"),
    );
    committed(outcome.verdict)
}

fn committed(verdict: Verdict) -> Result<()> {
    match verdict {
        Verdict::Committed => Ok(()),
        _ => Err(Exit::Declined.because("the transaction did not commit, and applied nothing")),
    }
}

fn failure_of(client: &Client, error: Error) -> anyhow::Error {
    failure(error, Some(client.routing().cluster))
}

/// Any other cluster would call the id cancelled, so the advice names this one.
pub fn failure(error: Error, cluster: Option<ClusterId>) -> anyhow::Error {
    match error {
        Error::Rejected { code: Code::PermissionDenied, .. } => Exit::Denied.because(error),
        Error::Rejected { .. } => Exit::Invalid.because(error),
        Error::NotApplied(Cause::Connection { .. }) => {
            Exit::Unreachable.because(format!("{error}{}", certificate::hint()))
        }
        Error::NotApplied(_) => Exit::Unreachable.because(error),
        Error::Unknown { cause, .. } if cause.is_lasting() => {
            Exit::Unknown.because(format!("the outcome is unknown: {cause}"))
        }
        Error::Unknown { id, cause } => Exit::Unknown.because(format!(
            "the outcome is unknown; learn it with `tessera outcome {}{}` (the last of several tries: {cause})",
            id_text(&id),
            cluster.map(|cluster| format!(" --cluster {}", format_cluster(cluster))).unwrap_or_default()
        )),
    }
}

pub fn verdict_parts(verdict: Verdict) -> (&'static str, Option<u16>) {
    match verdict {
        Verdict::Committed => ("committed", None),
        Verdict::GuardFailed(index) => ("guard failed", Some(index)),
        Verdict::OperationFailed(index) => ("operation failed", Some(index)),
        Verdict::Cancelled => ("cancelled", None),
    }
}

fn receipt_json(receipt: &Receipt) -> Value {
    let (verdict, failed_index) = verdict_parts(receipt.verdict);
    let results = receipt.results.iter().map(|result| {
        json!({"entries": Value::from_iter(result.entries.iter().map(entry_json)), "more": result.more})
    });
    json!({
        "verdict": verdict,
        "failed_index": failed_index,
        "epoch": receipt.epoch,
        "version": receipt.version.map(version_text),
        "id": receipt.id.as_ref().map(|id| json!({"home_key": escape(&id.home_key), "uuid": id.uuid.to_string()})),
        "replayed": receipt.replayed,
        "results": Value::from_iter(results),
    })
}

pub fn version_text(version: Version) -> String {
    hex::encode(version.to_bytes())
}

fn entry_json(entry: &Entry) -> Value {
    let mut shown = json!({"key": escape(&entry.key), "value": escape(&entry.value), "version": hex::encode(&entry.version)});
    if entry.expires_unix_ms != 0 {
        shown["expires_unix_ms"] = entry.expires_unix_ms.into();
    }
    shown
}

fn entry_text(entry: &Entry) -> String {
    let mut text = String::new();
    push_entry(&mut text, entry);
    text
}

fn push_entry(text: &mut String, entry: &Entry) {
    push_escaped(text, &entry.key);
    text.push('\t');
    push_escaped(text, &entry.value);
}
