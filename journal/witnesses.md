# Witnesses

Version 8 promised that one wrong replica makes no money, and independent, model-run tests broke that in many ways. The cause was one: Tessera counted nodes where it should have counted independent evidence.
A wrong row won when its own copy seconded it, when it was believed alone, or when a copy overwrote the right row. The seeds had missed all this, because their storms spared the sound replicas.

The answer is the rules W5 to W10 in [the protocol](../docs/protocol.md#witnesses). They need new messages and facts, so they hold from cluster version 9 on.
`vetting.rs` and the detour in `blocks.rs` remain for clusters that have not finalized.

## What no design closes

1. **The wrong replica and its copy are the only majority.** Let C have no current row of its own, and let B be silent. In one history A rightly holds 90. In another A's state is the same, but B holds the true 10.
   A and C cannot tell these apart. They must pay in the first, so they pay in both.
2. **Every right copy is gone.** That is the same, with B silent for ever.
3. **One witness faces one.** Swapping which is wrong changes nothing that can be seen, so an operator must choose.

## Wrong guesses

- Marks alone were too weak. Two sound stragglers each copied the wrong replica, and all voters then agreed. Hence W10.
- W10's first form was too strong, and [lost confirmed debits](bug-a-stragglers-stale-row-outvotes-the-only-replica-that-has-a-debit.md).
- Absence goes stale. A range believed one witness because the other had been dead two minutes earlier.
- Equal versions do not imply equal values, since tallies pass one another. W10 goes by the resolved time.
- In an idle range nothing showed that a fellow was back, so a mark never ended. A second-hand replica now probes its fellows.
- Wider checks made each record 48 bytes heavier, and a node that may not forget refused writes sooner. A record now holds its check once, and weighs what it did.
- [Whole pages from every voter](bug-large-scans-wait-behind-pages-that-nobody-needs.md) let one caller's scans hold up another's.

## Figures

The storms are those of `tessera-sim run --harsh-wrong-rows --without late-fences`. The second column is from before the last few fixes.

| seeds, by their first failure | version 8, of 3,000 | witnesses, of 1,000 |
|---|--:|--:|
| Money is made or lost. | 350 | 3 |
| A read is wrong. | 667 | 0 |
| An outcome is wrong. | 30 | 0 |
| A range stays stuck. | 5 | 1 |
| An operator had to choose, which is no failure. | 253 | 184 |

Each of those four also lost a sound replica's disk or rows. In one, a copy took a hidden row for deleted. In two, the operator was left to keep a wrong replica, and in the stuck one the right replica was behind, and could not be kept.
Two more failed in a monitor that did not know that a replica with a hole may testify. Without lost disks and blocks, all of 200 pass.

At cluster version 8, 150 seeds had the same digest as without the witnesses. Four later fixes hold at that version too: those for passive replicas, for unread rows, and two for outvoted rows.

## Cost

- Every voter loads the row of a lone read, and reads each scan. `verify-all-writes false` restores single reads.
- While one replica is dead and another replays, answers wait for the replay. In the script that is 114 ms in place of 61 ms, and it grows with the absence.
- A copy that is not from a leaver costs one comparison of its range, at one page of 128 KiB for each two round trips. Until that ends, answers go at the pace of the slower of the two other replicas.
  A test with one slow link measured 309 ms in place of 4 ms, for about 25 s for each 10 MB.
- A wrong row beside a lost disk halts its range, where version 8 chose at random.
- A check takes 40 bytes on the wire in place of 22.

The cost in throughput, for transfers, reads, scans and moves, has not been measured.

## What is left

| what | test |
|---|---|
| A replica that misses a merge with an idle range takes the idle half's resolved time, so W10 spares none of its rows. Two such copies can overwrite both right rows. The time should be kept for each span. | shown on real processes |
| A base is read from one replica, so a wrong row that nothing has used reaches the archive. Its chunks could be compared before they are given out. | `a_wrong_row_that_nothing_has_used_reaches_no_base` |
| A copy takes a row that its source has lost for deleted. Closing that needs a record of deletions. | `a_copy_leaves_an_old_row_that_its_source_has_lost` |
| Two second-hand replicas that have both kept the right row outvote nobody, so the range halts with all three up. | shown on real processes |
| A mark does not end while the range grows at both ends of what is left to compare. | none |
| The alarm of a halt names the keys, but not the two values, and `tessera check` cannot read a halted range. | none |
| A replica that is behind, or has a hole and has not testified, cannot be kept, although it may have the only right row. | harsh seeds |
| The simulator does not check whether a harsh seed that fails meets one of the three proofs, so its suite runs them without lost disks and blocks. | |
