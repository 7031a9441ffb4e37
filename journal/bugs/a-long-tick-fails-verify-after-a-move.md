# With a long tick, `verify` and `export` failed after a move

Status: fixed.

Two independent, model-run tests found it: one of the fixes to the backup, with `verify-fails-after-a-move-if-the-tick-is-long.py`, and one of the
operator's tools, with `after-a-move-a-sound-archive-with-a-long-tick-fails-verify-and-export.py`. Until a tick of 30 s ended, both commands took a sound archive for one with a lost range.

**Cause.** [The check for a lost range](a-restore-after-a-lost-range-drops-all-later-payments-unasked.md) brought it in. It allowed the ranges' ends to lie five seconds apart,
whatever the tick. But a range that moves ships between ticks.

**Fix.** The limit is two ticks and three seconds, and five seconds at least. Readers take the tick from the archive's period.

**Cost.** With a long tick, a restore leaves out that much without refusing, and says so.

**A changed tick.** The period is that of the first `backup start`, so the commands still refused after a tick was lengthened. The archive's settings, which are JSON and may gain fields, now name a tick that differs.

**Tests.** `ends::the_ragged_end_is_as_long_as_the_tick_needs` among the archive's tests, and `backups/ticks.rs` on real nodes.
