//! Keeps a note in the archive while this node is behind with its slices.
//!
//! A holder with a shorter log may ship later times first. Without the note, a feed would take the times before those for lost.

use std::thread;
use std::time::Duration;

use tessera_archive::{Archive, Note, NoteKind, Result};
use tessera_map::ClusterVersion;
use tessera_model::Timestamp;
use tessera_store::Changelog;

use super::Link;

/// A node is behind if it still owes what it owed so many ticks ago, and at least as many seconds.
const ROUND_TICKS: u32 = 2;
/// Feeds believe a note only while it is renewed, since its node may have died.
const RENEWAL_ROUNDS: u64 = 5;

pub(super) fn keep_noted(link: &Link) {
    let (mut owed_until, mut notes) = (Timestamp(0), Vec::new());
    for round in (0..).take_while(|_| link.line.lock().inbox.is_some()) {
        thread::sleep(
            link.archive.get().map(Archive::tick).unwrap_or_default().max(Duration::from_secs(1))
                * ROUND_TICKS,
        );
        let may_note = link.map.lock().version() >= ClusterVersion::V9;
        let Some(archive) = link.archive.get().filter(|_| may_note) else { continue };
        let owed = link.with_log(Changelog::unshipped_times).flatten();
        let overdue = owed.as_ref().map(|times| times.start).filter(|&start| start < owed_until);
        owed_until = owed.unwrap_or_default().end;
        if overdue.is_none() || notes.is_empty() || round % RENEWAL_ROUNDS == 0 {
            let content = format!("node {}, round {round}", link.me);
            if let Err(error) = replace(archive, &mut notes, overdue, &content) {
                tracing::debug!(%error, "the archive is not told what this node has yet to ship");
            }
        }
    }
}

fn replace(
    archive: &Archive,
    notes: &mut Vec<Note>,
    overdue: Option<Timestamp>,
    content: &str,
) -> Result<()> {
    let outdated = notes.len();
    if let Some(start) = overdue {
        notes.push(archive.put_note(NoteKind::Owed, start.0, content.as_bytes())?);
    }
    archive.delete_notes(&notes[..outdated])?;
    notes.drain(..outdated);
    Ok(())
}
