# Saying what a loss would stop

Status: current.

**Problem.** A drain of a zone's last node, five replicas on zones of 3, 1 and 1 nodes, and founding on two zones each
gave a zone a majority without a word. `status` warned only afterwards, and left out clusters of two zones and ranges that
were moving. Nothing answered the question that comes before any maintenance: may this site go away now?

**One judge.** `Map::outlasts` says whether a range keeps a quorum in every open generation, and in the set that a copy
leads to. The warnings ask it with all nodes taken as fit. `status --if-lost` counts only replicas that have just reported
themselves current, on a disk that takes writes, and heard by one that remains.

## Looking ahead

| option | verdict |
|---|---|
| Work it out from the sizes of the zones | It takes no time, but is a second judge, and names no ranges. |
| Run the real planner and all its epochs on a copy of the map | Not built. It takes over 300 plans for 10,000 ranges, and four changes for each move. |
| Run the planner's repairs without their caps, and put each range straight at its destination | **Chosen.** 3 ms for a drain, and 0.7 s for three to five, with 600 nodes and 10,000 ranges. |

On 600 random layouts, the foreseen map was exposed exactly when the settled one was.

**A warning, and no refusal.** Giving up a zone is sometimes meant, as when a cluster shrinks, and scripts that do so would
stop working. A drain can be called off and a setting put back, and `--dry-run` shows the warning without the change.

## A wrong guess

We first claimed that each range which keeps its quorum goes on committing. The simulator refuted that at its 48th random
layout. A transfer had been confirmed but not yet applied when the site went, and one of its other ranges stopped. So its
key in the healthy range stayed taken. That is right, and cannot happen if every range outlasts the loss, which is what the
exit code says. The command now tells of such keys, and the test writes to the very same keys only when no range stops.

## Cost

On 600 processes that shared four cores, with 10,000 ranges:

| command | seconds |
|---|---|
| `status --if-lost REGION`, three runs | 0.84, 0.64, 0.62 |
| `status` | 0.84 |
| `node drain --dry-run` | 0.62 |
| `settings --replicas 5 --dry-run` | 1.5 |

The judging itself takes 4 ms for one site, and 31 ms for all.
