# The journal is a row of self-describing pages

Status: current.

**Problem.** A replay must cut a torn tail, yet never mistake damage to synced records for one: the
first costs nothing, the second silently loses a promise. Any subset of unsynced sectors may
survive, and recycled segments are full of old bytes that once were valid.

**Options.**

- *A header for each group of records.* If the header of a later group is lost, its surviving sectors
  prove nothing, so damage just before it looks like a torn tail. Finding later headers also means
  searching bytes that clients chose. Not built.
- *A header in every page* (chosen). It costs 56 bytes in 4,096. Each page carries its own number,
  its group's extent and the trim in force. One whole page proves that all earlier groups were
  synced. A record of any size simply spans pages and segments, a trim needs no file of its own,
  and a segment is recycled without a rename.

Groups never share a page, so a sync writes at least 4 KiB. A replay reads the folder twice: once
to find the newest page, once for the records.

**Leftovers.** Erasing only the whole pages of a cut group is not enough. A page whose first sector
survived can be completed by the zeros of a later torn write. So a start removes every file past
the end and fills the rest of the last one with zeros, durably, before it writes anything.

**What cannot be known.** Damage to the very last group looks like a torn write, and losing the
newest file looks like an earlier crash. `Journal::seal` narrows the first by writing an empty group
when a node falls idle, starts or stops. Both remain a matter for the peers' check of a returning node.

**A bug that the tests found.** A group that held only a trim counted as a seal, so one flipped bit in
it undid a synced trim without a report (`a_flipped_bit_is_reported_or_harmless`).

**Preparing segments.** A new segment is as large as what was written between two trims, from
128 KiB to 32 MiB, so an idle node stays tiny. The caller runs the preparation on another thread.
Sync times at 2,000 syncs/s for 6 s from an empty folder, with `O_DIRECT`, on ext4 in a VM that other
work shared, one run each (`cargo run --release -p tessera-wal --example syncs -- 100 6`):

| MB/s | prepared by | p50 ms | p99 ms | p99.9 ms | max ms |
|---|---|---|---|---|---|
| 100 | another thread | 0.17 | 0.82 | 1.5 | 2.4 |
| 100 | the writer | 0.17 | 0.32 | 1.2 | 22 |
| 10 | another thread | 0.13 | 0.40 | 2.4 | 4.8 |
| 10 | the writer | 0.13 | 0.33 | 0.9 | 18 |

The other thread trades a few long stalls for slightly slower syncs while it writes. It does not
help once the disk itself is full of work: beside four stores at 90,000 transfers/s each, 100 MB/s
gave p99 5.2 ms and max 83 ms with the thread, and 4.0 ms and 44 ms without.

Direct and buffered writes could not be told apart with the machine's load average near 40: p50 0.20
and 0.23 ms against 0.19 and 0.20, p99 4.0 and 4.1 ms against 4.0 and 2.6. Direct ones stay, because
after a failed sync the page cache may show bytes that are not on disk.
