//! `tessera export`: every row at one moment, from an archive.

mod output;

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use tessera_archive::despite_deletions;
use tessera_model::{Key, Row, Span, Timestamp, Version};

use self::output::Output;
use crate::backup::{Source, newest, time, to_stdout};
use crate::output::{count, note, roughly, unescape};

/// Print every row as it was at one moment, from an archive
///
/// Each line is {"key", "value", "version"}, in key order. Keys and values are base64. No transaction is half in it.
/// Needs no cluster. Temporary files take about as much as was written since the last base.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tessera export --from s3://backups/ledger > rows.jsonl
  tessera export --from file:///mnt/archive --at 2027-01-08T00:00:00Z --prefix acct/")]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// Has every transaction below this time: nanoseconds since 1970, or RFC 3339 [default: the newest possible]
    #[arg(long, value_name = "TIME", value_parser = time::parse)]
    at: Option<Timestamp>,
    /// Only the keys that begin so
    #[arg(long, value_parser = unescape)]
    prefix: Option<Bytes>,
    /// Resume an export that was stopped: the key of its last whole line, as it stands there
    #[arg(long, value_name = "BASE64", requires = "at")]
    #[arg(value_parser = |text: &str| BASE64_STANDARD.decode(text).map(Bytes::from))]
    after: Option<Bytes>,
}

pub async fn run(Args { source, at, prefix, after }: Args) -> Result<()> {
    let span = span_of(&prefix.unwrap_or_default(), after);
    let work = source.read(move |archive, counts| {
        let at = at.map_or_else(|| newest(archive), Ok)?;
        note(format_args!("exporting at {at} ({}, {} ago)", time::show(at), roughly(time::age(at))));
        let cut = despite_deletions(|| archive.cut_of_values(&span, at))?;
        to_stdout(|stdout| {
            let (mut output, mut line) = (Output::new(stdout.get_ref()), String::new());
            counts.resume_with(format_args!("--at {at} --after KEY_OF_THE_LAST_WHOLE_LINE"));
            for row in cut {
                let (cell, row) = row?;
                line.clear();
                spell(&mut line, cell.key(), &row);
                output.push(&line)?;
                counts.add_row();
            }
            output.finish()?;
            note(format_args!("exported {}", count(counts.rows(), "row")));
            Ok(())
        })
    });
    work.await
}

fn span_of(prefix: &[u8], after: Option<Bytes>) -> Span {
    let last = prefix.iter().rposition(|&byte| byte < 0xFF);
    let end = last.map_or(Span::data().end, |last| Key::new([&prefix[..last], &[prefix[last] + 1]].concat()));
    let next = after.map(|key| Key::new([&key[..], &[0]].concat())).unwrap_or_default();
    Span { start: Key::new(prefix).max(next), end }
}

/// All of a line but its end. Nothing in it needs escaping.
fn spell(line: &mut String, key: &[u8], row: &Row) {
    let mut version = [0; 2 * Version::BYTES];
    hex::encode_to_slice(row.version.to_bytes(), &mut version).expect("a byte has two digits");
    line.push_str(r#"{"key":""#);
    BASE64_STANDARD.encode_string(key, line);
    line.push_str(r#"","value":""#);
    BASE64_STANDARD.encode_string(&*row.value, line);
    line.extend([r#"","version":""#, str::from_utf8(&version).expect("digits are text")]);
}
