# A holder that had not voted for a wide scan withdrew it

Status: fixed.

CI failed in the harness's `lossy-majority`: for 90 s no read of all ranges was answered. It cost availability only.
With the nodes printing the fate of each try, 45 of about 100 ended as overload because the scan itself was withdrawn, mostly within a second.

## The cause

[A scan over several ranges is not to be withdrawn](quiet-adds-starve-wide-scans.md) until it is overdue, so each holder keeps a list of them. But a holder listed a scan only when admission judged its vote.
One that had fetched the body, was too late to vote, or was not current at the time, took it for a plain read that held up a quiet add. It fenced the scan, and all holders follow any one's fence.
One such holder in any range was enough. The script shows the fetched body. Which of these ways was commonest on real processes was not measured.

## The fix

A holder lists the scan when it lines it up, however the body came. The time counts from when it first heard of the attempt, so a split does not prolong it.

## Figures

Each run was stopped after 70 s. The runs without the fix were of a somewhat older commit, three minutes earlier, and the host's load varied.

| build | cores for a run | runs | tries | withdrawn | answered | seconds that each finished trial took |
|---|--:|--:|--:|--:|--:|---|
| without the fix | 2 | 2 | 40 | 19 | 1 | none; 14 |
| **the fix** | 2 | 1 | 6 | 0 | 6 | 3, 6, 6, 3, 3, 5 |
| and *late* for a scan that is fenced before it arrives | 2 | 1 | 6 | 0 | 6 | 6, 10, 5, 8, 4, 6 |
| and the coordinator retries a withdrawn scan too | 2 | 1 | 6 | 0 | 6 | 9, 6, 7, 5, 4, 6 |
| without the fix | 1 | 4 | 51 | 19 | 2 | 15; none; 18; none |
| the fix | 1 | 1 | 13 | 0 | 1 | 13 |

Neither of the two further rules ever came into play, so both were dropped.

These runs are of `78394fd1`, on a host with a load of about 100. The last two seeds had failed before.

| seed | cores | seconds that each trial took | end |
|---|--:|---|---|
| 732391941 | 2 | 8, 9, 10, 5, 5, 10 | passed |
| 309230070 | 2 | 6, 7, 28, 7, 10, 18 | passed |
| 921269489 | 2 | 7, 10, 15, 7, 6, 6 | passed |
| 956267731 | 2 | 14, 12, 13, **43**, 9, 31 | stopped after 200 s, before its last checks had ended |
| 925900818 | 4 | 8, 5, 5, 7, 6, 7 | passed |
| 953498779 | 4 | 3, 3, 3, 7, 9, 7 | passed |

The same cause [had been guessed before](scans-queue-before-the-lines.md#what-failed), and that change did not help. Why it did not is not known.

**Still open.** On one core the read [still starves](wide-reads-starve-under-overload.md). Its tries end in the node's line, are refused, or run out of time.

**Cost.** A wide scan now holds up the quiet adds behind it for up to 5 s in these cases too, as it was meant to. That was not measured.

**Test.** `a_scan_over_several_ranges_is_not_withdrawn_by_a_holder_that_has_not_voted_for_it`, whose scan fails without the fix.
