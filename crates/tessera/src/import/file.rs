//! The rows of a file. If it has an export's header or trailer, it must have all of that export.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::os::fd::AsFd;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, anyhow, bail, ensure};
use tessera_archive::Import;
use tessera_model::Timestamp;

use super::line::{self, Line};
use crate::backup::{Counts, time};
use crate::exit::Exit;
use crate::export::frame::{Nanos, Sums};
use crate::input::{NOT_TEXT, as_utf8};
use crate::output::{count, escape, note};

/// Timestamps stay ahead for long after the clocks were wrong. But a cluster orders every transaction after its rows'
/// versions, so those must leave it room.
const LEAD_MAX: Duration = Duration::from_hours(100 * 365 * 24);
/// Earlier versions were made up by whoever wrote the file.
const YEAR_2001: Timestamp = Timestamp(1_000_000_000_000_000_000);
const ROWS_SHOWN: usize = 3;
const BYTES_SHOWN: usize = 60;
const IF_EDITED: &str =
    "To import rows that you have picked or changed, pass only those: jq -c 'select(.key)'";
const IF_RESUMED: &str = "Before you resume an export, drop all that follows its last whole row";

pub fn read(file: &Path, import: &mut Import, counts: &Counts) -> Result<()> {
    let unreadable = |error| Exit::Invalid.because(format!("cannot read {}: {error}", file.display()));
    let opened = if file == Path::new("-") {
        io::stdin().as_fd().try_clone_to_owned().map(File::from)
    } else {
        File::open(file)
    };
    let opened = opened.map_err(unreadable)?;
    let (mut input, mut text) = (BufReader::with_capacity(256 << 10, as_utf8(&opened)), Vec::new());
    let (latest, mut exports, mut shown) = (time::now() + LEAD_MAX, Exports::default(), 0);
    loop {
        let parsed = match input.by_ref().take(line::BYTES_MAX as u64 + 1).read_until(b'\n', &mut text) {
            Ok(0) => break,
            Ok(_) => Line::parse(&text, latest),
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Err(anyhow!(
                "it is {NOT_TEXT}, or is cut short within a character; save the file as UTF-8, or unpack it if it is compressed"
            )),
            Err(error) => return Err(unreadable(error)),
        };
        let number = counts.add_input();
        let line = parsed
            .map_err(|why| Exit::Invalid.because(format!("line {number}: {why:#}; nothing was written")))?;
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
    exports.describe_to(import, last_written(&opened));
    Ok(())
}

/// Whatever the file holds was read from its cluster before this time.
fn last_written(file: &File) -> Timestamp {
    let modified = file.metadata().ok().filter(|it| it.is_file()).and_then(|it| it.modified().ok());
    let since_1970 = modified.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    // Some tools give every file the time 0.
    let plausible =
        since_1970.map(|age| Timestamp(0) + age).filter(|time| (YEAR_2001..time::now()).contains(time));
    plausible.unwrap_or_else(time::now)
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
    /// Those of the headers, as trailers repeat them.
    repeated_times: Vec<Timestamp>,
    newest_version: Option<Timestamp>,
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
                self.newest_version = self.newest_version.max(version.map(|version| version.at));
                version.inspect(|&version| self.found.add_row(key, value, version, *expiry));
            }
            Line::Outcome(id, record) => self.found.add_outcome(id, record),
            Line::Trailer(trailer) => {
                self.promised.add_trailer(trailer);
                self.repeated_times.extend(trailer.at.map(|Nanos(time)| time));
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
        } else if self.repeated_times.iter().any(|at| !self.times.contains(at)) {
            bail!("a header's time is not the one that was exported. Export it again")
        }
        Ok(())
    }

    fn describe_to(self, import: &mut Import, last_written: Timestamp) {
        // The newest row does not tell the time of the cut, since later transactions may have left none of these rows.
        if self.times.is_empty() && (self.newest_version >= Some(YEAR_2001) || self.found.outcomes > 0) {
            import.reach(last_written);
        }
        let times = BTreeSet::from_iter(self.times);
        if times.len() > 1 {
            note("warning: the exports are of different times, so a transaction may be half in them");
        }
        times.last().inspect(|&&at| import.reach(at));
        let all: Option<Vec<_>> = self.outcomes_since.into_iter().collect();
        // It is in no hash. But no export names an earlier time than its header's, unless that was still to come.
        let least = times.last().map(|&at| at.min(time::now())).unwrap_or_default();
        all.into_iter().flatten().max().inspect(|&since| import.has_outcomes_since(since.max(least)));
    }
}
