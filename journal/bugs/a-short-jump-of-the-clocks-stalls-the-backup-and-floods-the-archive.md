# A short jump of the clocks stalled the backup and flooded the archive

Status: fixed.

**Who found it.** An independent, model-run test of the backups.

**How it showed.** All clocks were 20 years ahead for six seconds. Before the next payment could be shipped, a node had to store an empty object in a new folder for every five minutes of the jump, which makes two million. No write reached the archive or the feed meanwhile.

**Cause.** All slices of an object had to lie in one period, even if they had no write. A cluster that had been off for a long time paid in the same way.

**Fix.** Slices that have no write for more than eight periods go into one *idle* object, below `slices/idle/` (`crates/archive/src/idle.rs`). Cuts, feeds, `verify` and `prune` take it together with each period that it touches, and pass the time between in one step.

**Cost.** This is a new form, in which the older release would see a gap. So nodes write it only at cluster version 9.
Each pass over the archive makes one more listing. So does a feed each time that it begins to wait, and then at every sixteenth poll.

**Before `finalize`.** Version 8 has no way to vouch for such a time but an object for each period. So a node leaves a stretch of over 2,500 empty periods in its log, ships what follows, and raises an alarm.
New bases make the present restorable, and `finalize` fills the stretch with one object. Until then the feed waits there, and the logs are not trimmed. If they pass their budget first, the gap stays. `backups/ticks.rs` tests this.

**Tests.** `idle.rs` among the archive's tests, which also has a sample of the form, `many_periods_without_a_write_are_one_slice_unless_the_shipper_ends_it` in the change log's, and the script of this name in `testing/reproductions/backups`.
