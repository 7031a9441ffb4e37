# Witnesses

Status: current.

Version 8 promised that one wrong replica makes no money, and independent, model-run tests broke that in many ways. The cause was one: Tessera counted nodes where it should have counted independent evidence.
A wrong row won when its own copy seconded it, when it was believed alone, or when a copy overwrote the right row. The seeds had missed all this, because their storms spared the sound replicas.

The answer is the rules W5 to W10 in [the protocol](../../docs/internals/verification.md#witnesses). They need new messages and facts, so they hold from cluster version 9 on.
`vetting.rs` and the detour in `blocks.rs` remain for clusters that have not finalized.

## What no design closes

1. **The wrong replica and its copy are the only majority.** Let C have no current row of its own, and let B be silent. In one history A rightly holds 90. In another A's state is the same, but B holds the true 10.
   A and C cannot tell these apart. They must pay in the first, so they pay in both.
2. **Every right copy is gone.** That is the same, with B silent for ever.
3. **One witness faces one.** Swapping which is wrong changes nothing that can be seen, so an operator must choose.

## Wrong guesses

- Marks alone were too weak. Two sound stragglers each copied the wrong replica, and all voters then agreed. Hence W10.
- W10's first form was too strong, and [lost confirmed debits](../bugs/a-stragglers-stale-row-outvotes-the-only-replica-that-has-a-debit.md).
- Absence goes stale. A range believed one witness because the other had been dead two minutes earlier.
- Equal versions do not imply equal values, since tallies pass one another. W10 goes by the resolved time.
- In an idle range nothing showed that a fellow was back, so a mark never ended. A second-hand replica now probes its fellows.
- Wider checks made each record 48 bytes heavier, and a node that may not forget refused writes sooner. A record now holds its check once, and weighs what it did.
- [Whole pages from every voter](../bugs/large-scans-wait-behind-pages-that-nobody-needs.md) let one caller's scans hold up another's.

## Figures

The storms are those of `tessera-sim run --harsh-wrong-rows --without late-fences`. The second column has seeds 7,100,000 and on, which no fix was made for, from before the fixes of the second independent test.

| seeds, by their first failure | version 8, of 3,000 | witnesses, of 4,500 |
|---|--:|--:|
| Money is made or lost. | 350 | 0 |
| A read is wrong. | 667 | 1 |
| An outcome is wrong. | 30 | 0 |
| A range stays stuck. | 5 | 2 |
| The archive has a gap. | not counted | 1 |
| It fails, but has met the first proof. | not checked | 3 |
| It fails, but has met the second. | not checked | 5 |
| An operator had to choose, which is no failure. | 253 | 660 |

`right_copies.rs` checks the proofs, and excuses nothing unless a fault has destroyed a right copy. Its first use showed that three seeds which looked like the proofs were [a bug](../bugs/a-dispute-that-shows-nobody-right-is-let-go.md).
In the stuck seeds, 7101284 and 7103432, the only right replica has a hole, and refuses to be kept. The gap is in 7104064. The wrong read, in 7101411, is [fixed](../bugs/an-outvoted-replicas-part-is-believed.md).

Of 4,000 storms at `26ec1d02`, three failed on [bad blocks in a halted range](../bugs/a-halted-range-mends-no-bad-block.md), and in 9202661 the right replica was behind. After the fixes that followed, 2,000 storms from 9,300,000 on had no wrong answer that the proofs do not cover. Two stayed stuck, since the replica to keep was behind.

At cluster version 8, 150 seeds had the same digest as without the witnesses. Four later fixes hold at that version too: those for passive replicas, for unread rows, and two for outvoted rows.

## Cost

- Every voter loads the row of a lone read, and reads each scan. `verify-all-writes false` restores single reads.
- While one replica is dead and another replays, answers wait for the replay. In the script that is 114 ms in place of 61 ms, and it grows with the absence.
- A copy that is not from a leaver costs one comparison of its range. Until that ends, answers go at [the pace of the slower](../bugs/after-a-copy-one-slow-link-sets-the-pace.md) of the two other replicas.
- Each base of the archive costs one comparison too.
- A wrong row beside a lost disk halts its range, where version 8 chose at random.
- A check takes 40 bytes on the wire in place of 22.

The cost in throughput, for transfers, reads, scans and moves, has not been measured.

## What is left

| what | test |
|---|---|
| A copy can overwrite the last right row after [tallies that have passed one another](../bugs/passing-credits-let-copies-overwrite-both-right-balances.md), or after [a write late in a long absence](../bugs/one-credit-before-a-stop-lets-copies-overwrite-both-right-balances.md). Two replicas that have kept an unchecked sum outvote nobody. | the expected failures of `fresh_writes.rs` |
| The sums of quiet adds that pass one another have no check, and a slice is made by one replica. A wrong balance that never rests is archived until the hottest keys are compared. A second replica's hash of each slice would close that. Subtracting the adds that have passed a tally made this test pass, but not one whose adds pass others on a second key, so it was left out. | `the_sums_of_a_wrong_balance_that_never_rests_reach_no_slice` |
| A lost row among keys that were deleted during a straggler's absence is [taken for deleted](../bugs/a-copy-takes-a-lost-row-for-deleted.md). | `a_copy_leaves_a_lost_row_among_many_that_were_deleted` |
| A replica that is behind cannot be kept, although it may have the only right row. It lacks confirmed writes, so it would have to take a copy first and outvote its source afterwards. The alarm shows its value, for the operator to write. | `a_replica_that_is_behind_can_be_kept` |
| A leaver marks nothing in its log while a new generation has no floor. In the archive's gap, two stuck attempts outlasted the learner's patience, the move ended 70 ms after they did, and no other log had that stretch. Marking up to the parents' fence was built, but two schedules passed without it too, so it was left out. The seed passes at `26ec1d02`, though no fix was aimed at it. About 160 more schedules of a move beside a stuck payment, with a late leaver and with lost rows or disks, showed no gap. | harsh seed 7104064, at `0743b525` |
| [A halted range mends no bad block](../bugs/a-halted-range-mends-no-bad-block.md). | `a_replica_with_a_bad_block_can_be_kept` |
