# Trying to break seals on real processes

Status: a record of the builds that it names.

The simulator's seals survive every crash whole, and a mistake in the store's would strike all replicas alike. So a second reader (a model), who wrote none of that code, looked for false alarms and for wrong rows that escape. Four or five nodes and their load shared three cores, which other work sometimes shared too.

## False alarms: none

Ten clients kept a model of what they wrote, and checked each verdict and value against it. They sent exact and quiet adds, blind puts, deletes, appends, guards that hold and fail, and one key several times in a transaction. Values had up to 200 KB, with many on either side of the 128 bytes that are written back. Keys lay on either side of the 40 bytes that part the families, and had up to 900. Audited transfers and a backup ran beside them, and outcomes expired after 10 or 30 s. The later runs added home keys with zeros, ids from the future, and cancelled ids.

| in 11 runs of 1 to 4 minutes | count |
|---|--:|
| transactions of those clients | 341,000 |
| moves, splits and merges | 87, 68 and 27 |
| copies installed, and abandoned | 177 and 26 |
| moves during which a node was killed or paused | 44 |
| other kills and stops of one node, and kills of all | 75 and 19 |
| full disks, and damaged tables | 16 and 6 |
| tallies that passed another, and that were replayed | 126,000 and 57,000 |
| upgrades from 0.9.0, back with writes, up again and finalized | 2 |
| restores, each followed by more faults | 2 |

Write buffers had 64 KiB to 4 MiB, and four runs had lanes. No proof failed, no move stuck, and the rows of the cluster and of the archive equalled the model. `tessera check` then proved every stretch within 5 s, or in 31 s for 618,000 rows on busy cores. Power cuts were left to the harness.

## Planted rows

A plant changes a table of a stopped node, and mends the block's checksum. That keeps the seal. Removing `drained/seals` as well forges it, since the node then seals what it finds. Each plant was a larger balance, a deletion or a flipped key, and went through up to nine random steps: a fellow's death, a swap of the dead one, splits, merges, moves, passing credits, up to 2,400 writes beside it, bases, reads and overdrafts.

| seal | plants | wrong answers or balances | needed an operator | wrong in the archive |
|---|--:|--:|--:|--:|
| kept | 48 | 0 | 0 | 0 |
| forged | 21 | 0 | 0 | 1 |

**That one is a stated limit, but wider than it reads.** One quiet credit is enough, although W1 catches it and the range halts. The third replica returns with no hash of the sum, so the dispute closes without a winner. The comparer outvotes the wrong replica 40 ms later. If the right one then dies, the wrong one takes its copy and still ships its old log. A script of just those steps put the wrong sum into the feed in three of four runs, and in the fourth the feed printed nothing, for a reason that was not kept. With the seal kept, the sum was right. The manual now asks for a new base after a repair.
When a second replica got a forged row seconds after the first one's repair, the range stayed halted with all three up, as it did with 0.9.0. The repaired one was probably still second-hand, which was not checked.

The [story of flipped keys, filters and tombstones](../../testing/reproductions/wrong-replica/a-flipped-key-filter-or-tombstone-leaves-its-replica.py) takes five faults of the store's own tests to an answer, a copy, a base and the change log. None arrives. With 0.9.0 three of them reach the copy. Its foreign block is an imitation, which is a changed row with every checksum right. A hidden block reached no answer, copy or base either, in one run each. That fault is not played by default, since it may crash the node.

## The manual made money

`tessera range mend` put a wrong and a lost row right from a stale fellow, also with an overdraft waiting. But where no row fitted, no command named the wrong key, although the manual promised its values. After `--keep --force` the wrong row was sealed anew. When the right replica returned and halted the range, the manual said to keep the same node, which now needed no force, and 1,000,050 became 9,000,000 for good.
The command now lists the keys that differ, and the manual says to decide anew. [A story](../../testing/reproductions/wrong-replica/the-manual-keeps-a-wrong-row-that-no-fellow-can-mend.py) follows it.

## A large range under skew

One range of three to five million accounts took 3,000 transfers a second with the benchmark's default skew. More did not fit the disk that was set aside, so 20 GB remain untried.

| | 0.9.0 | seals, at first | seals, now |
|---|--:|--:|--:|
| a move of 270 MB | 7 to 11 s | 47 and 58 s | not run |
| a move of 160 MB | 3.6 to 4.3 s | not run | 2.9 to 3.7 s |
| from the last staged bytes to the install | up to 0.1 s | 0.1 s | up to 0.2 s |
| `backup now`, at 160 MB | 0.7 to 1.3 s | 5.1 to 6.9 s | not run, and unchanged in the code |
| `backup start` | 27 s | 78 s | likewise |
| the nodes' cores during a backup | 1.3 | 2.2 | likewise |

The last column and its counterpart are two runs of two moves each, taken in turn. The other figures are single runs.
The guess had been that only one merchant's account makes more than 128 sums unchecked. Ordinary skew does too. The heir was then marked, and waited 30 s for a comparison, during which commits fell to 397 a second. [That is fixed](../decisions/seals-in-the-protocol.md#on-real-processes). A mark of the archive still waits for about a pass over the range's balances.
