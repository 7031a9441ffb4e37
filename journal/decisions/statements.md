# Statements must not take payments down

Status: current.

**Problem.** Scans that asked more of the disks than they could give were all let in. On separate machines with 3,000 IOPS, 10,000 cold
statements a second took the transfers' p50 from 4 to 250 ms, and 17% of them were given up. Writers had since stopped waiting for scans, but
only because the node's whole store [waited instead](large-requests.md), and beyond 64 open scans the writers waited again.

Every figure below is one run of three nodes on one machine. **That machine was very busy**, with a load of 55 to 150 on 32 cores, so waits at
rest are many times those of an idle one, and only large differences mean anything.

## A snapshot for each scan

We slowed only the reads of the scanning threads, to 50 KiB/s, and sent three statements a second beside 1,000 transfers with rows of 10 KB, for 20 s.

| | transfers given up | p99, ms | largest node, MiB |
|---|---|---|---|
| the store waits for open scans | 1,223 | endless | 728 |
| **snapshots** | 0 | 32 | 883 |
| the same without statements | 0 | 21 | 354 |

At 1,500 transfers a second, 2,097 were given up before and 81 after, with a p99 of 1.7 s. We did not find out why those 81 were.

RocksDB has snapshots, and our write buffer in front of it does not. We weighed these on paper:

| option | why it lost |
|---|---|
| hold back only the edits in a scan's span | the store's mark could not pass them, so memory would fill as before |
| versions in the buffer | every record would pay, and a hot key's leaf would grow while a scan is open |
| leaves that are copied on write | under a stream of wide scans, each write copies 32 KiB |
| RocksDB's iterators in place of its snapshots | their bounds are fixed, and one request may need 2,000 |
| **the writer saves what it overwrites, for each snapshot whose span has the key** | chosen: it takes no disk, and an empty list is all that it costs without scans |

A scan is now work for the store's writer, which takes the snapshot in its turn and hands it on. So a statement waits behind an install, and no writer
behind a statement. Clearing a span deletes whole files, which no snapshot survives. Such a scan ends without pages, and the coordinator runs a
read again or takes another replica's results. The price is memory: a slow scan keeps the write buffers that it began with.

**A trap**, from RocksDB's source: once any snapshot is released, it rewrites every table in the last level that has sequence numbers, which would
be every installed copy. `bottommost_file_compaction_delay` turns that off.

## Refusing the excess

A node's queue is *long* while 16 scans have been at its store for 10 ms. Every letter says so, and a coordinator refuses a read-only scan,
before any vote, if that holds at all the nodes that would read it. A transaction that also writes is refused only from 256. A burst is inside before
any queue shows it, so read-only scans may also take only half of a coordinator's room.

**What failed.** We first counted all open scans, against 16 plus a share of those lately served. A script in which a chain of writers releases many
cheap scans in one turn then failed, since a letter of that turn called the queue long. Counting only late scans needs no history, and lets in any number that memory answers.

With the disks' reads slowed to 4 MiB/s and 2,000 statements a second, the old build answered 12.5 a second, and the transfers' p99 went from 20 to 57 ms.
This one answered 186, and the p99 went from 20 to 21.

The client's budget for resends already keeps it from multiplying the excess: 66,000 statements, of which about a tenth were answered, met 63,124 refusals.
But refused statements could use up the resends of payments in their range, so reads and writes now take turns at them.

## Scans and the disk's budget

Each node had a loop device that the kernel capped at 125 MiB/s and 3,000 IOPS, and its tables were dropped from the page cache ten times a second.
Those caps count reads and writes apart. So while the 750 transfers a second found their balances in memory, refusing was enough: with scans at the
cap, their p99 was 25 ms, against 28 and 15 at rest. With 200,000 accounts their own loads took about half of the reads, and waited behind the scans':

| beside 2,000 statements a second | p50, ms | p99, ms | statements answered a second | the budget's rate, MiB/s |
|---|---|---|---|---|
| (at rest) | 7 | 60 | | 178 to 326 |
| scans are not paced | 39 | 111 | 313 | 178 to 326 |
| they share the [budget's](disk-budget.md) rate | 11 | 45 | 192 | 33 to 68 |
| **they have a rate of their own, found in the same way** | 8 | 47 | 238 | 178 to 326 |

A scan's reads took about 8 KiB each, so 3,000 of them are a fifth of the disk's bytes. One rate would pull compaction down towards that, and
scans grow dearer as compaction falls behind. Beside 1,000 statements a second, the final build answered 252 and 325, kept the disk at 2,880 reads a second,
and gave up no transfer. Their p99 was 80 and 41 ms, against 96 before and 71 after.

## Left over

- Quick and slow scans share one queue, so four very slow ones have the quick ones refused.
- A scan pays when it has ended, so one large scan reads at the disk's full speed.
- The rate pauses for a second whenever it has halved. That may be why 189 sendings were refused at a light load just after an overload. All got through when sent again.
- A scan whose coordinator is no replica is begun by every voter, so it can cost three times as much.
- No volume that shares one limit between reads and writes was tried.
