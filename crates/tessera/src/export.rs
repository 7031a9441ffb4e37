//! `tessera export`: every row at one moment, from an archive.

pub mod draft;
pub mod frame;

use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use tessera_archive::{Archive, despite_deletions};
use tessera_model::{Age, Cell, Key, Row, Span, Timestamp, Version};
use tessera_node::archived_age;
use uuid::Uuid;

use self::draft::Draft;
use self::frame::{Frame, Header, Nanos, Outcome, Sums};
use crate::backup::{Counts, Source, newest, time, to_stdout};
use crate::output::{count, escape, note, unescape};

/// Print every row as it was at one moment, from an archive
///
/// Each row is a line {"key", "value", "version"}, in key order. Keys and values are base64. No transaction is half in it.
/// The other lines have no "key": a header, the outcomes that an import needs, and a trailer that proves the export whole.
/// Needs no cluster. Temporary files take about as much as was written since the last base.
///
/// Export a large archive in several prefixes side by side, each to its own file, and check each exit code. To resume a
/// printed export, drop what follows its last whole row. Then append an export with the same time and prefix, and that
/// row's key as --after.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tessera export --from s3://backups/ledger --out rows.jsonl
  tessera export --from file:///mnt/archive --at 2027-01-08T00:00:00Z --prefix acct/ | jq -c 'select(.key)'")]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// Write this file instead. It is called FILE.partial until it is whole and on disk
    #[arg(long, value_name = "FILE", conflicts_with = "after")]
    out: Option<PathBuf>,
    #[command(flatten)]
    wanted: Wanted,
}

#[derive(clap::Args)]
struct Wanted {
    /// Has every transaction below this time: nanoseconds since 1970, or RFC 3339 [default: the newest possible]
    #[arg(long, value_name = "TIME", value_parser = time::parse)]
    at: Option<Timestamp>,
    /// Only the keys that begin so. It implies --no-outcomes
    #[arg(long, value_parser = unescape)]
    prefix: Option<Bytes>,
    /// Resume an export that was stopped: the key of its last whole row, as it stands there
    ///
    /// It prints the rest of that export, whose trailer counts the earlier rows too. So it still reads those.
    #[arg(long, value_name = "BASE64", requires = "at")]
    #[arg(value_parser = |text: &str| BASE64_STANDARD.decode(text).map(Bytes::from))]
    after: Option<Bytes>,
    /// Read no outcomes, which is faster. A cluster that is restored from an import of it takes no write until an hour after its time
    // Off by default for that hour's sake. Turn it on for rows that no cluster will import. See journal/decisions/outcomes-in-imports.md.
    #[arg(long)]
    no_outcomes: bool,
}

pub async fn run(Args { source, out, wanted }: Args) -> Result<()> {
    let draft = out.filter(|path| path != "-").as_deref().map(Draft::create).transpose()?;
    let leaves_nothing = Arc::new(AtomicBool::new(draft.is_none() && wanted.after.is_none()));
    let lacks_header = leaves_nothing.clone();
    let work = source.read(move |archive, counts| {
        let at = wanted.at.map_or_else(|| newest(archive), Ok)?;
        lacks_header.store(false, Relaxed);
        note(format_args!("exporting at {}", time::with_age(at)));
        let Some(draft) = draft else {
            counts.resume_with(format_args!("--at {at} --after KEY_OF_THE_LAST_WHOLE_ROW"));
            return to_stdout(|stdout| {
                write(archive, at, &wanted, stdout, counts).inspect(|()| tell_of_the_end(counts))
            });
        };
        draft.fill(|file| write(archive, at, &wanted, file, counts)).inspect(|()| tell_of_the_end(counts))
    });
    work.await.inspect_err(|_| {
        if leaves_nothing.load(Relaxed) && !io::stdout().is_terminal() {
            _ = to_stdout(|stdout| Ok(write_frame(stdout, Frame::ExportFailed {})?));
        }
    })
}

