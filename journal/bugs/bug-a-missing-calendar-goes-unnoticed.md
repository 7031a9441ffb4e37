# An archive without its last calendars passes, and its export has rows that had gone

Status: open.

**Found by** an independent, model-run test of lifetimes.

**How it showed.** A live archive was copied with `notes/` 20 s before `slices/`, under a retention of a minute. `backup verify` passed, and the export of the newest time had expired rows that a scan no longer found.

**Cause.** The last [calendar](../decisions/one-age-for-each-timestamp.md) speaks for all later times, as it must while the horizon stands still. No slice says which calendar it needs.

**Fix.** None was tried. A slice could name its writer's calendar, which is a new form.

**Test.** The reproduction `verify-passes-an-archive-without-its-last-calendars-whose-export-revives-rows.py`.
