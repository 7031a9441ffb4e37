# The store's writer and its cached loads

Status: current.

**Problem.** For each transfer the three replicas write 15 rows and load 9 cells, and nearly all the time for that went to misses of the processor's cache.
Loads on the core thread also shared one lock with the writer, so a turn that met it sent all its loads to another thread.

**Decision.**

- The writer searches the [buffer's leaves](store-buffer.md) for 8 KiB of rows at once, in step, and prefetches the places that it will write. 32 bytes of each leaf's first key are kept in arrays.
- A set of recent values has no lock, but a counter that is odd while it is written. A load copies the set, and trusts the copy if the counter has not moved. That needs no `unsafe`.
- A version is stored in 14 bytes and not 24, so a set holds five balances and not four.
- Writes and cached loads work on borrowed bytes. An outcome is hashed by its UUID alone, so a load does not build its key.

**Numbers**, in µs for a transfer on three replicas, from `--example transfers -- --seconds 20` with the files in memory. One run each, with a load of about 9 on the machine.

| | cached loads | other loads | writing |
|---|--:|--:|--:|
| before | 2.8 | 6.1 | 16.1 |
| searches in step, prefetches, short versions, and a lock for each shard of recent values | 2.9 | 4.2 | 10.0 |
| **a counter for each set in place of that lock** | 2.6 | 3.6 | 8.8 |

A lock for each shard was the study's advice. Taking it is a write to a line that the other thread had last, and no prefetch hides that.

Side by side, twice, with a load of 25 to 35:

| | cached loads | writing |
|---|--:|--:|
| **as it is** | 3.2, 3.2 | 11.7, 11.1 |
| without prefetches, which are the one use of `unsafe` | 5.8, 6.0 | 14.8, 15.6 |
| leaves of 16 KiB, and not 32 | 3.1, 3.1 | 13.2, 12.8 |
| leaves of 64 KiB | 3.2, 3.2 | 10.6, 10.3 |

Larger leaves would save a microsecond, but every scan and every load of a buffered row reads a whole leaf, so they stay as they are.

**A load that takes a search costs 30 µs or more**, so the few that do are dearer than all the others together. Most were balances that the table of recent values
had pushed out before it grew. It now doubles a shard after one such loss in 64 sets, and not one in 16.

| accounts on a node | searches for a transfer, before | now | memory of a node, before | now |
|---|--:|--:|--:|--:|
| 10 million | 0.086 | 0.041 | 2.5 GB | 2.8 GB |
| 20 million, which fill the cache | 0.119 | 0.089 | 2.9 GB | 3.0 GB |

**Left.** By a profile, about a third of the writer's time is the sorting and copying of full leaves. A new buffer could begin with the leaves of the last,
for some 200 MB more. The balances of a range that has just arrived are not among the recent values until they are written.
