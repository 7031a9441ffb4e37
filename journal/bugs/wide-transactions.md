# Slow disks shut out wide transactions

Status: fixed.

**How it showed.** With syncs of 300 ms and no shared keys, a third of the writes to one range committed, and 1 to 8% of those to eight ranges, for as long as the disks were slow.
On a slow machine the fault harness failed with "cannot read", since its trial reads all ranges at once.

**Cause.** Where calls have stalled, a crowded coordinator lets one request at a time through to each suspect range or key. A request was refused if any one of its places had such a trial
under way, so a wide one needed all to be free at the same instant. A stalled call that was answered cleared nothing, and so a slow range was treated like a dead one.

**Fix.** Stalled calls that are answered earn credit, in `admission/stalls.rs`. Every four let in three requests that would have been refused, however many places those have. A range that answers
nothing earns nothing. Credit does not get a request past the limit on the calls that may stall at one place. Now 36 to 40% of the narrow writes commit, and 30 to 41% of the wide.

**Test.** `slow_disks_do_not_shut_out_wide_transactions` in `testing/sim/tests/wide.rs`, which fails without the fix.

**Cost.** Credit that slow ranges have earned can be spent on requests for a range that is stuck, at most sixteen in a burst. No format changes.

Someone else measured that in the simulator, with a prompt range, a slow one and a mute one behind one coordinator, at twelve settings. The prompt range's share of commits was at most two points lower than without credit.
With the default limits it was the same, and the slow range's share moved by three points at most.
