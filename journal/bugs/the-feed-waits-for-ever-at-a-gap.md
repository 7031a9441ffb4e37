# The feed waited for ever at a gap

Status: fixed.

An independent, model-run test of the backups found it, with `the-feed-neither-stops-nor-goes-on-at-a-resumed-range.py`.
After `range resume` the feed stood still without an error, and no `--acknowledge` got it past. It did the same at any gap.

**Cause.** Readers looked for a mark in the slices, which nodes never write. They leave a plain gap, and the feed took
every missing slice for a late one.

**Fix.** A feed that stands still searches for a later time that all keys' slices cover. If two searches find one, five
seconds apart, it ends with FAILED_PRECONDITION and names that time as the mark. With the mark acknowledged, it gives
what the archive has below it.

**What lost.** A new base is no sign of a gap, since a stuck range gets one too, and a stopped archive never does.
Skipping the gap's times altogether would drop the whole transactions of all other ranges.

**Cost.** A gap that a node would fill later, when it is back, also ends the feed. Its cursor stays good. A feed that
stands still reads the heads of two periods, ever more seldom, down to once a period.

**Test.** `gaps.rs` among the archive's tests.
