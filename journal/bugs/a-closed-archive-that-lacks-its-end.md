# A closed archive that lacked its end passed for whole

Status: fixed.

An independent, model-run test of the operator's tools found it, with `a-closed-archive-that-lacks-its-end-passes-verify-and-is-restored.py`.
A copy of an archive lacked its last period. `verify` passed, and a restore had 29 of 60 confirmed payments.

**Cause.** Readers looked for the closing note only within the times that they could restore. One beyond those proves a loss, and was ignored.

**Fix.** The times from the slices' end to that note are a gap for `verify`, restores, exports and the feed.

**Cost.** One more listing. An archive of version 8 has no such note, so its copy cannot be checked in this way.

**Test.** `ends::an_archive_that_ends_before_it_was_closed_has_a_gap` among the archive's tests.
