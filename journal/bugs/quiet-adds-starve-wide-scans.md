# Quiet adds starved scans over several ranges

Status: fixed.

The harness's scenario `lossy-majority` failed with seed 557374828, once its workload had quiet adds. One replica is dead, the other two keep losing their links, and a scan of all keys must still get through. None did for 90 s.
Before tallies a trial took 4.5 to 6 s. Seeds and scripts had passed, since their faults end and their last reads come afterwards.

## The cause

[Tallies](../decisions/tallies.md) take an add that is 20 ms late for one in doubt. They then refuse the reads behind it, and withdraw those that wait. A read of one key can try again, and be lucky. But while links are bad some add is always late,
and a scan over several ranges needs luck in all of them at once.

| build | time of a trial |
|---|---|
| as it was | 70, 56, 22, 7 and 6 s, and then over 90 |
| such a scan is neither refused nor withdrawn for a late add | 65 s, and I stopped the run |
| and no later read is fenced while that scan is unconfirmed | 1.2 to 3.1 s, in six trials |
| the same build, with no quiet adds in the workload | 1.8 to 8.9 s, and once 45 s |

These are single runs on a busy host. Only the third had its cores to itself, so the table may overstate the last step's gain.

**My first guess was only half right.** I blamed the refusals. But each node's counters showed 6,000 withdrawn reads and 16,000 fenced scans in about two minutes. A withdrawal raises a fence, which is one timestamp for its generation,
so the small reads' withdrawals kept ending the wide scan before it could be confirmed.

## Options

| | |
|---|---|
| Wait 5 s for every read, as for scans | deletes two timers. But one read behind an add in doubt would stop a hot account for 5 s, which is what tallies are there to prevent |
| Give a read more patience at each try | with many readers that comes to the same |
| Withdraw one attempt, with a promise of its own in place of a fence | the best, since nothing else would be ended. The promise must outlast restarts, rollbacks and forgetting, as a fence does. Not built |
| **Scans over several ranges keep the rules that they had before tallies** | chosen. It is only advice, and no answer depends on it |

## Cost

A scan over several ranges that meets an add in doubt holds the quiet adds behind it for up to 5 s, as it would hold exact ones. Reads in its ranges are not withdrawn meanwhile. Once the add is 5 s old, such scans are refused.
Reads of named keys, and scans within one range, were still refused for as long as some add to their keys was late, which was [mended later](a-balance-cannot-be-read-while-one-node-adds-to-it-late.md).

**Tests.** The two scripts `a_scan_over_several_ranges…`, and the mutants `Q6-wide-scans-yield` and `Q6-fences-wide-scans`.

## The trials are still slower than before

With seed 37002929, on cores that others used too, they took 5 to 62 s with the fix, and 2 to 26 s at `83d66be6`. With withdrawals switched off they were no quicker. The coordinator, whose room was full of stalled calls,
refused three quarters or more of the scan's tries before any replica saw them. That rule is older than tallies, and I left it. On six cores of their own, with another seed, the trials took 3 to 23 s.

## A second reading

Someone who did not write the fix read it for safety, and found no fault. It only grants votes that admission would have refused, and leaves out fences and withdrawals. A read is still withdrawn only once a quorum has fenced it,
and a confirmation still goes by the fence alone. The list of scans is only in memory, and a restart that loses it costs a scan its turn.

A scan is listed before admission has judged it, and leaves the list only when it is confirmed or overdue. So one that was refused can still keep later reads from being fenced for up to 5 s, whenever the replica has no record that shows it as invalid.
That costs time only, and was not played.

The fix also had a gap: [a holder that had not voted for the scan did not list it](wide-scans-withdrawn-without-a-vote.md).
