# A copy whose install failed on a checksum was deleted

Status: fixed.

**How it showed.** By reading, and then in two tests. The journal has the install of a copy, so the rows that it replaces no longer count, and the copy is all that the node has of its span.
If the replay could not install it, the span was recorded as lost and the copy was deleted. That happened in two ways.

- The copy's seal, or the end of one of its tables, failed its checksum. A failing cable or controller can do that for a while to files that are sound.
- The copy had no fault at all. An install looks for old rows in its span, and a bad block among those was taken for the copy's.

**Cause.** [A copy was kept](unreadable-sector.md) only if a repair had withdrawn one of its files, which it does after a failed read, or for a bad block in a table that is installed already.

**Fix.** A copy that a replay cannot install is kept whatever the reason, with notes of the writes that follow. The end of that very replay tries to take its rows back, and so does every later start.
No row can be stale for it: the notes name the copy and the batch of its install, as before, and whatever is read passes its checksum.

**Tests.** `a_copy_that_failed_a_checksum_is_taken_back_once_it_passes` and `a_sound_copy_is_not_dropped_for_damage_to_the_rows_that_it_replaces` in `crates/store/tests/damage/copies.rs` fail without the fix.
Neither case was played on real processes.

**Cost.** A copy that stays damaged takes its room until its span is replaced. No format has changed.
