# Restoring a cluster from an archive

Status: current.

## The problem

The archive could give the cut at any time, but nothing could found a cluster on it. A restore has to fill every replica at the speed of its own node, keep ids from running twice, and fail without harm, since it is run on the worst day.

## Load first, and found afterwards

The first design founded the cluster at once, with unfilled replicas that copied from the archive, and a later epoch that opened it. It was not built. It needs a source of copies that is no peer, a state in which requests and moves are refused,
and a change of the map, each of which meets restarts, lost disks and the autopilot. And a damaged object halfway leaves a cluster that must be wiped on every node before another time can be tried.

Here candidates write sealed copies, and the command founds the cluster when all have said, in one round, that they are done. A founder's first batch installs the copies with the facts that any copy uses.
The protocol gains under a hundred lines, and no message, fact or timer. The price is that all founders must be up at the end, and that other founders mean another layout, and so loading most ranges again.

## Other decisions

The options in the last column were not built, unless a mutant is named.

| decision | why | instead of |
|---|---|---|
| The command repeats one call, which both orders and reports | Neither end stores a state. A restarted node is simply ordered again | A file of progress |
| A copy's id is a hash of its span, time and parts | It is found again after any restart, and after the old cluster has joined its slices | The plan's hash, which changes with those |
| A copy from an earlier start is read back whole | A crash may have come while it was being deleted | Trusting its seal |
| Each replica reads the archive itself | No node waits for another, and three readings are compared later | Reading once and copying, at a third of the bucket's traffic |
| A founder with no copy is unfilled | It would give its emptiness to others (`C7-empty-founder`) | |
| The cut's horizon is kept beside the map's | The map's horizon plus the retention counts as a time that has passed. An import's would have put all timestamps a day ahead | Raising the map's |
| A longer retention is allowed | That horizon already refuses whatever the cut has dropped (`C7-own-horizon`). Bases of the new cluster carry it on | Refusing it |
| Without `--at`, a gap after the newest time is an error | One lost object would otherwise quietly restore last week | Printing the age only |

## What failed

- Ranges were first taken from the slices at the cut. A test got four for five, since a node ships neighbours as one slice. The base's parts now count too. A split since the last base is still lost if one node shipped both halves.
- A late founder first installed its copy into both halves of a split. A script showed that the founding generation had retired by then, so that it copied anyway. It now installs only for an unchanged range.
- The first timings went by the wall clock, and gave up to 735 MB/s with more CPU time than the cores had. The script now uses the time since boot.

## Figures

`scripts/measure-restore` ran on three cores of a host whose load was about 65, from a folder in the page cache. The rows were imported, and have 117 bytes with their versions. Three nodes took turns.

| rows | MB/s | CPU seconds | the node's peak, MiB |
|---|--:|--:|--:|
| 600,000 (70 MB) | 89, 95, 101 | 1.2, 1.3, 1.2 | 131, 121, 141 |
| 6 million (705 MB) | 124, 137, 164 | 7.2, 6.9, 5.4 | 194, 201, 191 |

That is about a microsecond a row, so the processor is the limit. A node loads a range for each two cores, and four at most. The cluster served 0.1 to 0.2 s after the last node had finished.

Five nodes ran transfers with quiet adds and bundles through ten each of moves, splits, pauses and kills. Ten moments of `backup now` and ten random ones were each restored onto three nodes and onto nine.
All 40 had exactly the rows and versions that the receipts give, from 4,856 to 36,148. Resent transfers from before the cut were replayed, later ones ran once, and `tessera check` passed.

## Why the memory rose

The small archive made one range, and so kept one loader busy. The large one kept two busy, and filled their buffers for reading ahead. On one core, which has one loader, three nodes took these peaks:

| rows | MiB | with tables of 64 MiB, and not 256 |
|---|--:|--:|
| 600,000 | 124, 110, 113 | 116, 116, 106 |
| 6 million | 133, 144, 138 | 147, 140, 136 |
| 20 million (2.4 GB) | 145, 143, 154 | 142, 141, 146 |

So it levels off, and goes by the loaders, which are four at most. Two took 178 to 186 MiB for six million rows. We had suspected the hashes for a table's filter, but smaller tables gained nothing, and were not kept.
Without huge pages two loaders took 132 to 139 MiB, and 93 to 95 if freed memory also went back at once, for half as much CPU again. A node serves from the same process afterwards, so neither was kept.

## What is open

- Nothing ran against a distant bucket, or with more than 2.4 GB. A restore that is mostly slices was not timed; the library's cut made 100 MB/s of those.
- The command stores its plans in the archive, so one that cannot be written at all must be copied first.
- As with any `init`, a range is lost if most of its founders die between the first map and their first sync. The nodes that have a map must then be emptied.
- A replayed outcome names the old cluster's epoch.
