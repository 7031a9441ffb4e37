# Gaps beside stuck attempts

Status: current. It closes what [copies in quick succession](../bugs/copies-in-quick-succession-leave-a-gap.md) left open, and the gap among [the witnesses' storms](witnesses.md#figures).

## The problem

No mark passes a stuck attempt, so everything that a replica logs meanwhile waits for that one attempt. Two things could end the wait before the mark came.

- **A copy brought the attempt.** The straggler never logged its writes, so none of its log since counted. That is a gap if both other logs have a hole at one time, as when the second replica goes down before the first has its copy. A script expected that failure. A new script of random orders of copies and stuck attempts had a gap in 17 of 40 orders.
- **The replica left the range.** One storm of 4,000 had such a gap, and its seed had since begun to pass.

## A copy that brings the attempt

| option | verdict |
|---|---|
| The log travels with the copy | It closes every such gap. But a log is the node's, has up to 8 GiB, and may be parked. Not built. |
| The receiver logs the effects that its source remembers, and so begins at the forgotten floor | The sums of quiet adds follow the source's order, which nobody records. They can be worked back from the final row only as far as the last exact write. Not built. |
| Marks with exceptions for each key | A gap in one key stops the feed as well, and the hot account is that key. Not built. |
| The source looks the attempt up in its own log | That is durable for just as long as needed. But absence proves nothing, since a declined attempt may write nothing here. Not built. |
| Keep the timestamp and ruling, and let the receiver apply the attempt | The receiver drops the body as soon as it hears that the attempt is gone. Applying would also touch the rules for wrong rows. Not built. |
| **Keep the writes, and let the receiver only log them** | Built. |

A replica that forgets an attempt which was an exception, in its own floors or a holder's, keeps its writes for as long as some holder has not reached it. They are journaled, and bounded by 4 MiB. A copy brings them with its end. The receiver adds them up on its old rows in the order of their versions, and logs them just before the install. To the slicer that is an ordinary add that others have passed, so it needed no change. The rows are not touched.

The random orders then had a gap in 0 of 40, and no false sum. It needs cluster version 10. A purge waits for the kept writes as it does for remembered attempts.

The three-second wait before an install stays. It still serves version 9, and two copies followed by a lost disk.

**A wrong guess.** A replica that has executed alone, and dies just as its copy is installed, seemed sure to leave the last half second in no log. It does not: nothing was forgotten without the absent replica, so that one replays remembered blocks, and logs them.

## A leaver

The seed 7104064 still fails when built at `0743b525`, and its trace shows the schedule. Wrong rows were only the cause of a copy. One disk was lost, one replica took a copy, and the third was leaving. An attempt had outlasted the learner's wait for the logs. The joint step then took 121 ms and the last one 45 ms, with fences 192 ms apart. A new generation has no floor until a fence, so the leaver was resolved up to time 0 in both steps, and marked nothing before its log was closed.

The earlier 160 schedules missed it because the shipped grace makes those two steps last 251 ms, and fences come every 250 ms. With a grace of 4 ms the script fails at once.

A generation now counts as resolved up to the fences that a quorum had raised before it was known. C1 already rested on that fact. Nothing is journaled, so a leaver that restarts in those steps may still mark too little.

- **The first version took the parents' floors, and not their fences.** A storm without excuses found that (8200349): an attempt that is slow, and no exception yet, holds a floor below the fence.
- **A removed node can forge fences.** Forged floors go with their generation, but this note outlived it. So the end of a quarantine drops the note.

## Moves that are quicker than proofs

Since marks wait for proofs (W11), a storm had a gap with no fault at all (8400030, among removals). Proofs took 400 ms, and moves 100. Each replica left before its proof was done. A learner had waited only for its own mark, which needs no proof, and took the floors for the others' marks.

Replicas now tell a learner how far they have marked, and it waits until a majority have reached the start of its log, for at most as long as before. To let a leaver mark without its proof would have archived the very sums that W11 keeps out.

## Storms

The monitor excuses a gap if two replicas have lost their logs or taken copies. These runs had an archive and quiet adds.

| run | seeds | result |
|---|--:|---|
| all faults, at `f5448d2f` | 500 | 31 excused gaps in 1,341 settlings |
| the same, with both fixes | 500 | 25 in 1,366; the seeds differ between builds, so this shows little |
| no excuses; crashes, partitions and changes of ranges | 600 | no gap |
| no excuses; also crashes of all nodes, ambushes, tiny limits and slow disks | 2,000 | 2 gaps: the floors above, and the case below |
| the same, with the fences | 1,500 | 2 gaps in which all three replicas took copies: one during a merge, and one not analysed |
| harsh wrong rows | 600 | no failure |
| removals | 500 | 1 gap, from slow proofs |
| all faults, moves alone, and removals, with the wait for marks | 1,100 | no gap |

## What is left

A replica that has missed the end of a generation, or takes half a copy in a merge, no longer knows what its log waits for. Its log then ends before the stuck attempt, as before. So does that of a replica which lacks the body of an attempt that is still stuck, and of one that waits for over 4 MiB of writes. A gap also needs holes at one time in both other logs. `the_last_copy_may_come_after_a_split` expects that failure. Closing it would take kept writes that outlast generations, and floors for each span in the receiver.
