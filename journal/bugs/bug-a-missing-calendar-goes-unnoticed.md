# An archive without its last calendars passed, and its export had rows that had gone

Status: fixed.

**Found by** an independent, model-run test of lifetimes.

**How it showed.** A live archive was copied with `notes/` 20 s before `slices/`, under a retention of a minute. `backup verify` passed, and the export of the newest time had expired rows that a scan no longer found.

**Cause.** The last [calendar](../decisions/one-age-for-each-timestamp.md) spoke for all later times, as it must while the horizon stands still. Nothing told that from calendars that are missing.

**Fix.** A calendar speaks only for the times that no step can change: those that it has settled, and those within its limit. Whoever stores slices that end later first stores a note below `notes/stall/`, which says that the calendar still held then. Without one, `verify`, exports and restores fail, and name the last time that works. A slice that names its calendar would have needed a new form of every head, and of joined objects.

**Cost.** Nothing while the horizon is on time. While it lags or timestamps lead, each node stores one more small object in each tick, unless steps come within 3 s of each other. `prune` deletes those. A copy that lacks its newest calendars is refused even if no row has a lifetime. One that lacks all of them is still taken for an archive of version 10.

**Tests.** `lifetimes::an_archive_without_its_newest_calendars_fails_verify_and_brings_no_row_back`, and `a_horizon_that_stood_still_is_told_from_calendars_that_are_missing`.
