# After a brief jump of all clocks, rows stopped going in a range that had been idle

Status: fixed.

**Found by** an independent, model-run test of lifetimes. The [calendar](../decisions/one-age-for-each-timestamp.md) had caused it, so no release has it.

**How it showed.** All clocks were an hour ahead for 4 s. A minute later, scans of one range still found rows that had expired 60 s before.

**Cause.** A step of the horizon counts from its planner's timestamp, and that led by an hour ever after. The idle range's timestamps had not followed, so no step counted for them.

**Fix.** A timestamp that is more than 5 s behind the last step gets the limit of that moment, which already counts for everyone else. Archives and reports still ask the calendar itself. They need a backup, which makes all timestamps follow.

**Failed fixes.** Having every node's timestamps follow the steps passed the tester's script, whose expiries are absolute. But a row that is then put for a lifetime is dated by the lead, and goes a whole jump late. Giving such a range the latest limit was dropped on paper: a coordinator that merely trails would find a row gone before the voters refuse the earlier limit.

**Cost.** A comparison in each attempt.

**Test.** `a_row_goes_on_time_in_a_range_that_was_idle_through_a_brief_jump_of_all_clocks`, with the mutant `L2-left-behind`.
