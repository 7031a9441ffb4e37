//! The time that a restore or an export takes if it is given none, and the writes that it lacks.

use std::thread::sleep;
use std::time::Instant;

use anyhow::Result;
use tessera_archive::{Archive, Beyond, End, raggedness};
use tessera_model::{Span, Timestamp};
use tessera_node::ArchivedSettings;

use super::time;
use crate::exit::Exit;
use crate::output::note;

/// Further spans are only counted.
const SPANS_MAX: usize = 50;
const LATER_WRITES: &str = "the archive has later writes, but not for all keys, so no cut has them. Let the other \
                            ranges ship theirs if they still can";

/// It gives up later writes only at the archive's ragged end, and says so.
pub fn newest(archive: &Archive) -> Result<Timestamp> {
    let End { at, is_closed, beyond } = archive.end(ArchivedSettings::last_tick(archive)?)?;
    let shown = time::show(at);
    let refuse = |why: String, details: String| {
        Err(Exit::Refused.because(format!("{why}, or give up all after {shown} with --at {at}{details}")))
    };
    match beyond {
        Beyond::Gap(gap) => {
            let why =
                format!("{gap}, so the later ones cannot be restored; put the objects back below slices/");
            return refuse(why, String::new());
        }
        Beyond::Writes(reaches) => {
            return refuse(LATER_WRITES.into(), describe(&reaches));
        }
        Beyond::RaggedEnd => note(format_args!(
            "some writes of the seconds after {shown} are left out, since not all ranges have shipped theirs"
        )),
        Beyond::Nothing => {}
    }
    if archive.is_import()? {
        note("the archive is an import, and has all of its rows");
    } else if is_closed {
        note(format_args!(
            "the archive was closed by `tessera backup stop`, and ends at {shown}; it lacks any later write"
        ));
    } else {
        note(format_args!(
            "the archive was not closed after its last write, or before cluster version 9; it lacks whatever was confirmed after {shown}"
        ));
    }
    Ok(at)
}

/// Says which keys hold back the newest time, if the others have later writes and they are not catching up.
pub fn held_back(archive: &Archive) -> Result<Option<String>> {
    let tick = ArchivedSettings::last_tick(archive)?;
    let (mut end, began) = (archive.end(tick)?, Instant::now());
    // A range that is catching up ships something in that time.
    let (first, patience) = (end.at, raggedness(tick) * 2);
    while let Beyond::Writes(reaches) = &end.beyond
        && end.at == first
    {
        if began.elapsed() >= patience {
            return Ok(Some(format!("{LATER_WRITES}{}", describe(reaches))));
        }
        sleep(patience / 4);
        end = archive.end(tick)?;
    }
    Ok(None)
}

fn describe(reaches: &[(Span, Timestamp)]) -> String {
    let mut words =
        String::from(". `tessera export --prefix P --at TIME` can save the later rows. The writes end");
    for (Span { start, end }, at) in reaches.iter().take(SPANS_MAX) {
        words += &format!("\n  at {at} ({}) for the keys from {start:?} to {end:?}", time::show(*at));
    }
    if reaches.len() > SPANS_MAX {
        words += &format!("\n  and no earlier for {} further spans", reaches.len() - SPANS_MAX);
    }
    words
}
