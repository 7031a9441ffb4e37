# Loads that memory can answer stay on the core thread

Status: current.

**Problem.** The threads that load cells were woken for nearly every turn, and at low rates the waking was most of their cost.

**Decision.** The core thread answers what needs no search: a balance among the recent values, and an outcome that neither the
buffers' filters nor the tables' times allow. It only tries the locks. The rest, or all if a lock is taken, goes to the threads,
which wait for the lock and look among the recent values too.
So that the locks are seldom taken, the writer encodes rows, misses the cache and grows the table of recent values outside them.

Three nodes in memory, a million accounts, 6,000 transfers/s, three runs of 8 s each in turn on a busy machine; µs a transfer:

| | loading threads | their wakings | all threads |
|---|---|---|---|
| before | 22, 26, 27 | 0.76, 0.87, 0.90 | 354, 404, 370 |
| after | 5, 4, 5 | 0.14, 0.14, 0.13 | 338, 392, 369 |

What it adds to the core thread was within the noise of those runs, and it was not measured at the peak.

**The writer**, in µs a transfer at one replica (`--example transfers -- 40000 20 5000000`), variants side by side, two runs:

| | |
|---|---|
| as it was | 3.8, 3.8 |
| rows warmed and encoded before the lock is taken (kept) | 3.6, 4.0; in three other runs 0.2 to 0.4 less than as it was |
| and all leaves found before any is written | 3.5, 3.6 |
| and their ends prefetched | 3.1, 3.2 |

The prefetch needs `unsafe`, and would save one part in a hundred of a transfer's CPU. Fences kept inline, and leaves behind
pointers so that a split shifts less, gained nothing. Encoding 256 cells at a time made rows of 20 kB a fifth dearer; 8 KiB at a
time does not.

**Seen, and left.** A sixth of the journal thread's CPU is the writing of the segment's inode in `fdatasync`, a third trip to
the disk beside the data and the flush. The file system was ext4 without a journal of its own, and no flag of `open` spares it.