fn tell_of_the_end(counts: &Counts) {
    note(format_args!("exported {}", count(counts.rows(), "row")));
}

fn write(
    archive: &Archive,
    at: Timestamp,
    wanted: &Wanted,
    to: &mut impl Write,
    counts: &Counts,
) -> Result<()> {
    let Wanted { prefix, after, no_outcomes, .. } = wanted;
    if after.is_none() {
        write_frame(to, Frame::Export(Header { at: Nanos(at), prefix: prefix.as_deref().map(escape) }))?;
        // So an export that fails before its first row is missed among others.
        to.flush()?;
    }
    // The id of a write to some keys may have its home key anywhere.
    let span = span_of(prefix.as_deref().unwrap_or_default());
    let has_outcomes = span == Span::data() && !no_outcomes && !archive.lacks_outcomes()?;
    let cut = despite_deletions(|| {
        if has_outcomes { archive.cut(&span, at) } else { archive.cut_of_values(&span, at) }
    })?;
    // An import lets the older ids expire, so any time would be safe. This one leaves only those of clients whose clocks
    // were ahead, and lets no new id expire if the cluster's were.
    let outcomes_since = cut.horizon().max(at.min(time::now()));
    // Without a calendar, this machine's clock must keep a cut at which the cluster's were ahead from losing rows.
    let archived_age = despite_deletions(|| archived_age(archive, at))?;
    let age = archived_age.unwrap_or(Age(at.min(time::now())));
    let (mut sums, mut line) = (Sums::default(), String::new());
    for row in cut {
        match row? {
            (Cell::Value(_), row) if row.expiry.has_passed(age) => {}
            (Cell::Value(key), row) => {
                sums.add_row(&key, &row.value, row.version, row.expiry);
                if after.as_deref() < Some(&key[..]) {
                    spell(&mut line, &key, &row);
                    to.write_all(line.as_bytes())?;
                    counts.add_row();
                }
            }
            (Cell::Outcome(id), row) if id.uuid.time() >= outcomes_since => {
                let [home_key, record] =
                    [&id.home[..], &row.value].map(|bytes| BASE64_STANDARD.encode(bytes));
                write_frame(
                    to,
                    Frame::Outcome(Outcome { home_key, uuid: Uuid::from_bytes(id.uuid.0), record }),
                )?;
                sums.add_outcome(&id, &row.value);
            }
            (Cell::Outcome(_), _) => {}
        }
    }
    let repeated = archived_age.filter(|_| !has_outcomes).map(|_| at);
    write_frame(to, Frame::ExportEnd(sums.trailer(has_outcomes.then_some(outcomes_since), repeated)))?;
    Ok(to.flush()?)
}

fn write_frame(to: &mut impl Write, frame: Frame) -> io::Result<()> {
    to.write_all((serde_json::to_string(&frame)? + "\n").as_bytes())
}

fn span_of(prefix: &[u8]) -> Span {
    let last = prefix.iter().rposition(|&byte| byte < 0xFF);
    let end = last.map_or(Span::data().end, |last| Key::new([&prefix[..last], &[prefix[last] + 1]].concat()));
    Span { start: Key::new(prefix), end }
}

/// Nothing in a row's line needs escaping.
fn spell(line: &mut String, key: &[u8], row: &Row) {
    let mut version = [0; 2 * Version::BYTES];
    hex::encode_to_slice(row.version.to_bytes(), &mut version).expect("a byte has two digits");
    r#"{"key":""#.clone_into(line);
    BASE64_STANDARD.encode_string(key, line);
    line.push_str(r#"","value":""#);
    BASE64_STANDARD.encode_string(&*row.value, line);
    line.extend([r#"","version":""#, str::from_utf8(&version).expect("digits are text"), "\""]);
    if row.expiry.is_set() {
        line.extend([r#","expires_unix_ms":"#, &row.expiry.unix_ms().to_string()]);
    }
    line.push_str("}\n");
}
