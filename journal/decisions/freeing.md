# Freeing is what stalls: files and memory

Status: current.

Deleted files are now freed within [the disk's budget](disk-budget.md), which is told of each and watches no folder.

**Problem.** On six nodes with 40 million accounts and a move a second, tenths of a second with a p99 of 15 ms alternated
with others of 100 to 480. We timed every step of the store and the journal, and laid those times beside the waits and
`/sys/block/*/stat`, 100 ms at a time. `perf record -e block:block_bio_queue` named the threads that sent discards.

**Wrong guesses.** The write buffer's locks, the growth of the table of recent values, and RocksDB's write stalls. The writer
never waited for room, and the table did not hold a load up for long.

**Causes.**

1. *Deleting files.* The spikes fell where the disk was sent 200 to 400 MB of discards in 100 ms. It is mounted with
   `discard` and has one queue, so every journal's sync then took 20 to 100 ms, and no quorum could avoid that.
2. *Reclaiming each cleared range.* Every flushed file overlaps every range, so compacting 3 MB rewrote much of the store.
   At 20,000 transfers/s the cluster wrote about 900 MB/s, and deleted as much.
3. *Reserved space.* RocksDB reserves space for each file and gives the rest back on closing: 10 GB of discards in 40 s.
4. *Cold copies.* A staged file is dropped from the page cache, so loads of a range that had just moved waited behind the discards.
5. *Freeing the write buffer.* About once for each drain a turn took 15 to 20 ms, and writes to the new buffer up to 30.
   Both nearly vanished with `MIMALLOC_PURGE_DELAY=-1`. In this virtual machine, memory that was handed back is slow to touch again.

**Decision.** Deleted tables are held open and truncated 2 MiB at a time. RocksDB has a pacer of its own, but the Rust binding
does not offer it. The backlog's files, of 64 MiB, go the same way, unless the disk is full; that came later, and was not measured.
Cleared spans wait until they are a fifth of the store, or the disk is nearly full. No space is reserved.
Sealing reads a copy's short keys back. A drained buffer leaves its leaves to the next.

**Compaction**, in µs of CPU for each transfer, straight after the opening of the accounts. One run each, on a shared machine.

| | transfers/s | seconds | µs |
|---|--:|--:|--:|
| as it was | 20,000 | 30 | 175 |
| reclaiming only when it pays | 25,000 | 40 | 95 |
| and for short keys, level 0 at 12 files and level 1 at six buffers | 25,000 | 60 | 67 |
| level 0 at 24 files, level 1 at four buffers (kept) | 25,000 | 60 | 11, and 18 in the next minute |

The third row failed because all balances then fitted in one level, which every few installs rewrote whole. On a quiet machine
the opening ends sooner and leaves more to the run: 37 µs in the first minute, and 23 in the second, at 40,000/s.

**Before and after.** `scripts/benchmark --threads 4 --seconds 20 peak@20000`, three times each in turn, on a quiet machine.
The last two builds are `cb49127`, without and with these changes to the store. What is written includes the opening.

| | p99 | stall | CPU, µs | written, GB | largest node, GiB |
|---|---|---|---|---|---|
| `baseline` | 101, 99, 9,437 | 179, 183, 2,666 | 794, 791, 850 | 28, 29, 30 | 0.9 |
| without | 26, 35, 65 | 62, 89, 151 | 742, 738, 727 | 35, 36, 37 | 3.2 to 3.7 |
| with | 34, 37, 27 | 124, 72, 58 | 699, 604, 578 | 26, 25, 26 | 3.7 to 4.3 |

So in the first 20 s after the opening, the gain in the p99 is within the noise. The baseline's third run shows that the
collapses of seconds were not new. A stall only begins one: nodes then stayed behind with a healthy disk ([overload.md](overload.md)).

**The price.** The spare leaves add about 0.4 GiB to a node's peak. Up to a fifth of a quiet store may be cleared rows.
A scan may seek in twice as many files of level 0, which was not measured.
