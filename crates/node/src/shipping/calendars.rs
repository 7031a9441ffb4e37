//! What the archive keeps of ages, so that a cut lacks the very rows that its cluster no longer found at that time (L6).

use tessera_archive::{Archive, NoteKind, Result};
use tessera_map::{Calendar, Map};
use tessera_model::{Age, Timestamp};

/// Stores the map's calendar after each step of the horizon. All nodes store the same object.
#[derive(Default)]
pub(super) struct CalendarNote {
    stored: Option<Calendar>,
}

impl CalendarNote {
    /// Call it before slices are stored, so that no cut is whole before its age is known.
    pub fn keep_up(&mut self, archive: &Archive, map: &Map) -> Result<()> {
        if let Some(calendar) = map.calendar().filter(|it| Some(it) != self.stored.as_ref()) {
            let content = postcard::to_stdvec(&calendar).expect("it has only numbers");
            archive.put_note(NoteKind::Calendar, calendar.settled_until().0, &content)?;
            self.stored = Some(calendar);
        }
        Ok(())
    }
}

/// `None` for an import, and for a cluster before version 11.
pub fn archived_age(archive: &Archive, at: Timestamp) -> Result<Option<Age>> {
    let notes = archive.notes(NoteKind::Calendar)?;
    // The later a calendar is, the more it has forgotten.
    let Some(&note) = notes.iter().find(|note| at.0 < note.number).or(notes.last()) else { return Ok(None) };
    let calendar: Calendar = archive.decoded_note(note, |content| postcard::from_bytes(content).ok())?;
    Ok(Some(calendar.age_at(at)))
}
