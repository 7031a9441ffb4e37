# Few, wide ranges, and no groups

Status: current.

**The problem.** An attempt belongs to one range. With 600 ranges on six nodes it carried 1.4 transfers, and attempts took
about 40 of a transfer's 137 µs. The autopilot made such layouts itself: it split at 1 GiB or 10,000 transactions a second,
and merged only what was small and cold.

## Groups or wide ranges

There are two ways to fill an attempt. *Groups* let many narrow ranges share one unit of consensus. *Wide ranges* simply have
more keys. [groups.patch](groups.patch) prices the first. It applies to `f5448d2f`, has static groups, leaves out catching up,
restarts and backups, and breaks the map's format, so it is only good for measuring.

These ran on 32 quiet cores, with six nodes and 40 million Zipf accounts, for 8 s and without moves. The closed loops had 8,192
clients. A star marks a busy host. The last three rows also have a prototype of cheaper riders, and one coordinator for each unit.

| | closed loop, thousands/s | CPU, µs | p99 at 150,000/s, ms |
|---|---|---|---|
| 600 ranges | 140\*, 154, 159 | 133, 129, 132 | 1,655\*, 56, 247 |
| 24 ranges | 168\*, 198, 197 | 124, 107, 107 | 131\*, 29, 96 |
| 24 ranges, cheaper riders | 212, 217, 221 | 99, 97, 95 | 27, 23, 26 |
| 600 ranges in 24 groups | 216, 228, 220 | 96, 92, 94 | 25, 23, 29 |
| 600 ranges in 6 groups | 245, 250, 248 | 79, 78, 78 | 23, 21, 21 |

The layout alone gives a quarter more transfers. With as many units, groups give 2% more than wide ranges, which is within the
noise. What counts is the number of units. An earlier series had two million accounts, 4,096 clients and no cheaper riders:

| groups | none | 96 | 24 | 12 | 6 |
|---|--:|--:|--:|--:|--:|
| transfers in an attempt | 1.5 | 2.5 | 4.4 | 5.9 | 10.6 |
| thousands a second | 134–156 | 167 | 184–192 | 186 | 178–186 |
| CPU, µs | 134–157 | 125 | 109–113 | 110 | 99–103 |

A group fails as a whole: one wrong row has all of it copied again. So its bytes need a cap, and under that cap it is no larger
than a range could be. Groups would add only finer moves. They would take eight new rules in the protocol, in whose first draft
a second reading found nine holes, several of which lose or repeat a payment. **So we chose wide ranges, which need no new rule.**

Waiting for company on 600 ranges also lost. A wait of 8 ms gained nothing. One of 32 ms gave 95 to 107 µs against 111 to 121, on
cores where six groups gave 69 to 73.

## How wide

| option | verdict |
|---|---|
| Raise the limit to 20 GB, and nothing else | A cluster with 100 GB would have five ranges whatever its nodes, and a disk of 50 GB no room for a copy. |
| One target for the number of ranges | Every split would call for a merge, and a merge costs up to three copies. |
| **A band: split up to two ranges a node, merge down to four** | Built. That is 6 to 12 replicas on a node. Six nodes get 16 ranges from below, and 24 from above. |

The limit on bytes is a range's part of all the data, between 256 MiB and the lesser of 20 GB and a tenth of the smallest disk. A
node takes ranges while a tenth of its disk is free, so it has room for a copy of any. Data that grows evenly raises the limit
with it, and splits nothing. A range is split for load once it has 10,000 transactions a second and a third of a node's protocol
thread. No lane is timed by itself, so that third is the thread's busy time by the range's part of the node's load.

Merges pair neighbours off, the cheapest to unite first, and the smaller goes to the larger. A merged range waits `merge-after`
again, so 600 ranges take five or six rounds, or about three hours. Pairs copy more than gathering whole runs would. But a move
only makes its own pair cheaper, so any planner finds the same pairs and nothing need be remembered.

These are from the planner's tests, with even bytes and a Zipf load of up to 180,000 a second
(`cargo test --release -p tessera-map --test placement wide -- --nocapture`). Three nights and days with 4% of noise followed.

| nodes | ranges | copied, of all that is stored | furthest node from the mean in bytes | afterwards |
|--:|---|--:|--:|---|
| 6 | 8 to 16 | 0 | 0% | nothing |
| 30 | 8 to 64 | 0.22 | 9% | nothing |
| 6 | 600 to 24 | 1.27 | 8% | 1.3% is copied on the first day |
| 9 | 600 to 36 | 1.47 | 18% | nothing |
| 30 | 600 to 120 | 1.36 | 5% | 0.3% in all |
| 600 | 600 to 1,200 | 0 | 17% | 0.2% |
| 600 | 6,000 to 2,400 | 0.90 | 63% | 1.1% |

No range was split or merged afterwards. We did not trace the 63%. The hottest account has ten times a mean node's load there, so
its nodes may well have given ranges away.

