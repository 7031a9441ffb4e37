# Copies enter and leave the store as whole files

Status: current.

**Problem.** A range of gigabytes must arrive in bounded memory, appear at one point in the order
of writes, and later leave, without holding up the writes of the node's other ranges.

**Decision.** Chunks are streamed into table files beside RocksDB. The tail is sorted in memory and
written as an overlay every 32 MiB. An install hands RocksDB hard links to these files, behind a file
with one range tombstone if the span has rows. Writing the rows through the memtable was not built:
at about 2 µs a row it would occupy the one writer for a minute for each 5 GB.

An install is durable at once, ahead of earlier unflushed writes. A replay writes those on top of it
and then installs again, which is why the files are kept until a flush has passed the install.

**Numbers**, for 1.5 to 2.2 GB of balances, ledger rows and outcomes, on a VM that other work shared
(`cargo run --release -p tessera-store --example transfers`). One thread read chunks at 216 to
388 MB/s and one staged them at 242 to 445 MB/s, depending on the machine's load.

| the writer is held up by | at first | now | what changed |
|---|---|---|---|
| an install of 1.5 GB | 132, 228 ms | 48, 60 ms | sealing reads the end of each file back into the page cache |
| a clear of 1.5 GB | 375, 536 ms | 1.4, 4.6 ms | the dropped files are unlinked in the background |

On a disk that was busy with other stores, installs of 2 GB still took 36 to 271 ms.

**Traps.**

- RocksDB flushes a memtable that overlaps an ingested file, and stops writes meanwhile. That is the
  usual case when a range returns to a node that has just left it. Sealing, for which no transaction
  waits, therefore flushes first if it sees an overlap.
- `delete_file_in_range` includes its upper end, which belongs to the next range. It is given the
  span's last key instead.
- A range tombstone frees nothing until a compaction, and a quiet node has none. One thread compacts
  cleared spans from notes stored with the tombstones, and rests nine tenths of the time.
