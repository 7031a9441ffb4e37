# Snapshots are cuts that are read from the replicas

Status: current. [Cheap pages](cheap-pages.md#snapshots) has the run at full size.

**The problem.** A trial balance must read every balance at one moment. A transaction reads at most 20,000 entries of 2,048 ranges, the pages
of a long scan are separate transactions, and an export needs an archive and brings every ledger row along. The target is 40 million balances
in under a minute beside 100,000 transfers a second, whose p99 may rise by half.

**The decision.** A snapshot is the [cut](cuts.md) at a time, as the backup has it. Each holder pins its rows first, and the time is chosen afterwards,
above all that the pins have. The few writes that are below it and come after the pin are kept in memory, and laid over each page. The rules are V1
to V5 of [the protocol](../../docs/internals/moves.md#snapshots). They use the floors, fences and probes that cuts already had, and add no attempt, no record in
the journal and no state that recovery must know of.

## What lost

None of these was built, so the reasons are arithmetic and not measurements.

| option | why not |
|---|---|
| one scan attempt that pins at its turn, which was the first plan | It reaches at most 2,048 ranges. It conflicts with every write, so all that come behind it wait for its slowest range, and for a transaction in doubt anywhere. |
| versions in the store, as CockroachDB and TiKV keep | A busy balance would gain thousands a second, and every read would pay, whether or not a snapshot is open. |
| the time first, and then the old row of each later write | Each write must load the row that it replaces. That memory grows with the snapshot's life, where the overlay grows only with the tens of milliseconds of its opening. |
| the store's snapshot for scans | It holds whole buffers and a map of what they have overwritten, and so memory for as long as it lasts. A pin ends the buffer, and becomes RocksDB's snapshot once exactly that is drained. |
| a base with the change log laid over it (C6) | It needs a change log on every node, and so an archive. |
| copying pins to a move's newcomer | It would double each copy. Without it a snapshot outlasts one move or failure in each range, and then fails clearly. |
| a time that the caller chooses | It would let any reader fence a time far ahead, and so stop writers. |
| a hash from the second replica | Pages end by bytes and work, which differ between stores. Comparing their common beginning needs no agreement on where to end. It costs one more page on the network. |
| a stream, or clients that read many ranges at once | Four clients would each need resumption and fan-out. Each page is one call that any node can answer, and the node reads up to eight ranges ahead. |
| the turns that large scans take among callers | They allow 2 to 10 MB/s beside payments, and the target is 30. Pages wait in one line at each replica, and are charged to the CPU and disk budgets. |

## What a cut cannot give

Of two transactions that share no key and both overlap the opening, a snapshot may have the one that was sent after the other was answered, and lack that other. Their timestamps
come from different clocks, and nothing orders them. Only an attempt that conflicts with both would, and writers would wait for it. The backup has the same limit.
Everything that ended before the opening or began after it is on the right side, which is what the checker asks.

## Leaving out the ledger

A suffix alone saves the network, but the store would still walk over all history between two balances. Balances have short keys and ledger rows long ones, so they are
in different tables already. Each compacted table of long keys now records which bytes its keys have in each of their last eight places, in 200 bytes of its filter. Ids in
hexadecimal have no `/`, `l` or `n` there, so a search for `/balance` passes over the table. Tables of level 0, those from before this change, and all tables if the balances' own keys
have over 40 bytes, are still read. So are tables of under 128 keys: at first they had the record too, which put two tests of tiny tables over their bounds on space.

| 50,000 balances among 1.3 million ledger rows, compacted | ms |
|---|--:|
| all rows | 7,083 |
| a suffix that the tables admit | 563, 768, 852 |
| `/balance` | 327, 160, 193 |

## Rows with lifetimes

The opener works out one age from the time, and all replicas go by it. With an age of their own, two replicas under different maps could differ on a row. RocksDB's compaction filters pay no heed to
its snapshots, so a pin also holds back the dropping of such rows.

## Measurements

All ran on three cores of a machine whose load was about 70 on 32, with builds on the same cores, and from a build that is slower than the shipped one. Three nodes
had twelve ranges, and the load and the reader shared their cores. **The target itself has not been run.**

`scripts/benchmark --nodes 3 --ranges 12 --accounts 4000000 --seconds 30 trial-balance@3000` reads one snapshot after another, and fails if a total differs:

| run | longest trial balance | p99 without, ms | p99 beside | ratio |
|---|--:|--:|--:|--:|
| 1 | 19.3 s | 35 | 45 | 1.3 |
| 2 | 17.8 s | 34 | 67 | 2.0 |
| 3, with the reader on other cores | 20.0 s | 74 | 86 | 1.2 |
| 4, the same | 17.9 s | 50 | 93 | 1.9 |

Two of the four miss the bound of 1.5, and the machine alone moved the p99 by more than that. The pace of 200,000 to 225,000 a second is the CPU budget's floor: a tenth of a core
on each node, at 0.6 µs for a row at each of two replicas. At that floor six nodes would take about 90 s for 40 million. They need a share of 0.15, which the budget gives while a hop waits under 3 ms and no other chore runs.

At rest, two million balances took 3 s and 1.3 to 1.6 µs each of the nodes' CPU. Of that 60% is RocksDB's iterator and the making of pages, with no function above 5%. Opening
2.5 snapshots a second beside 2,000 transfers left the p99 at 59 and 64 ms, against 68 and 64. With 2,100 ranges an opening took 1.1 s, most of it in pauses between batches of fences that
grew with its age. Those pauses now stay short while fences are left.

| client | opening, ms | a get, ms | ten rows, ms | a million balances, s | its own CPU for those, s |
|---|--:|--:|--:|--:|--:|
| Rust | 41 | 1.6 | 2.5 | 1.6 | 0.4 |
| Go | 35 | 2.1 | 1.7 | 1.3 | 0.8 |
| Java | 48 | 8 | 8 | 1.7 | 1.5 |
| Python | 50 | 12 | 12 | 3.6 | 3.0 |
| asyncio | 50 | 10 | 10 | 4.1 | 3.1 |

An ordinary get from Python also took 12 ms on that machine. One Python process would need two minutes for 40 million, most of it in making each `Entry`.

## Tests

No seed has found a wrong page: 1,300 with snapshots in every run, of which 400 had quiet adds and lifetimes, 300 harsh wrong rows, and 300 lanes, an archive and an upgrade. In those storms 9 to 25% of the opened
snapshots were lost. On real processes, 66 snapshots through 29 moves and a kill all had the same total. The harness's storms often take a majority, so only 11 of its 180 tries were read whole.

The script for a clear under a read first stalled all reads of the leaver. That also stalled the move, so the clear came too late, and only its surviving mutant showed that.
