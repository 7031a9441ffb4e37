# A node that keeps crashing must not replay more each time

Status: current.

**Problem.** An outside check killed nodes every few seconds under load, and saw the replay grow from 0.3 s to 11 s.
We killed one node of three every 2 s, at 20,000 transfers a second. Its replays took 0.5, 0.7, 1.0, 1.1, 1.4 s and so on up to 2.0 s.
Only 12 of its 34 starts got through theirs.

**Cause.** The journal is trimmed to a checkpoint only after the store has been flushed and two seconds have passed, in which
most records are forgotten. All of that was state in memory. A start that found the journal too long began a new checkpoint and served
meanwhile, so a life of under two seconds and a flush added to the journal and never trimmed it.

## Options

1. *Go on with the checkpoint that was interrupted, without the two seconds.* A life that is shorter than the flush still adds to the journal,
   and the flush gets longer with each. That bounds nothing. Not built.
2. *The same, and write no letters until it is done.* That is a bound, but a new state for a running node, in which its probes get lost.
   The replay would also swing up to the full 256 MiB between checkpoints. Not built.
3. *A checkpoint at every start.* It needs no condition, but the one restart after a crash at peak would wait for a flush of the whole write buffer. Not built.
4. *A checkpoint at a start, if the journal has not been trimmed since the last start.* Chosen. The replay ends with a flush. The boot, the checkpoint, the
   records and the trim then share the first sync, which a node awaits anyway before it says anything. A kill at any point leaves the old journal, no
   longer than it was, or the new one. There is no timer or threshold, and a node that has run for a while restarts as it did.

The checkpoint must be in the boot's own batch. In a batch before it, it would move the boot's first position up by one, and a disk that had
lost exactly one batch would pass the peers' check of its chain (R14).

## Numbers

In the simulator one node of three was crashed forty times, every half second. Without the rule its replay rose by about 14 kB each time, from 9 kB to 558 kB.
`a_node_that_keeps_crashing_replays_no_more_each_time` now holds the last thirty to within half again of the first ten.

`scripts/benchmark --seconds 80 --threads 1 crash-loop` kills a real node 1.5 s after each replay. The two builds ran side by side, once each, on a machine
that was overloaded by other work (a load of 40 to 50 on 32 cores), and clients had errors in both: 951 before and 10,116 after, with twice as many kills. Both audits were clean.

| build | starts | replays, in seconds |
|---|--:|---|
| before | 18 | 0.7, 1.5, 0.6, 1.4, 1.8 at first, and 3.6, 4.0, 7.5, 7.5, 6.8 at last |
| after | 36 | 1.0, 1.4, 0.3, 0.9, 0.4 at first, and 1.0, 0.5, 1.2, 0.3, 0.9 at last. None was over 1.7. Every second one includes the flush |

## What is left

With many records, one sync for them all took too much memory, so [they now go in pieces](../bugs/second-start.md).

A node that is killed sooner than one replay and flush take never comes up, though its journal then stops growing. We saw that with kills every 2 s, at a load of 58.
The checkpoint of a start lets no outcomes expire, since no replica is current yet. They wait for the next ordinary one.
