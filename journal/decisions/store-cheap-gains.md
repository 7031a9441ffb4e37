# Long keys are cached, and drains are plain

Status: current.

**Problem.** Only keys of up to 40 bytes were among the recent values, so an account named `accounts/<uuid>` took a search for every load. No benchmark had such keys. Drains compressed tables that are compacted minutes later, each buffer split its way up from one leaf, and each drain listed all tables ten times.

**Decision.**

- Small values of long keys are cached, unless the key ends in a request's id as a ledger row does (`Family::id_in`). An earlier trial cached all of them. That costs every ledger row a miss of the processor's cache, and small ledger rows would push the balances out.
- Drains write plain tables.
- A buffer begins with the last one's fences, joined so that its leaves would be three quarters full. A leaf takes memory only at its first row.
- A drain lists the tables once, at its end.
- The seals take a leg's row, which ends in `/0001`, by its id. It was searched for in every drain. The gain was not measured.
- `tessera bench --long-keys` and the row `long-keys` have accounts like `acct/<uuid>`.

## Figures

`examples/steady --scale 1 --marks 4`, once each on a crowded machine, in µs and bytes for a transfer on three replicas. The changes ran together, but each falls in one column: the cache in loads, the fences in writing, and the rest in drains.

| keys | | loads | writing | drains | bytes |
|---|---|--:|--:|--:|--:|
| short | before | 3.9 | 6.0 | 7.0 | 1,159 |
| | after | 3.1 | 4.7 | 4.8 | 1,307 |
| `acct/<uuid>` | before | 40.5 | 8.3 | 8.6 | 1,119 |
| | after | 5.1 | 6.9 | 5.7 | 1,419 |

Nothing changed the loads of short keys, so their 0.8 µs show the noise. Scaled to 55 GB, where the lists count more, drains went from 11.6 to 7.6 µs.

## What went wrong

**A drain's table is not always compacted soon.** Rows that are loaded in key order overlap nothing, so their tables sink to the last level and stay plain for good. The story of a range that compresses well filled its disks. A drain now writes a compressed table whenever the last one of its family has sunk.

Plain drains also write 13% more bytes, where an earlier trial had found 5% of a larger total.
