# A backlog that fits the absence

Status: current.

## The problem

A transfer leaves about 560 bytes in the backlog of each survivor. So its 1 GiB lasted three minutes at 20,000 transfers a second on six nodes, and under 40 s at 105,000. After that a returning node copied its ranges whole.
On a few cores at 70% of their capacity, [a zone that had been away for five minutes](cpu-budget.md#measurements) had 7.6% of all transfers given up.

## The decision

The backlog keeps its 1 GiB, and may take more for blocks that some holder still lacks.

- **At most three times the node's tables.** A block is about twice as large as the rows that it leaves, and a copy costs about twice as much for each byte, with its sealing, compaction and comparison. So beyond some such factor a copy is cheaper. We did not measure where exactly.
- **At most half of what is free beyond two reserves.** It shrinks as the disk fills, and counts as room for copies and for the change log. So it never makes a disk short.
- **Once a second the node tells its store the first block that anyone lacks.** The earlier ones go, down to the 1 GiB, which a later incarnation may want to read back.
- **The index has at most 262,144 entries, as before.** It tracks 128 GiB, so a block counts for at least 512 KiB. Files grow with the ring, so that fifty times its least size takes under a hundred.

| option | why not |
|---|---|
| A larger constant | It would be taken for good after one long absence, and from a disk that rows need. |
| A setting | Nobody knows the length of the next absence. |
| Keeping the extension across a restart | A start may read the whole backlog back before it serves. The other survivor still has its own. |

## Measurements

Six nodes and their load shared three quiet cores and one disk, with 16 ranges and a million accounts. The load was 70% of what a closed loop of 2,048 clients committed. These are single runs, and every audit was clean.

| | rate | given up | p99, ms | current after, s |
|---|--:|--:|--:|--:|
| a zone is away for 300 s, with 1 GiB (earlier, on a busy host) | 22,068 | 499,889 | endless | over 300 |
| the larger backlog alone (on a busy host, in memory) | 15,999 | 630,813 | endless | over 240 |
| **with [the other changes](what-a-return-costs-the-survivors.md)** | 19,887 | **0** | 218 | 115 |

The backlogs grew to 1.5 to 1.7 GB, and were back under 1 GiB at the end. **The larger backlog alone cured nothing.** No copy was taken, but the returned nodes fetched a thousand bodies a second and voted, since on crowded cores some fellow is always quiet.
Builds also took a quarter of those cores at times, so that row is harsher than the last.

## Whole copies still give transfers up

The same cluster had two million accounts and its data in memory. A zone was away for 60 s, and the survivors' backlogs were then cut to nothing.

| at about 20,700 a second | given up, of 5.5 million | current after, s |
|---|--:|--:|
| before | 356,617 | 135 |
| asking for no bodies, and drafts | 380,716 | 141 |
| also passive during the copy, while the node is short of time | 340,124 | 143 |

Passivity takes a receiver's protocol thread from 0.18 to 0.11 of a core during its first copies. But its staging takes 0.2, and on other cores we saw sealing, compaction and cold loads take as much again.
All together that is about twice what the budget charges for a copy, and each of four sources grants its least share, a tenth of a core. Six nodes on three cores do not have that.
We would next charge copies twice as much, and have a voter that is short of time take one copy at once and not four. The first slows down every move, the second leaves ranges short of a replica for longer, and neither was tried.

## A long copy beside a dead replica

`bookmarks-choke-the-copy-of-a-busy-range-beside-a-dead-node.py` showed its bug in four runs of four on two quiet cores, with 7 to 12 s without a commit, and not in one run on crowded cores.
Its copy ran at 8 MB/s, beside the writes on a link of 12.5, and so takes at least half a minute. That is about how long a small node's 64 MiB of records last, and probably less where bundles are smaller.
So the story shows the open bug that such a range forgets nothing, and no fault of bookmarks. A cure needs the receiver's staged tail to count as the second copy of those writes, which is a new rule of safety.
`a-source-that-keeps-restarting-never-ends-a-copy.py` passed four runs of four.
