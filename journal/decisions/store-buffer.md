# A write buffer of our own in front of RocksDB

Status: current.

**Problem.** On six nodes the store cost about 70 µs of CPU a transfer, of a budget of 150, and its one
writer topped out near 80,000 transfers/s a replica. The time went to cache misses: in the memtable's
skip list, and in loads that searched files full of ledger rows. The aim was 35 µs for three replicas.

**Decision.**

- Writes are appended to 32 KiB *leaves*, which are in key order but unsorted inside. A scan sorts the
  one or two that it touches. A drain hands RocksDB the rows in key order and flushes them at once.
- Values are kept in two families by the length of their key, which parts balances from ledger rows.
  Parting them by the size of the value would need a tombstone in the other family for every write.
- The table of recent values has sets of four balances, not slots of 128 bytes, and grows on demand
  up to most of a 2 GiB cache, which holds most of a node's 20 million balances.
- The store knows the UUID times of its flushed outcomes, so a new request's load ends in memory.
- Level 0 is compacted at 8, 12 and 24 files for short keys, long keys and outcomes. These were
  reasoned from how often each is read, and not swept. [freeing.md](freeing.md) raised all to 24.

Ingesting our own table files was not built [until later](store-drains.md). RocksDB's writer of such files drops them from the page
cache, so loads and compactions would go to the disk, and the families could not land with the mark.

**Numbers.**

    cargo run --release -p tessera-store --example transfers -- 75000 60 20000000

CPU is µs for each transfer at one replica, of the whole process, with 200 statement scans a second.
The VM was heavily shared (load average 100 to 1,000), so most runs fell short of their rate, and their
delays say more of the machine than of the store. One run each; all data fitted in the page cache.

| variant | reached | CPU | loading | writing | bytes to disk | median scan |
|---|---|---|---|---|---|---|
| before | 59,800/s | 25.3 | 7.7 | 8.9 | 1,716 | 160 µs |
| kept, for 150 s | 75,000/s | 11.7 | 1.7 | 3.8 | 885 | 301 µs |
| kept, with a cache of 512 MiB as before | 74,000/s | 13.2 | 4.0 | 4.0 | 754 | 282 µs |

Side by side, a little earlier:

| variant | reached | CPU | loading | writing | bytes to disk | median scan |
|---|---|---|---|---|---|---|
| one family of values (`SHORT_KEY_BYTES_MAX` at 50) | 37,600/s | 14.9 | 1.6 | 4.4 | 1,556 | 151 µs |
| two families | 38,900/s | 10.7 | 1.7 | 4.2 | 723 | 342 µs |
| and loads do not fill the block cache (kept) | 39,900/s | 10.0 | 1.6 | 4.2 | 638 | 369 µs |

Every run ended with 0.5 to 2.5 GiB still to compact, and a larger store will compact more for each
row. Copies were read at 317 MB/s and staged at 430 MB/s, against 324 and 391 before.
One copy of 6 GB, at a load average near 800, was read at 108 MB/s and staged at 58.

**The price.** A scan takes twice as long, since it seeks in the files of two families. A busy node's
store holds about 2.2 GiB of memory, not 0.3; with the smaller cache it held 0.6.

**What failed.** The table of recent values at first grew by one shard for each call, to keep pauses
short. Accounts are opened in few, large calls, so on a real cluster it stayed nearly empty and loads
cost six times what writes did. The benchmark, which makes many small calls, had hidden most of that.
