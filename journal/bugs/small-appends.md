# 49 kB of appends put every replica into a crash loop

Status: fixed.

**How it showed.** One message held 500 transactions, each appending a byte to the same four values of 1 MB. Every replica took up to 10 GB. Since the votes were durable,
a node that was killed for that ran the same queue at its next start (`testing/reproductions/crashes/small-appends-to-large-values-exhaust-every-replica.py`).

**Cause.** Admission counts the bytes of a request. What it loads and computes is known only after its votes, and the executor then ran the whole queue in one turn.
The values that guards and gets load were counted nowhere either. [Large reads](large-reads.md) and [fetched bodies](same-bodies.md) had the same cause.

**Fix.** `admission/weight.rs` is one account of what attempts load, compute and send. An attempt that reads over 16 KiB is heavy, and waits at the front of its queues while there is no room.

- Its writes count until the store has them, and 16 MiB may be on their way. They stay in its record until a floor passes it, which may wait for the very attempts that are held back.
  So they are only slowed: to 400 MB a second when the records take an eighth of their limit, and by half for each further sixteenth. What a peer has applied is exempt, since a replica forgets nothing until it has that too.
- One that spans ranges keeps only its part while it waits for the others' parts, and is evaluated again when it has them. To count what it kept could close a cycle across nodes.
- The blocks that wait to be written to the backlog for a replica that lags were bounded by their number. They are now bounded at 512 MiB too (`node/src/spills.rs`).
- A node keeps 64 MiB of loaded rows. A row that comes beyond that is dropped but for its size, and loaded again when its attempt is ready, 16 MiB at a time. The store hands
  over 64 cells at a time, where one turn's loads used to come in one piece.

Nothing that a heavy attempt waits for depends on another attempt, so there is no deadlock. A node whose room for writes is full does not rely on its own replicas for results.

**Tests.** In `schedules/weight.rs`: `small_appends_to_a_large_value_wait…`, `…slow_down…`, `a_replica_is_not_slowed_down…`, `heavy_attempts_keep_nothing_large…` and `values_that_are_loaded_beyond_the_bound…`,
with the mutants `weight-compute`, `weight-records`, `weight-follow`, `weight-waiting` and `weight-loads`.
Seeds with a small `unstored_bytes` make ordinary attempts heavy.

**Fixes that failed.** Stopping all execution while 64 MiB waited for the store kept the nodes alive, but another range stalled for 17 s behind the appends. It now stalls for under a second.
One fixed pace for full records let them pass 1 GB when the appends went to 900 distinct values. A pace that falls, without the exemption, all but stopped: each replica had begun with other attempts, so none had all that a peer had, and nothing was forgotten.

**Cost.** A queue of heavy attempts moves at the pace of the store, and light attempts on the same keys wait behind it. Beyond the 64 MiB, a row is read twice. A heavy attempt over several ranges is usually evaluated twice.
A backlog whose disk cannot keep up drops blocks at 512 MiB and not at about 2 GiB, and the replica that needed them then takes a copy.

**What is left.** A burst had its votes before its weight was known, and [locked its keys](a-burst-of-appends-locks-its-keys.md). Appends to many distinct values still took over 1 GB, which is
[a bug of its own](many-large-values.md). Its fix changed some of the numbers above.

**Second reading.** Someone who did not write this looked for a wait that never ends, and found none: each waits for the store, a peer's echo or the clock, and a timer is set while any does.
One range could keep all the room for writes from the node's others, which is mended. The assertion that a second evaluation finds the same part can fail only if a row changes under an attempt that is ready,
which takes a wrong row from the disk, or a lost promise in a range that was told to resume. No request can cause either, and going on would apply half a transaction, so it stays.