On real processes, six nodes of `f5448d2f` with 600 ranges were upgraded one by one and finalized. With `merge-after` at 5 s, a
gossip period of 250 ms and 300 transfers a second, they had 24 ranges after 150 s, and gave up no transfer. In five more minutes
on crowded cores they split and merged nothing, and moved a few replicas. The time of merges at the peak was not measured.

## An operator's word

Version 9 records neither who set a limit nor who made a boundary. So finalizing takes over each limit that still has its first
value, and from then on the map says which are the operator's. An operator who had chosen exactly 1 GiB must say so again. Old
boundaries all count as the autopilot's: taking them all for an operator's would leave every upgraded cluster as it is, and
version 9 merged across any. `tessera range split` at an old boundary claims it. Those of `--ranges` are only a first layout.

## What wide ranges cost

**Repair.** A cluster of 400 GB was emulated with a thousandth of the bytes and of the copy rate, so that waits keep their real
proportion to copies. The dead node held about 100 MiB, in 142 narrow ranges or in 8 to 10 wide ones, and there was no load.

| seconds | narrow | wide, sources at random | wide, sources dealt out |
|---|---|---|---|
| 12 nodes | 185, 209, 201 | 247, 295, 204 | 151, 152 |
| 18 nodes | 135 | 150 | 113 |

A source's copies share its rate, and with eight copies chance often gave one source five. So the learners now deal the sources
out, each by the same rule. Narrow ranges lose about 5 s each beside a dead node whatever their size. The emulation takes one
copy to be able to use the whole rate of 256 MiB/s, and so flatters wide ranges wherever it cannot. Wide ranges also become whole
later on average, since they all end near the end.

**An outvoted replica** copies its whole range, beside its old rows. In a store of 633 MiB, from the first read of a wrong row:

| the range, MiB | 7 | 79 | 316 |
|---|--:|--:|--:|
| seconds until it is refilled | 3.9 | 1.7 | 3.1 |
| more room taken, MiB | 7 | 77 | 308 |

These are single runs, and finding the row takes most of the first two. At the rate limit, 20 GB take 75 s, where 1 GiB took 4.
For that long the range has two good replicas. This is the real price.

**Evenness.** A range moves only across a gap of one and a half times its size, so bytes rest within 5 to 18% of the mean, where
narrow ranges rested within 5%. The load of six or nine nodes rested within 8%. A node that returned empty had its share of 16
small ranges after 1.3 s, to within 6%. Evening out takes as many bytes as before, in fewer moves.

## When the autopilot waits

A replica that misses a split or a merge must copy what it could have replayed. Letting a backlog cross them would have been a new
rule, so they are put off instead while a replica is silent or behind. A range of twice the hard limit is split all the same. A
range with a stuck attempt begins neither, since it could not be repaired until that ended. A node that dies within the second
that a split takes can still leave it stuck.

Balancing waits only among the peers of a node that is silent or behind. With hundreds of nodes, one always is.

Bytes are shared by the disks' sizes. Before, with disks of 160 and 1,200 MiB in each zone, writes were refused at 242 MiB. Now
400 MiB leave the small ones 68 to 109 MiB free. We weighed sharing by free space, and did not try it: that swings with every
compaction. So a disk counts as smaller than it is only once other files have nearly filled it.

## Wrong guesses

- *One limit serves both directions.* With merges stopping at three quarters of it, six nodes rested at 28 ranges, since pairs of
  equal ranges were just too large. And 600 nodes with exactly 1,200 ranges split nearly all of them on noise. The limit is now
  a third higher once there are enough ranges.
- *A range can be judged by the map's total at once.* At the first survey the total is zero. In the planner's test that split all
  600 ranges before merging them. A range must be too large in three surveys.
- *A node can simply report that it is full.* The epoch that said so was a transaction, which made the idle node full again, for
  ever (seed 226). Only a node whose data ranges have load counts as full.
- *Merges should wait for a full node, as balancing does.* On starved cores they then hardly ran, although narrow ranges were what
  filled the nodes. They go on, with one copy at a time.
- *A key can go into the archive's settings as it is.* It was written as a list of numbers, and could not be read back, so an
  archive with an operator's boundary could not be restored. The tests of restores found that.

## The benchmarks

They use 16 ranges for six nodes, and `--ranges 600` gives the old layout. The generator draws a fifth of the payees from another
range of the actual layout, so that share cannot fall with wider ranges, as it would in real traffic. The rest are drawn within
the payer's range, so the hottest account is paid more often.

| with 40 million accounts, computed | 16 ranges | 600 ranges |
|---|--:|--:|
| Zipf: across ranges | 20% | 20% |
| Zipf: with the hottest account | 8.1% | 6.1% |
| `merchant`: across ranges | 57% | 60% |
| keys that are moving | a sixteenth, always | a 600th, half of the time |

Each row prints the first two as it measured them. At one move a second, most of 16 ranges would soon be moving at once, so they
move one after another. `--overlapping-moves` keeps the old pace.
