# A slice lacked its last four commits

Status: **open, seen once, and not explained.**

[The promise check](promise-checks.md) found it with seed 1101305, in a cluster that went from 0.9.0 to 1fc18a0c, back and up again. `tessera backup verify` ended with 1, since two nodes' slices disagreed.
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

## What to do next

Only slices that are shipped twice are compared, so a run looks at few of a node's marks. Have the check keep each node's change log, and cut every slice from every log at its end.
