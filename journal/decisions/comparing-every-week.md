# Comparing all rows every week

Status: current.

**Problem.** Replicas compare the rows that attempts use. A cold row meets no attempt, and quiet adds that always pass one another show no sum.
Only `tessera check` found either, and only if somebody ran it. A pass has to end although nodes restart daily, ranges move, split and merge every minute, and a node is dead.

## Where the progress is kept

These were weighed by argument.

| option | verdict |
|---|---|
| Nowhere: the hash of a range's id gives its hour of the week | Splits change ids, a restart in that hour loses the turn, and nobody can say that it is overdue. |
| A date for each range in the map | 30,000 ranges make at least as many findings a week, which every node hears of. A restart within a range still begins it again. |
| One cursor for the cluster | 30 TB a week through one page at a time are 50 MB/s, and a range without a quorum stops it. |
| One cursor for each node | Each range is read three times over, and one that arrives behind the cursor is skipped. |
| **A date for each span of keys, on each of its holders** | Chosen. |

Dates go by keys, so splits and merges need no code. They are rounded down to a sixteenth of the period, so pages coalesce. A page counts for the voters that agreed on it and for no other.
That removed the need for a leader, and a node that was dead finds its own dates old. A newcomer asks its peers, and is due at once if none answers. Without the question,
every move would cost a comparison, and a large range that moves often would never be read to its end.

**The pace needs no sizes.** The map has them only while the autopilot's other parts are on. Keys are due after half the period, at about a page a second, and the pause halves with each further sixteenth.
It stays at least four times what the last page took, up to a second. Pages are scans, so they are charged to the disk's budget, and none begins while the disk or its scans are late.
So a small cluster compares twice a week. By calculation, 30,000 idle and nearly empty ranges cost 120,000 pages a week, or 0.2 a second in the whole cluster. That was not run.

**It is not paused with the autopilot.** It moves no range, and the fault model relies on it.

**The alarm and the repair are those of the checks of attempts.** The comparer's findings, which `tessera check` prints, become a dispute. That is closed from the start: an open one halts its range,
which is too much for a row that nobody has used. [A majority can be wrong](../bugs/check-erases-the-right-replica.md), so the outvoted node first links its tables into `damaged/outvoted-N`, which opens as a store.
A dump of the range would have held up the store's writes for as long as it took. The links hold on to all the node's tables instead, until an operator deletes them or the disk is short.

**Hot keys** come from the records that replicas keep anyway: 64 of each of the eight busiest ranges, once a minute. Only tallied keys count.

## What failed

- The first version journaled its dates, and asked for a newcomer's, in the first second of a life. That sync and one random number changed the course of eight scripts about rollbacks and quarantine.
  Now both happen with the plan, once a minute, which is also cheaper. A crash loses a minute of progress, and a node whose lives are all shorter than that begins no page.
- With periods of seconds, 76 of 1,500 seeds ended with "records are not forgotten", since some page was always new. The simulator now ends that load when it ends the clients', and the check is as it was.
- The first tests of the hot balance planted it where a replay overwrote it.

## Cost

Three processes and the client on four cores of a very busy host, on a tmpfs, with 100,000 accounts and 5,000 transfers a second for 10 s. Two alternating runs of each. All audits passed, and nobody was outvoted.

| | pages | hot keys | p50, ms | p99, ms | CPU, µs a transfer |
|---|--:|--:|--:|--:|--:|
| no comparison | 0 | 0 | 2.1; 2.0 | 9.2; 11.7 | 327; 349 |
| hot keys every second, 60 times the default | 0 | 220; 230 | 1.3; 2.7 | 4.4; 12.9 | 403; 336 |
| all rows every 4 s, which is as fast as it goes | 938; 262 | 316; 324 | 1.2; 3.3 | 3.5; 14.0 | 450; 310 |

The host's noise is larger than any effect, so this shows only that nothing collapses. The pages did yield when the host was busier. A page still holds up the writers of its 512 rows until it has been evaluated.
