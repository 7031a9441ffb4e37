//! `tessera import`: the lines of an export, or the rows of a quiet cluster, made into a new archive.

mod cluster;
mod traffic;

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use hex::FromHex;
use serde::Deserialize;
use serde_json::json;
use tessera_access::CLIENT_PORT;
use tessera_api::checked_key;
use tessera_archive::{Import, Location};
use tessera_model::{Key, Timestamp, VALUE_BYTES_MAX, Version};

use crate::backup::{Access, Counts, time};
use crate::common::Common;
use crate::exit::{self, Exit};
use crate::founding::CLOCK_TOLERANCE;
use crate::output::{count, note};

/// Room for the largest row, even if its slashes are escaped.
const LINE_BYTES_MAX: usize = 4 * VALUE_BYTES_MAX;
/// Timestamps stay ahead for long after the clocks were wrong. But a cluster orders every transaction after its rows'
/// versions, so those must leave it room.
const LEAD_MAX: Duration = Duration::from_hours(100 * 365 * 24);

/// Make a new archive of the lines that `tessera export` prints, or of a running cluster's rows
///
/// The lines may come in any order, and may leave out the version. Nothing is written until all have been checked.
/// An import that is run again skips what it had stored. Temporary files take up to twice as much as the rows.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tessera import rows.jsonl --to s3://backups/imported
  tessera import --from-cluster old1.internal:7401 --to s3://backups/imported")]
pub struct Args {
    /// The lines, or - for standard input
    #[arg(required_unless_present = "from_cluster")]
    file: Option<PathBuf>,
    /// Read the rows from these nodes instead, which may be of any build. It fails if anything is written meanwhile
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', conflicts_with = "file")]
    #[arg(value_parser = crate::address::listed::<CLIENT_PORT>)]
    from_cluster: Vec<String>,
    /// Go on though that cluster's system range has no majority, or its nodes cannot tell other readers from writers
    ///
    /// Its latest revocations, or a row that a writer moves, may then be lost.
    #[arg(long, requires = "from_cluster")]
    force: bool,
    /// Where there is no archive yet: file:///FOLDER, or s3://BUCKET/PREFIX with the usual AWS_* variables
    #[arg(long, value_name = "URL")]
    to: String,
    #[command(flatten)]
    access: Access,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with a key and a value")]
struct Line<'a> {
    #[serde(borrow)]
    key: Cow<'a, str>,
    #[serde(borrow)]
    value: Cow<'a, str>,
    version: Option<String>,
}

pub async fn run(Args { file, from_cluster, force, to, access }: Args, common: &Common) -> Result<()> {
    to.parse::<Location>()?;
    let meant = common.cluster;
    let work = Counts::show(move |counts| {
        let mut import = Import::new(access.options());
        match file {
            Some(file) => read(&file, &mut import, counts)?,
            None => cluster::read(&from_cluster, meant, force, &mut import, counts)?,
        }
        let on_row = || {
            exit::note_change();
            counts.add_row()
        };
        Ok((import.finish(&to, time::now(), on_row)?, counts.rows()))
    });
    let (at, rows) = work.await?;
    if at > time::now() + CLOCK_TOLERANCE {
        note(format_args!(
            "the versions reach {}, which is ahead of this machine's clock; a restored cluster's timestamps begin there",
            time::show(at)
        ));
    }
    common
        .print(json!({"at": at.to_string(), "rows": rows}), format_args!("Imported {}.", count(rows, "row")));
    Ok(())
}

fn read(file: &Path, import: &mut Import, counts: &Counts) -> Result<()> {
    let unreadable = |error| Exit::Invalid.because(format!("cannot read {}: {error}", file.display()));
    let input: Box<dyn Read> = if file == Path::new("-") {
        Box::new(io::stdin())
    } else {
        Box::new(File::open(file).map_err(unreadable)?)
    };
    let (mut input, mut line) = (BufReader::with_capacity(256 << 10, input), Vec::new());
    let (latest, mut has_rows) = (time::now() + LEAD_MAX, false);
    while input.by_ref().take(LINE_BYTES_MAX as u64 + 1).read_until(b'\n', &mut line).map_err(unreadable)? > 0
    {
        let number = counts.add_input();
        let wrong = |why| Exit::Invalid.because(format!("line {number}: {why:#}; nothing was written"));
        if let Some((key, value, version)) = parse(&line, latest).map_err(wrong)? {
            import.push(number, &key, &value, version)?;
            has_rows = true;
        }
        line.clear();
    }
    if !has_rows {
        return Err(
            Exit::Invalid.because("there are no rows, as after an export that failed; nothing was written")
        );
    }
    Ok(())
}

/// `None` for a blank line.
fn parse(line: &[u8], latest: Timestamp) -> Result<Option<(Key, Vec<u8>, Version)>> {
    // To drop this line would drop the row that follows the zeros.
    ensure!(
        !(line.ends_with(b"\"}\n") && line.windows(2).any(|pair| pair == b"\0{")),
        "an export was cut short, and another has written behind it; do not mend this file, but export all of it again"
    );
    ensure!(line.len() <= LINE_BYTES_MAX, "it is longer than any row's");
    let text = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line).trim_ascii_end();
    if text.is_empty() {
        return Ok(None);
    }
    let Line { key, value, version } = serde_json::from_slice(text).map_err(|error| {
        let has_claim = text.contains(&0) || text.starts_with(b"{{");
        let hint = if error.is_eof() || has_claim { ", as when an export was cut short" } else { "" };
        anyhow!(error.to_string().replace(" at line 1 ", " at ") + hint)
    })?;
    let key = checked_key("the key", &BASE64_STANDARD.decode(&*key).ok().context("the key is not base64")?)?;
    let value = BASE64_STANDARD.decode(&*value).ok().context("the value is not base64")?;
    ensure!(
        value.len() <= VALUE_BYTES_MAX,
        "the value has {} bytes; the limit is {VALUE_BYTES_MAX}",
        value.len()
    );
    let version = match version {
        Some(text) => Version::from_bytes(
            FromHex::from_hex(text).ok().context("the version is not 48 hexadecimal digits")?,
        ),
        None => Version { at: Timestamp(1), ..Version::default() },
    };
    ensure!(version.at <= latest, "the version lies in the future, by over a century; leave it out");
    Ok(Some((key, value, version)))
}
