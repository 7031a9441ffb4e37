//! What the archive keeps of ages, so that a cut lacks the very rows that its cluster no longer found at that time (L6).

use tessera_archive::{Archive, Error, Note, NoteKind, Result};
use tessera_map::{Calendar, Map};
use tessera_model::{Age, Timestamp};

/// Stores the map's calendar after each step of the horizon. All nodes store the same object.
#[derive(Default)]
pub(super) struct CalendarNote {
    stored: Option<Calendar>,
    /// The notes that were stored give the ages up to this time.
    known_until: Timestamp,
}

impl CalendarNote {
    /// Call it before slices are stored, with their end, so that no cut is whole before its age is known.
    pub fn keep_up(&mut self, archive: &Archive, map: &Map, until: Timestamp) -> Result<()> {
        let Some(calendar) = map.calendar() else { return Ok(()) };
        let put = |kind, number: Timestamp| {
            archive.put_note(kind, number.0, &postcard::to_stdvec(&calendar).expect("it has only numbers"))
        };
        if self.stored.as_ref() != Some(&calendar) {
            put(NoteKind::Calendar, calendar.settled_until())?;
            (self.stored, self.known_until) = (Some(calendar.clone()), calendar.known_until());
        }
        // By this a reader tells a horizon that stood still from calendars that are missing.
        if until > self.known_until {
            put(NoteKind::Stall, until)?;
            self.known_until = until;
        }
        Ok(())
    }
}

/// For one who is no node, before it stores slices that end at that time.
pub fn store_calendar(archive: &Archive, map: &Map, until: Timestamp) -> Result<()> {
    CalendarNote::default().keep_up(archive, map, until)
}

/// For a time that the archive can restore. `None` for an import, and for a cluster before version 11.
pub fn archived_age(archive: &Archive, at: Timestamp) -> Result<Option<Age>> {
    let read =
        |&note: &Note| archive.decoded_note::<Calendar>(note, |content| postcard::from_bytes(content).ok());
    let notes = archive.notes(NoteKind::Calendar)?;
    // The later a calendar is, the more it has forgotten.
    let Some(note) = notes.iter().find(|note| at.0 < note.number).or(notes.last()) else { return Ok(None) };
    let calendar = read(note)?;
    if at <= calendar.known_until() {
        return Ok(Some(calendar.age_at(at)));
    }
    let stalls = archive.notes(NoteKind::Stall)?;
    let Some(stall) = stalls.iter().find(|note| at.0 <= note.number) else {
        let stalled_until = Timestamp(stalls.last().map_or(0, |note| note.number));
        return Err(Error::NoCalendar { at, known_until: calendar.known_until().max(stalled_until) });
    };
    // Its writer may have missed a step.
    Ok(Some(calendar.age_at(at).max(read(stall)?.age_at(at))))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tessera_archive::Options;
    use tessera_map::Settings;
    use tessera_model::ClusterId;

    use super::*;

    const NOTICE: Duration = Duration::from_secs(3);

    fn minutes(minutes: u64) -> Timestamp {
        Timestamp(0) + Duration::from_secs(60 * minutes)
    }

    /// Its horizon is at zero, so every step leaves it lagging.
    fn begin() -> (tempfile::TempDir, Archive, Map) {
        let folder = tempfile::tempdir().unwrap();
        let url = format!("file://{}", folder.path().display());
        let archive = Archive::create(&url, ClusterId(1), Options::new(|_| true)).unwrap();
        (folder, archive, Map::found(ClusterId(1), Settings::default(), vec![], vec![]))
    }

    fn step(map: &Map, now: Timestamp) -> Map {
        let change = map.step_to(map.horizon() + Duration::from_secs(600), now + NOTICE);
        map.advance(&map.draft([&change]).0.unwrap()).unwrap()
    }

    #[test]
    fn a_horizon_that_stood_still_is_told_from_calendars_that_are_missing() {
        let ((_folder, archive, map), mut note) = (begin(), CalendarNote::default());
        let map = step(&map, minutes(9000));
        note.keep_up(&archive, &map, minutes(9005)).unwrap();
        assert_eq!(
            archived_age(&archive, minutes(9005)).unwrap(),
            map.calendar().map(|it| it.age_at(minutes(9005)))
        );

        let later = step(&map, minutes(9010));
        note.keep_up(&archive, &later, minutes(9010)).unwrap();
        assert_eq!(
            archived_age(&archive, minutes(9010)).unwrap(),
            map.calendar().map(|it| it.age_at(minutes(9010)))
        );
        archive.delete_notes(&archive.notes(NoteKind::Calendar).unwrap()[1..]).unwrap();
        let refusal = archived_age(&archive, minutes(9010));
        assert!(
            matches!(refusal, Err(Error::NoCalendar { known_until, .. }) if known_until == minutes(9005))
        );
    }

    #[test]
    #[should_panic(expected = "the age is forgotten")]
    fn an_archive_that_was_away_for_over_a_retention_gets_the_ages_of_that_time() {
        let (_folder, archive, map) = begin();
        let map = step(&map, minutes(9000));
        let later = (1..300).fold(map.clone(), |map, number| step(&map, minutes(9000 + 9 * number)));
        CalendarNote::default().keep_up(&archive, &later, minutes(9005)).unwrap();
        let age = archived_age(&archive, minutes(9005)).unwrap();
        assert_eq!(age, map.calendar().map(|it| it.age_at(minutes(9005))), "the age is forgotten");
    }
}
