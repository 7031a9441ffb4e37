# Memory, progress and resuming in the archive's commands, and importing a cluster

Status: current.

## Memory

An export's peak had gone from 113 to 199 MiB at eleven times the rows, though it sorts in 48 MiB. The first guess was the final merge, but its files take 64 KiB each.
The second was mimalloc's delay in giving memory back. With no delay the export still took 167 MiB, and `verify`, which sorts nothing, 98. There were two causes:

- `object_store` makes a file's buffer on the blocking thread that reads it. Freed memory returns to the thread that made it, so each of 16 threads came to keep megabytes.
  The buffer is now made by one of the two threads that ask. This is the only change to the memory of `verify` and the feed.
- The sorter's three buffers grew by doubling. Each is now reserved once. That is worth about 20 MiB to an import, which reads no objects.

These are three alternate runs on three cores of a host whose load was about 60, in incremental builds. The archives are folders that a cluster wrote under `tessera bench`, with nearly all rows in slices.

| seconds; peak MiB | 335,000 rows, before | after | 2.8 million rows, before | after |
|---|--:|--:|--:|--:|
| export | 0.65, 0.59, 0.60; 167 | 0.61, 0.40, 0.64; 108 | 3.9, 3.0, 4.9; 208 | 3.6, 2.5, 3.7; 128 |
| export of a base | 0.18, 0.16, 0.21; 49 | 0.18, 0.11, 0.17; 42 | 1.0, 0.7, 1.2; 54 | 1.3, 0.9, 1.2; 48 |
| verify | 0.16, 0.11, 0.10; 68 | 0.14, 0.08, 0.12; 57 | 0.74, 0.48, 0.63; 115 | 0.58, 0.34, 0.58; 73 |
| feed | 0.71, 0.79, 0.65; 73 | 0.37, 0.24, 0.30; 64 | 4.2, 2.9, 3.4; 141 | 1.7, 1.5, 1.8; 87 |
| import | 1.34, 0.83, 1.02; 119 | 0.84, 0.60, 0.59; 98 | 7.4, 6.1, 8.9; 107 | 4.3, 4.3, 5.3; 84 |

To see whether the rest goes on growing, made-up archives with small objects ran once at 1.9 and 19 million rows. Export took 102 and 118 MiB, `verify` 56 and 67, the feed 45 and 50, and an import of shuffled lines 103 and 114.
The old export took 155 and 143 there, so its growth had gone by the size of the objects, and never by the rows. Memory does go by the objects of one period and by the number of parts.

## Import

Lines that come in ascending order, as an export's do, cannot repeat a key. So the pass that looked for repeats is skipped, with its second copy of the rows. A part is stored while the next is built.
One run with only those two changes took 7.5 s, so the host's noise hides what each of the three gains by itself.

A second run used to store every part again, since the horizon in a part's head is the time of the run. It now begins after the parts that are there. It always writes the part of outcomes anew,
and of otherwise equal parts the one with the later horizon counts. It must still read all its input, since the archive's id is the hash of the rows.

`--from-cluster` scans eight ranges at a time. Pages are separate transactions, so a writer that was forgotten would make money appear or vanish.

| way to be sure that the cluster is quiet | verdict |
|---|---|
| Trust the operator | The mistake is silent, and the old cluster is then thrown away |
| Refuse versions from after the start | It misses deletes, and goes by two clocks. It is kept, with a minute of slack, only to fail early |
| Compare the nodes' counters | They differ between builds, and start anew at a restart |
| Read everything twice, and compare each range's hash (kept) | It takes twice the reads. It misses only a key that came and went between them, and transactions that were declined |

Against `40a5ed0` with three nodes, an import under load was refused. A quiet one took 1.1 s for 248,303 rows. Five nodes that were restored from it had the same keys, values and versions,
refused a paid id of the old cluster as expired, and passed the benchmark's audit.

The old cluster took ids up to an hour ahead. A horizon that covered those would stop the new one for an hour, so the manual says to wait out the clients' lead.

## Resuming `verify` and `prune`

`verify` prints a checkpoint with its progress, and takes it back as `--resume`. A file of checked objects would resume by itself, but one that was left behind would hide later damage from the next run.
The checkpoint has a time for each of the three passes, since a single position would skip the slices that arrived in between. It stops at the first problem, so a resumed run reports them all.
Bases are compared a generation at a time, and a generation that was begun is compared again.

`prune` takes no checkpoint, since it must not delete on anyone's word. Run again, it repeats the comparisons for the bases that it has yet to delete.
