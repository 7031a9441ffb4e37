//! The rows of a file. If it has an export's header or trailer, it must have all of that export.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tessera_archive::Import;
use tessera_model::Timestamp;

use super::line::{self, Line};
use crate::backup::{Counts, time};
use crate::exit::Exit;
use crate::export::frame::{Nanos, Sums};
use crate::input::as_utf8;
use crate::output::{count, escape, note};

/// Timestamps stay ahead for long after the clocks were wrong. But a cluster orders every transaction after its rows'
/// versions, so those must leave it room.
const LEAD_MAX: Duration = Duration::from_hours(100 * 365 * 24);
const ROWS_SHOWN: usize = 3;
const BYTES_SHOWN: usize = 60;
const IF_EDITED: &str =
    "To import rows that you have picked or changed, pass only those: jq -c 'select(.key)'";
const IF_RESUMED: &str = "Before you resume an export, drop all that follows its last whole row";

pub fn read(file: &Path, import: &mut Import, counts: &Counts) -> Result<()> {
    let unreadable = |error| Exit::Invalid.because(format!("cannot read {}: {error}", file.display()));
    let input: Box<dyn Read> = if file == Path::new("-") {
        Box::new(io::stdin())
    } else {
        Box::new(File::open(file).map_err(unreadable)?)
    };
    let (mut input, mut text) = (BufReader::with_capacity(256 << 10, as_utf8(input)), Vec::new());
    let (latest, mut exports, mut shown) = (time::now() + LEAD_MAX, Exports::default(), 0);
    while input.by_ref().take(line::BYTES_MAX as u64 + 1).read_until(b'\n', &mut text).map_err(unreadable)?
        > 0
    {
        let number = counts.add_input();
        let wrong = |why| Exit::Invalid.because(format!("line {number}: {why:#}; nothing was written"));
        let line = Line::parse(&text, latest).map_err(wrong)?;
        exports.add(&line);
        match line {
            Line::Row { key, value, version, expiry } => {
                if shown < ROWS_SHOWN && (exports.times.is_empty() || version.is_none()) {
                    show(number, &key, &value);
                    shown += 1;
                }
                import.push(number, &key, &value, version.unwrap_or(Import::FIRST_VERSION), expiry)?;
            }
            Line::Outcome(id, record) => import.push_outcome(&id, &record)?,
            Line::Blank | Line::Header(_) | Line::Trailer(_) => {}
        }
        text.clear();
    }
    exports.check().map_err(|why| Exit::Invalid.because(format!("{why}. Nothing was written")))?;
    exports.describe_to(import);
    Ok(())
}

/// Much plain text, such as `1000`, is base64 too, and only its writer can tell which was meant.
fn show(number: u64, key: &[u8], value: &[u8]) {
    let hint = match str::from_utf8(key).and(str::from_utf8(value)) {
        Ok(_) => "",
        Err(_) => "; if plain text was meant, give it as `key_text` and `value_text`",
    };
    let [key, value] = [key, value].map(|bytes| match bytes.split_at_checked(BYTES_SHOWN) {
        Some((first, [_, ..])) => format!("\"{}\"... ({} bytes)", escape(first), bytes.len()),
        _ => format!("\"{}\"", escape(bytes)),
    });
    note(format_args!("line {number} is read as the key {key} with the value {value}{hint}"));
}

/// The exports that a file has, whose lines may be mixed in any way.
#[derive(Default)]
struct Exports {
    /// One for each header.
    times: Vec<Timestamp>,
    /// One for each trailer.
    outcomes_since: Vec<Option<Timestamp>>,
    promised: Sums,
    /// Rows without a version are no export's, and may be added to one.
    found: Sums,
    has_rows: bool,
}

impl Exports {
    fn add(&mut self, line: &Line) {
        match line {
            Line::Blank => {}
            Line::Header(header) => self.times.push(header.at.0),
            Line::Row { key, value, version, expiry } => {
                self.has_rows = true;
                version.inspect(|&version| self.found.add_row(key, value, version, *expiry));
            }
            Line::Outcome(id, record) => self.found.add_outcome(id, record),
            Line::Trailer(trailer) => {
                self.promised.add_trailer(trailer);
                self.outcomes_since.push(trailer.outcomes_since.map(|Nanos(time)| time));
            }
        }
    }

    fn check(&self) -> Result<()> {
        let (headers, trailers, found, promised) =
            (self.times.len(), self.outcomes_since.len(), self.found, self.promised);
        let rows = count(found.rows as usize, "row");
        if headers + trailers == 0 {
            ensure!(self.has_rows, "there are no rows, as after an export that failed");
        } else if headers > trailers {
            bail!(
                "an export was cut short: the file has {rows}, but lacks a trailer. Export it again, or resume it with --after"
            )
        } else if headers < trailers {
            bail!("an export's beginning is missing: the file has {rows}, but lacks a header. {IF_EDITED}")
        } else if found.rows != promised.rows {
            bail!("the file has {rows} with a version, but {} were exported. {IF_EDITED}", promised.rows)
        } else if found.hash != promised.hash {
            bail!("the rows are not those that were exported, since their hash differs. {IF_EDITED}")
        } else if found.outcomes != promised.outcomes {
            let outcomes = count(found.outcomes as usize, "outcome");
            bail!(
                "the file has {outcomes}, but {} were exported. {IF_RESUMED}. {IF_EDITED}",
                promised.outcomes
            )
        } else if found.outcomes_hash != promised.outcomes_hash {
            bail!("the outcomes are not those that were exported, since their hash differs. Export it again")
        }
        Ok(())
    }

    fn describe_to(self, import: &mut Import) {
        let times = BTreeSet::from_iter(self.times);
        if times.len() > 1 {
            note("warning: the exports are of different times, so a transaction may be half in them");
        }
        times.last().inspect(|&&at| import.reach(at));
        let all: Option<Vec<_>> = self.outcomes_since.into_iter().collect();
        all.into_iter().flatten().max().inspect(|&since| import.has_outcomes_since(since));
    }
}
