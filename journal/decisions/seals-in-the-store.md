# Seals describe the tables, and whatever else changes rows unseals them

Status: current.

**Problem.** A flipped key, filter or tombstone, or a foreign table, gave wrong rows with every checksum intact, and a copy then spread them. The store's own tests showed each as an expected failure. [Seals](../../docs/internals/verification.md#seals) find such rows: each stretch of keys has a sum of its rows' hashes, which each write updates by the row that it met.
The danger is the accounting. A mistake in it strikes all replicas alike, and rows change without a write in seven places: clears and installs, drains, replays, expiry, copies, repairs, and runs of an earlier release. The simulator's seals survive a crash whole, so it tests none of them.

**Decision** (`crates/store/src/seals.rs`).

- **A seal sums the tables alone.** A buffered record carries the hash that it replaces, in 8 bytes, and whether it is blind. When a leaf drops overwritten records it folds those hashes into the survivor. The drain then changes the seals. So the writer never looks for a stretch, and a clear that drops buffered records drops their accounting with them.
- **A proof needs no snapshot, lookup or pause.** Each key's buffered writes fit the row beneath them whenever they are looked at. It is enough that the iterator, the seal and the list of undrained buffers are of one moment.
- **Everything that is no write unseals.** Clears, installs, rows that are taken back and restores all pass through `Rows::replace`, which unseals their span in one line. The node seeds it again from its rows, as it does an old folder. No sum travels with a copy, and the staging code is unchanged.
- **The seals are one file,** `drained/seals`, written whole before a drain's tables are adopted. It has a position of its own, and a replay up to there leaves the seals alone and is then drained apart. Release 0.9.0 empties that folder at each start, so a way back cannot leave stale seals. A file that is damaged or behind counts as absent.
- **Outcomes have at most 32 periods in a stretch,** which double in length when there are more. The store thus need not know the retention. One time for the whole store says which periods count, and compaction learns of it only once it is stored.
- **A stretch with lost rows keeps its seal,** so that an operator can mend it, and is neither proved nor seeded until they are replaced.
- **Each stretch knows the least and greatest suffix of its keys.** A ledger row or an outcome whose id goes by time lies outside, and so is new without a search. That takes 32 bytes a stretch. One pair [proved too few](cost-of-seals-at-the-peak.md), and there are now up to eight.
- **A stretch begins at 1/8,192 of its family,** from 64 KiB to 8 MiB, and is cut at 8 times that for short keys, at 32 times for the others, and always at 64 MiB. Rows that pile up evenly then grow no faster than the limit. A key that is proved alone, as a busy account's sums are, gets a stretch of its own if it lies in a large one.

Three places are left that need care: a crash within a drain, expiry, and holes.

## Figures

`examples/transfers --rate 75000 --seconds 40 --accounts 4000000 --statements 0 --move-every 0`, in memory, on four cores of a busy machine. Times are µs of CPU for a transfer on three replicas. The two builds ran in turn. The hashes that the protocol takes of the rows that it meets are not included.

| | release 0.9.0 | with seals | of that, cutting stretches |
|---|--:|--:|--:|
| now | 17.3, 18.4, 19.2 | 18.3, 20.5, 18.9 | 0.7, 0.8, 0.8 |
| before the writer took its writes by `for_each` | 18.1, 17.5, 17.8 | 20.6, 20.0, 19.5 | 0.7 |
| the same, with a move every 3 s | 20.2 | 24.0 | 0.9 |
| the same, with all stretches cut at 8 times their size (50,000 a second for 60 s) | 21.3, 21.7 | 24.8 | 1.4 |

The aim was under 2 µs. The mean is now 0.9, and the worst pair 2.1. **The first row flatters the seals:** `for_each` would probably have sped up the old build too, so the second row, with 1.7 to 2.5 µs, is the upper bound of their own cost. Cutting is paid mostly in a store's first gigabyte, which is all that these runs have. No large store was measured.

Single runs of 20 s, which cost 22.1 as they were:

| change | µs |
|---|--:|
| no suffixes, so that each ledger row is searched for | 23.4 |
| no row is met, so that each balance is searched for once in a drain | 22.8 |

Both understate a large store, since this one has only a few tables in level 0 and lies in memory. With dozens, an earlier trial had put the searches for ledger rows at 11 µs. Keys with random suffixes, and blind writes over old rows, still pay that, and a read of the disk where the block is not cached.

A node proved its 1.3 GB in 3.3 to 4.1 s of CPU. On real processes a range of 1.4 GB moved under 2,000 transfers a second in 6.7 s, against 9.5 s for 0.9.0, in single runs. Its receiver sealed it in 4 s, as 9,200 stretches in a file of 350 kB.

## What lost

| option | why not |
|---|---|
| A filter of all long keys, to tell that a ledger row is new | 14 MB for each GB, which would have to be rebuilt or read at each start, and given every installed key. The suffixes need about 4 MB for a TB. |
| Seals among the notes in RocksDB | Any damage to the notes costs all rows, and a drain would put up to a note for each stretch through the memtable. |
| A position alone, to notice an earlier release | That release may adopt a drain's tables, crash, and leave the applied position as it was. The seals would pass for current, and raise a false alarm. |
| Sums that travel with a copy, or that the receiver makes as it stages | Omitted rows, spared rows, the tail and resumed copies would each need an accounting. Seeding needs none. The price is a few seconds in which a wrong row would be sealed. |
| Chunks that end with stretches | A stretch would be no larger than a chunk, and a TB would have two million. A stretch of many chunks is proved after its first and after its last instead. |
| Cutting as a copy goes, with the gap carried by the last piece | Exact and in one pass, but pieces would depend on their neighbours through clears and crashes. |
| Cuts beside a drain, tried again if it overtakes them | A stretch that takes longer to read than a drain's period would never be cut. A step keeps drains out instead, and counts as a flush, so that it becomes urgent with them. |

## Wrong guesses

- We expected the hashes to be the cost. Reading stretches again to cut them was two thirds of it at first, and a plain `for` loop over nested iterators much of the rest.
- We unsealed whatever a clear left of a stretch, since stretches are cut at the edges of ranges within a second. But a small range moves in a third of that, so a split and a move could seal a wrong row in the other half. Such a stretch is now proved first if it has under 4 MiB.
- Sealing anew first took whole stretches. A sound neighbouring range could then seal the wrong row of another.
- We unsealed a hole's stretch at a blind write, and no test missed that rule when it was taken out. It is not needed, since no rows fit a seal that has missed a row.
- The seals were taken to be ahead of the tables only if their position was within the reach. A manifest that loses a drain before an empty one breaks that. It was found by reading, and the random test could not have found it.
- `tessera check` first logged each proof as an action, and so failed if one node's log was full.

## How it is tested

The tests of crashes, damage, copies and expiry end by proving every stretch. The tests of a drain crash it at each step, beside clears and installs, with and without the file. `tests/seals/model.rs` mixes all seven changes beside a thread that drains, cuts and proves. It raised no alarm in 120 seeds of the first build, or in 120 of the last.

We took seven rules out in turn. Four failed a test at once. Two got tests of their own: that seeding waits for the replay's drain, and that expiry waits for the stored seals. The seventh was deleted, as above.
The fault harness fails on any failed proof, and so does the upgrade under load, which goes up, back to 0.9.0 and up again. Both passed. One expected failure, of a key that changes at a chunk's edge, now passes.

**Limits.** A row that is wrong while its stretch is unsealed gets sealed. The oldest period of outcomes, up to about a sixteenth, does not count. A repair unseals the rest of a stretch that has a hole, and so does a clear that cuts through a large one.
