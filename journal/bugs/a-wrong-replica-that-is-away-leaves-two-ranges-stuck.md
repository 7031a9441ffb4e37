# A wrong replica that is away leaves two ranges stuck

Status: fixed.

**This bug has since been [fixed](../decisions/going-by-the-winner-of-a-dispute.md).** It needs a wrong row on two replicas, and costs availability only.

**Found by** an independent, model-run test of [the fix for two outvoted replicas](keeping-the-right-replica-leaves-two-ranges-stuck.md).

**How it shows.** One of two wrong replicas is down while the operator keeps the right one, and then returns. With payments to another range in flight, the payer's and the payee's keys stay in doubt although all nodes are up.

**Causes, by reading.** There are two.

1. Both are outvoted, and only one gets its copy. That one no longer takes its word back, so the payee's range counts too few who do. This showed in two runs of three, and in none of three before [tainted replicas stopped abstaining](another-range-goes-by-an-outvoted-replica.md). Stopping the node that is still refilling for six seconds freed the ranges, five times of five.
2. The node goes down before its checks are in the disputes. It is never outvoted, and its wrong rulings stand. This showed in three runs of three, on older builds too. Restarts do not help. An empty disk, `node disown` and a restore were not tried.

**Test.** The script of this name is expected to fail, and shows the second cause with `EARLY=1`.
