# Purging deleted values

Status: current.

**The problem.** After a delete, a restart and a minute, a customer's value was still in a table and in the journal of all three nodes. No command removed it, and on a quiet node nothing ever would.

## Decisions

The rule was that a purge decides nothing about rows. Each step brings forward something that a node does anyway, and then waits until the old files are gone. So it needs no stored format and no recovery.
The options in the last column were rejected by reasoning, and not built.

| where | what is done | instead of |
|---|---|---|
| a replica that lacks the deletion | The comparison of `tessera check` must find it sound | Trusting its report, which says `current` until it learns what it has missed |
| attempts that are still remembered | Every node waits until it has forgotten those that it knew, before any node rewrites a file. A checkpoint would journal them again | One round, in which a slow peer could send an old value to a node that had finished |
| the journal | All segments are retired, the open one is filled with empty groups, and a checkpoint trims them away. Older builds read those groups | Zeroing trimmed pages in place, which writes into files that hold live records |
| the tables | RocksDB compacts the prefix down to the last level, once older snapshots have ended | A compaction filter, which would have to judge rows |
| the backlog | It is dropped whole, with the blocks still on their way, unless a replica of the node's ranges is away or behind | Editing blocks, after which a straggler would replay a history that never was |
| the change log | Its segment is ended, and goes once it is archived | Dropping it, which leaves a gap in the archive |
| disks set aside, and damaged files | They are named | Deleting them, though they may hold the last copy of a live row |

All nodes do this, and not only the holders, since nobody remembers who held a range earlier.

## What each step is needed for

Each was taken out in turn, and a test in `purges.rs` then found its marker.

| without | the value stayed in |
|---|---|
| retiring the segments, and waiting for the checkpoint | the journals of all four nodes, and two tables |
| the compaction | two tables on each of three nodes |
| dropping the backlog | the backlogs of both survivors |
| ending the change log's segment, and waiting for it | the logs of three nodes |

No test yet fails without the waits for attempts, snapshots, moves or staged copies. Those rest on reasoning.

## Under load

Five nodes and the load shared three cores of a busy host, with 300,000 accounts and 2,000 transfers a second for 170 s. Five purges in a row took 26 to 49 s each. A node was killed during two, and a range moved during two.
None left a deleted or overwritten marker in any file. One ended with code 10, because the killed node had missed the comparison. The load committed 1,997 a second, its slowest transfer took 190 ms,
and afterwards all replicas agreed on 979,567 rows. There was no run without purges to compare with, and none on a large store.

## A bad block

A purge compacts tables that nothing else may have read for months. With four bytes of one overwritten, the node did not stop, and the command named the damage. But RocksDB refuses all work after a failed compaction,
and the node noticed only at its next checkpoint, which on a quiet node was that of the next purge. So that failed too. A purge that meets damage now asks for a checkpoint, and the usual repair follows at once.

## What is open

- Keys remain in manifests, outcomes and the bounds of ranges.
- Whole ranges are compared, though the prefix would do.
- In a cluster that always has some move under way, a few nodes may keep their backlog in each run, and different ones each time. The command names them, but does not wait for them.
- The archive is only pruned by time. Nothing takes one prefix out of it.
