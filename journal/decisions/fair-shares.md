# Callers share a node, and short transactions pass large reads

Status: current. The upper bound on large reads and their prices are replaced by [cheap pages](cheap-pages.md).

**The problem.** A hundred readers that paged through the accounts raised the payments' p99 from 4 to 240 ms, although [the CPU budget](cpu-budget.md) already paced large scans. Lines served requests whoever had sent them.
And scans could starve for seconds while transfers went on.

Three nodes and their load shared three cores, with 100,000 accounts and builds without the shipping profile. Runs last 4 to 6 s. Others compiled on the same cores at a low priority, and for much of the time the host stole 20 to 55% of them.
So each figure has its neighbouring run beside it, and differences under a half mean little.

## Large reads wait before their votes

The budget held a scan at its snapshot, for 500 ms at most. With a hundred readers that bound let 200 pages a second through, whatever the share. By then a scan has also done much of its harm. Later writes to its *span* wait until it has its turn,
and a page's span reaches to the end of its range. The store's writer then saves each row that it overwrites, once for each open snapshot.

**Decision.** A read-only scan of over 50 rows waits in the server, ahead of the pacer. Callers take turns there, and so do a caller's connections. `flow/large_reads.rs` begins the next when the last is paid for, at 1 ms, 5 µs a row and 5 ns a byte.
The share is (0.31 ms / wait)² of a core for each lane, between 5% and 10%, and is endless from 1.25 s after the last transaction.

| 100 readers beside 2,000 transfers/s, nothing stolen | rows a page | p99 alone → beside them, ms | pages a second |
|---|--:|---|--:|
| before | 1,000 | 3.8 → 240, 12.5 → 307 | 108, 87 |
| | 100 | 3.8 → 102 | 1,123 |
| | 10,000 | 3.8 → 700 | 13 |
| at most 25%, priced by bytes | 1,000 | 17.8 → 16.4, 8.8 → 21.9 | 118, 94 |
| at most 10%, priced by bytes | 1,000 | 12.1 → 16.4, 11.6 → 20.4 | 50, 46 |
| at most 5%, priced by bytes | 1,000 | 5.2 → 16.8, 10.9 → 14.5 | 27, 24 |
| **at most 10%, priced by rows and bytes** | 1,000 | 8.6 → 18.4, 5.2 → 15.9, 5.8 → 15.2 | 26, 27, 27 |
| | 100 | 7.4 → 10.0 | 174 |
| | 10,000 | 7.0 → 76 | 4 |

With 40% stolen, the least share gave 75 → 84 and 53 → 109, where the old build gave 61 → 557. We did not find out why the last build read half as many pages as the one priced by bytes.

**The aim, that the p99 at most doubles, is missed** for pages of 1,000 rows on a quiet machine, and by far for those of 10,000. A lower share does not help. One page delays the transfers that meet it by about 10 ms, and one of 10,000 rows
made turns of 23 ms, since its rows pass through the core thread of two replicas. Only cheaper pages can cure that: as bytes that other threads hash, and with a span that ends about where the page will.

**The price.** One reader beside transactions now gets at most about 14,000 rows a second from a node, for each lane. Callers take turns by pages, so one with larger pages gets more rows.

| option | why not |
|---|---|
| a second line in the node's intake | Not built. Waiting scans would keep their places in the pacer's room, and gets would wait for those. |
| only a rate | The share is endless while no transaction comes, and a hundred pages then began at once. One such run took the p99 to 5.6 s. So those under way may cost 0.1 s together. |
| only a window | Not built. It would give one page for each round trip, however idle the cores are. |
| the chores' own share | It follows the wait for a thread, which did not show the writes that wait behind a span. Hence the upper bound. |
| the newest first, as in other lines | Not built. Readers in a closed loop would have a few get every page, and the rest none. |
| shorter pages than were asked for | Not built. The contract lists the reasons for which a scan stops early. |

**Left open.** A scan of up to 50 rows takes no turn, however large its values. At the lowest priority on a full machine, `answers_that_nobody_reads_are_bounded` failed under such scans in two runs of three, and with the old build in one of two.
It passed twice on cores of its own. The forecast of a connection's answers could decide for short scans too.

## Lines

A line's classes took turns by their kind of timeout. They now do so by caller, and within a caller by connection and timeout. Without TLS a caller is an address, so two programs behind one balancer still take turns by their connections.
The same line serves the node, ranges and keys. Requests that a gatherer was sent are all one caller's.

A Python client paid twelve times in parallel, with pauses of 100 ms, from the same address as a flood. It had no failure before or after, since a standing line serves its newest first.

| flood | its p99 before, ms | after |
|---|---|---|
| 20,000 clients in a closed loop | 1,153, 1,086 | 417, 446 |
| 70,000 a second, with timeouts of 2 s | 1,111, 121 | 195, 261 |

What remains is the time of the calls under way, which the flood's timeouts set.

**Cost.** Under callgrind, a piece of up to 16 requests took 298 instructions to pass the old line. It takes 1,122 in the new one, 1,255 among eight connections and 5,016 among a thousand, where a transfer takes about 90,000.
So requests that all fit in the next turn pass no line at all. That path was not counted apart.

## Scans starved behind the store's writer

In `scripts/upgrade/tiers.py` the statements' p99 [rose from 20 ms to 370](store-tiers.md) for no known reason. With five nodes on three cores we got far worse, and a trace showed 3.8 s between a statement's decision and its first part.
`tessera_store_write_seconds_total` grew about as fast as the clock. The writer took each scan's snapshot in its turn, and with buffers of 32 KiB it was nearly always waiting for a drain. Transfers never wait for it, so they went on.
The [promise check](../measurements/promise-check-for-wide-ranges.md) whose scans failed for 15 s had such buffers too. In tiers a drain also waits 100 ms for each table by which level 0 is too deep. That would explain the rise at `finalize`, but here both layouts starved, so it is not shown.

We had guessed at the CPU budget, and planned a floor. But a scan already brings every row that the store has not confirmed, and runs only once its other edits are stored, as a load does. So it need only come before the *later* writes.
A thread of its own now takes the snapshot, and the writer takes any that are left before it writes. In the simulator two scans of three pass the queued writes.

| four runs of 12 s, two of them after `finalize` | transfers' p99, ms | statements' p99, ms |
|---|---|---|
| before | 741, 399, 229, 477 | over 1% were given up in each |
| after | 274, 311, 328, 340 | 303, 358, 391, 354 |

The script itself, with stages of 8 s, then gave the statements a p99 of 8,585 ms in both stages of release 0.9.0. With this build it was 35 before `finalize`, and 59, 43 and 62 after, at most 13 ms above the transfers'.

A scan whose span has more unstored rows than it may bring still waits for the store.

## Quotas

Each node counts by itself, from a list in the map. A limit for the whole cluster would need a node that lends it out, or gossip among all. Dividing it by the number of nodes would starve a reader of one range. Neither was built.
A scan pays for its limit and gets the rest back. If it paid afterwards, a hundred would begin on one second's allowance. The refusal is `RESOURCE_EXHAUSTED`, which every released client already backs off from and sends again.
