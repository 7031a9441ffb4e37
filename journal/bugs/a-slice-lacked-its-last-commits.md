# A slice lacked its last four commits

Status: fixed. [The last section](#the-cause) has a cause that fits all that was seen, though that run's logs are gone.

[The promise check](../measurements/promise-checks.md) found it with seed 1101305, in a cluster that went from 0.9.0 to 1fc18a0c, back and up again. `tessera backup verify` ended with 1, since two nodes' slices disagreed.
The archive then restored nothing after that period began, and `prune` refused. No answer was wrong, and no node lost a row.

**Had that node been the only one to ship those times, the archive would have lacked answered commits without a word.** Here two others had shipped them too.

## What is known

Times are seconds after 1799587000. The cluster was at version 9, the range had five replicas, and a tick was 250 ms. One other node's clock was two days ahead.

| time | event |
|--:|---|
| 18.84 | The last commit that the slice has. |
| 18.963 to 18.990 | Four chained transfers over three ranges get their timestamps. The three that we looked up were answered by 19.2. |
| 19.45 | Node 5, their coordinator and a third replica are paused for about a second. |
| 21.0 | Node 5 is killed, and starts again on the new build. Its replay ends at 23.89. |
| 22.4 | The range has split without it. |
| 23.98 | Its log of the range begins again, so it has taken a copy. |
| 28.6 | It goes back to 0.9.0, and all nodes lose power. |
| 74 | It restarts once more on 0.9.0, no longer knows what is archived, and ships its whole log. |

Its slice for 9.0 to 19.0 lacks all eleven writes of those four transfers, outcomes too, and equals the other's in the rest. No other pair of slices in the archive disagreed.
The log's new beginning outlasted the power cut, so the new build had written that part of the log, and 0.9.0 cut the slice from it. The data folder was gone when we looked.

## Guesses

| guess | what speaks against it |
|---|---|
| The four were exceptions of a floor at 19.0, and `Draft::of` in `catch_up/intact.rs` vouched for them at the copy. | By reading, it stops at an exception of a retired generation. About 1,100 simulated stories held: three or five replicas, version 9 or 10, a stuck attempt, a pause or delay, a kill, a split, a copy, and then the whole log shipped. |
| The power cut took the end of one segment and left the next. | A start syncs the log, and each head names the checksum before it. |
| The replay after the kill did not give the log these writes, and the first mark then vouched for them. | Nothing. The simulator does not run `node/src/replay.rs`. We saw no fault in it. |
| Release 0.9.0 misreads something in the new build's log. | At version 9 the forms are the same, by reading. It was not tried. |

Nothing was changed, since a log that claims less where no cause is known would bring gaps back and might cure nothing.

## The second search

**It did not come again, and nothing in the product was changed.**

Only slices that were shipped had ever been checked, in the simulator too. A replica that was away hardly ever ships, so its
log, the only kind in doubt here, was the least tested. Now all that a log vouches for is cut and checked.

- The simulator holds each log against its ledger at every start, before every trim, and at the end of a run.
- `tessera-harness logs` cuts the logs of running nodes about once a second, with two sizes of order, and compares all slices with each other.
- `scripts/upgrade/faults.py` plays the story above under that, on seven nodes with five replicas, one clock two days ahead, and ext4 disks that
  lose what is unsynced. At each start a node draws 0.9.0 or the new build.

All runs below were of ec2cf762 and, unless they say otherwise, at version 9. For most, the build also printed what `Draft::of` met.

| runs | what they had | false slices |
|---|---|--:|
| 9 runs of `faults.py`, of 3 minutes, at 40 to 160 transfers a second, with 1 to 3 lanes | 179 kills after a pause of three nodes, 537 splits without the node, and 167 power cuts of a node. The new build drafted 360 copies for stale rows, **but only 4 beside an exception that was lacking.** A write was found in a further log 2.7 million times. | 0 |
| 2 runs of its first form | 39 such kills, but few copies: one change of a range in each round was too little, and merges waited for the node. | 0 |
| The promise check with seed 1101305, from 0.9.0, with 28 kinds of fault and no wrong rows | 46,208 commits, 20 changes of a node's build, and 5,535 stretches of logs. | 0 |
| The same again | The comparison ended after 3 of 8 minutes, on a body that was too short. It had probably read a deleted file while that was being freed, and now skips those. | 0 |
| 7,000 seeds, each with splits, crashes and stalled attempts | 1.9 million marks, 14,259 copies, and 254,575 slices of whole logs. In 4,000 of them, 486 copies were drafted for stale rows, 61 beside an exception that was lacking. | 0 |
| 400 seeds with all faults, and 70 each of seven other kinds at their own versions | | 0 |

Faults were planted to show that these runs could have found it:

| planted | simulator | real processes |
|---|---|---|
| The replay gives the log no writes. | not run there | found within 3 rounds |
| `Draft::of` does not stop at an exception that is lacking. | found by 2 of 300 seeds | **not found** in 13 rounds of the first form, which met one such copy |
| An exception of a retired generation counts as applied. | found by a new script, though others ship those times. It is the mutant `C4-retired-exceptions-count-as-applied`. | not run |

So of the four guesses:

- **The replay** is not wrong in any common way. Every restart above went through it, often with the other release's journal.
- **Release 0.9.0** has the same code for coverage and slicing, but for doubted times and lifetimes. The comparison cuts with the new code, so
  0.9.0's own cuts were checked only where `backup verify` had two of them.
- **The power cut** cost no log its middle.
- **`Draft::of`** is right in 61 simulated cases and by a second reading, and has hardly been tried on real processes. It stays the best guess, since it alone
  vouches beyond the last mark, and 19.0 is where a tick's fence would leave a floor.

Also read, with no fault found: the order of marks and writes through lanes, the beginnings of generations, blocks that leave attempts out, patches,
failed and overflowing frames, breaks in the slicer, and the joining of objects. No change between 1fc18a0c and ec2cf762 looks like a cure. The build 1fc18a0c itself was not run again.

Both runs of the promise check broke promise 10 in the same way. While two nodes lost packets, a scan of several ranges got no answer within a minute, though every write did.
The first run also left 11,092 of 79,856 ids unasked or unanswered after two minutes, while answers were still coming. They had four cores of a machine whose load was
over 150, and the first shared those with up to two other clusters. Whether that explains the scan is not known.

## What to do next

Run `tessera-harness logs` beside every check that has a backup and no wrong rows. It keeps all logs when two disagree, and their heads would show
whether a mark or a copy's note vouched for the missing writes. To try `Draft::of` on real processes, a fault must hold one attempt up for longer than a pause does.

## The cause

**Found by** the simulator's audit of whole logs, in seed 159 of the storms that lose ranges, which was run for another change. A replica installed a copy with
`Intact { until: 1486 }`, and its log lacked a commit at 1460. It had been paused as that commit's coordinator, and had then lost power.

1. The range changed. The replica's floor in the old generation stayed at 1417, and it reached 1486 in the new one.
2. The old generation was retired without it. Its rows were now stale, and their frontier rightly kept both floors.
3. The range changed again before the copy came. At each change `end_generations` raises `reached_until` to the least floor of the *open* generations, and only the new one was left.
4. `Draft::of` takes the greater of the frontier's least floor and `reached_until`. So the log vouched for all up to 1486.

The missing commits were no exceptions, but lay above the old floor. That is why every search among exceptions found nothing. The build 1fc18a0c has the same code, which acts at version 9 too.
It fits the first sighting: a paused and killed coordinator, a split without it, a copy, and a slice that ends exactly at a fence. The way back to 0.9.0 played no part.
That the range changed a second time in that run cannot be shown any more.

**Fix.** `reached_until` rises only while the replica has the effects of every retired generation. That needs no new form, and costs only claims that were false or unfounded.
From version 11, [a second log must also bear each slice out](../decisions/two-logs-for-each-slice.md), whatever makes one false.

**A wrong guess.** A quarter of an hour earlier I had suspected this very line, and dropped it because a replica with stale rows reaches no further floor. It does not have to: the floor was reached before.

**Also tried.** The promise check ran on a build of 1fc18a0c with seed 1101305, from 0.9.0, with five replicas. It was stopped after eleven minutes of faults, before its verdict, once the simulator had the cause.

**Test.** `nor_does_a_log_vouch_for_a_missed_generation_after_a_further_change`, with the mutant `C4-reach-of-stale-rows`. Without the fix its slice lacks the last commit and ends at a fence, as the first did.
