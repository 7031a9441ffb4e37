# A replica that rebooted before and after another disk was disowned waited for that disk

Status: fixed in part.

**This wait is back.** The heir's word, on which the fix below rested, [could lose a write](one-address-two-machines.md) and was withdrawn. `tessera node trust --rebooted` ends the wait.

**How it showed.** `tessera-sim trace 540049233` ended in "a request never ends", at `60d58e0` and at `c293bae`.
A range had the replicas n3, n4 and n8. The machine of n4 came back on an empty disk and joined as n10, and the operator then disowned n4 by force. Meanwhile the machine of n8 lost power three times.
Then n8 waited for n4 as a witness for good, and the range answered nothing, although n10 had run all along. No answer was wrong.

**Cause.** A replica that doubts its disk notes which lost voters it can do without, and on what terms (R14). At its first start, the map of n8 had n4 as lost with a reprieve, so n4 was excused if its heir vouched.
At the second start the loss was final, so n4 was excused outright. `Doubt::join` kept only the entries that were equal in both doubts. So it dropped n4, whom each doubt alone would have excused.

**Fix.** The joined doubt keeps the stricter of the two entries: the voter was excused if the heir vouched. That is exactly the conjunction of the two.
The first doubt is ended on the same word as before, and the second needed no word. Entries that name different boots of an heir are still dropped, since only one of those can be running.

**What was weighed and dropped.** Keeping the later entry would end more waits, and is wrong. The lost disk may have come back and committed a write with the doubted one before it was disowned.

**Tests.** Both are in `testing/sim/tests/schedules/disowning.rs`. `a_range_goes_on_when_a_lost_member_is_disowned_between_two_reboots` replaces the test that ran the seed, and is now expected to fail.
`a_disk_from_before_a_lost_members_return_waits_although_that_member_is_then_disowned` fails with the wrong fix (`R18-disowned-later`). The seed passes.

A second reader tried some 570 random orders of reboots, kills, rollbacks, restarts of the heir and a disowning, most of them after a write that only the lost disk and the one that was set back had. None lost that write.

**Cost.** None. No format or message changes.
