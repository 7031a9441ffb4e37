# Drains are written as table files

Status: current.

**Problem.** A drain poured the [write buffer](store-buffer.md) into RocksDB's memtables in key order, and a flush then wrote those out.
So each row was copied and indexed once more for nothing, and was in memory twice. At 150,000 transfers a second the store has about 25 µs for each.

**Decision.** A drain writes one table file for each family, through the [disk's budget](disk-budget.md), and RocksDB adopts it. Only notes and the tombstones
of cleared spans pass through memtables. `crates/store/src/rows/drain.rs` lists the steps.

| `--example transfers -- --seconds 15` to `20`, in memory, on a shared machine | background µs for a transfer | bytes of drains |
|---|--:|--:|
| through memtables, with the first compaction | 31.6 | 1,335 |
| as files, with [shorter versions](store-writer.md) and no compaction yet | 7.7 | 1,244 |

Those two are not alike in their compactions. [store-bytes.md](store-bytes.md) compares whole runs.

## The rows land before the mark

One atomic flush used to store the rows with their mark. RocksDB can adopt files of several families at once, but its C interface cannot, and the binding
does not give out the database's handle. So the rows may now be ahead of the mark. A replay writes them again, which is harmless while the journal has them.
A journal that has lost its end would no longer be noticed, and the node would execute transfers a second time on balances that already have them.
A drain therefore first stores its *reach*, and a node whose journal ends before that does not trust its disk. This costs one more small flush for each drain.

## A span may leave while its rows are being written

A file takes a second or two to write, and at a move a second a node clears a range every six. The file must not bring those rows back.

| option | why not |
|---|---|
| write the file again, while clears wait (the prototype) | every write of the node waits behind the clear, for as long as a file takes |
| write it again without a lock | by arithmetic, a tenth more bytes |
| cut the drain into small files, and write one again | RocksDB counts files in level 0, so it would compact ten times as often |
| clear the span again after the adoption | for a moment the old rows can be read |
| **adopt a tombstone on top of the file, in the same step** | it would also bury a copy that was installed meanwhile. Only then is the file written again, without a lock |

None of the others was built. The tests in `rows/drain/tests.rs` put a clear, an install or both between every two steps of a drain, and crash after every later step.
The harness ran for four minutes with buffers of 64 KiB, so that nodes were always draining. It killed them, failed their writes and syncs, filled their disks and flipped bits, 79 faults in all, and every promise was kept.

## Traps

- RocksDB hurries to compact an adopted file that has one range tombstone and nothing else, and all of level 0 with it. That tombstone therefore comes with one plain deletion.
- RocksDB looks for long runs of deleted rows only in the files that it writes itself. A drain now looks for them, and asks for a compaction with just such a lone tombstone.
- An adopted file sinks as low as it can, so a family's first drain reached across all gaps in the last level, and copies could not land there. It is now laid on a file with one key.
- RocksDB's writer of files drops them from the page cache, which is why this was [turned down before](store-buffer.md). Our own file system ignores that request.
- When an adoption fails, its links must last until the next start ([bad-blocks.md](bad-blocks.md#one-failed-sync)). Drains and installs now both adopt, so after a failure no further offer is made.
- An adoption reads a block of each file that it might overlap, and caches it. One test of damage relied on a cold cache, and now opens the store again first.
