# Lifetimes

Status: current.

A ledger grows for ever, and deleting old rows costs more than writing them did. A put may now carry a lifetime. Ageing
deletes records of money, so the design was chosen for having the fewest new rules.

## When a row has gone

| Option | Verdict |
|---|---|
| A horizon for each range, moved by a transaction over the whole range | It needs a new kind of conflict, and new state that passes through copies, splits and the archive. |
| The horizon in the map of the attempt's epoch | It does not rise with the order. An attempt with an old map can take the slow path and end after one with a new map, so a renewed lease would bring a row back. Curing that needs refusals at each step of the horizon, for every payment. |
| The transaction's timestamp alone | One jump of all clocks loses every row that has a lifetime. |
| A delete for each row when it is first found too old | Reads become writes, and rows that nobody reads stay. |
| Refusing reads near an expiry, or announcing each step ahead | Rows are unavailable for a while, or there are more rules. |
| **The timestamp, up to a limit from the map** | Chosen. |

A row has gone for a transaction if its expiry is no later than the lesser of the final timestamp and the share's limit,
rounded down to a tick. The limit is the time that the horizon vouches for, plus a grace of four ticks and 5 s. The
same grace is added to each expiry, so clocks that jump take no row before its lifetime is over. While the horizon keeps
up, the limit is ahead of every timestamp, and absence depends on the order alone. While it lags, a floor under votes and
the refusal of stale limits keep a row from coming back after an answer has shown it gone. The rules are L1 to L5 in the
[protocol](../../docs/internals/protocol.md).

Smaller decisions:

- Stores drop rows behind the same fence as outcomes, so no new message was needed. The price is that space returns one to one and a half retentions after the expiry.
- Idle ranges raise that fence four times in a retention. They used to do so only when short of room.
- An add or an append to a row with a lifetime fails. Tallies and replays therefore need no time.
- The timed put is a new kind of operation and no new field, so an old node refuses it. It would have ignored a field, and kept the row.
- The compaction filter checks a row's checksum before it trusts the expiry. It leaves a mark that keeps the expiry, so no older version is uncovered.
- RocksDB's filters ignore its snapshots, so scans and pins hold the filter back themselves.
- A restore keeps every row with its expiry, and an export leaves out those that have gone.

## Figures

All are single runs of an unoptimized build, on a machine that other work kept at twice its cores.

The store alone, with `steady --scale 64` and 200 million transfers. Times and bytes are for each transfer.

| Ledger rows | Size, GB | Drains, µs | Compaction, µs | Bytes written |
|---|--:|--:|--:|--:|
| are kept for good | 65.1, growing | 15.7 | 24.1 | 2,486 |
| have lifetimes | 28.2 | 16.1 | 37.7 | 2,767 |
| are deleted one by one | 32.7 | 29.0 | 107.9 | 4,498 |

With `--scale 256`, lifetimes stayed between 27 and 30 GB through 480 million transfers.

`long-run@2000` had three nodes on three cores, 200,000 accounts, 200 statements a second, a lifetime of 120 s and a
retention of 180 s. It ran before the purge was made faster. It took 1,998 transfers a second for 600 s without an error,
and wrote 8.0 kB for each. The p99 was 113 ms in the first minute and 81 ms in the last. By the minute, the disk held 319,
462, 623, 725, 845, 911, 1,002, 1,011, 1,022 and 1,029 MiB. Memory rose from 530 to 651 MiB, and was level from the fifth
minute. The cores set that rate, so the run says nothing of the disk's limit.

In 1,450 seeds with tallies or lifetimes, none failed, and about 61,000 answers met a row that had gone.

## Wrong guesses

- A compaction filter on the values was feared to cost stores that have no lifetimes. It cost nothing: 41.2 against 41.1 µs at 54 GB, and 49.0 against 49.8 µs at 148 GB.
- The first purge rested nine times as long as it worked, like the one for outcomes. It fell behind, and the store swung between 51 GB and 70 GB more. Without the rest it holds 28 GB.
- Four older stories stopped catching their mutants, three of them probably since idle ranges are now fenced. They now also run under the previous cluster version, and catch them again.
- The simulator's check that replicas end with equal rows did not know that each drops a row in its own time. It now excuses a missing row whose expiry is behind the horizon, and nothing else.

## Not tried

The fault harness writes no rows with lifetimes, and the simulator plants no wrong row that has one.
