# 49 kB of appends put every replica into a crash loop

**How it showed.** One message held 500 transactions, each appending a byte to the same four values of 1 MB. Every replica took up to 10 GB. Since the votes were durable,
a node that was killed for that ran the same queue at its next start (`testing/reproductions/crashes/small-appends-to-large-values-exhaust-every-replica.py`).

**Cause.** Admission counts the bytes of a request. What it loads and computes is known only after its votes, and the executor then ran the whole queue in one turn.
The values that guards and gets load were counted nowhere either. [Large reads](bug-large-reads.md) and [fetched bodies](bug-same-bodies.md) had the same cause.

**Fix.** `admission/weight.rs` is one account of what attempts load, compute and send. An attempt that reads over 16 KiB is heavy, and waits at the front of its queues while there is no room.

- Its writes count until the store has them, and 16 MiB may be on their way. They stay in its record until a floor passes it, which may wait for the very attempts that are held back.
  So when the records take a quarter of their limit, heavy attempts are only slowed, to about 100 MB a second.
- A node keeps 64 MiB of loaded rows. A row that comes beyond that is dropped but for its size, and loaded again when its attempt is ready, 16 MiB at a time. The store hands
  over 64 cells at a time, where one turn's loads used to come in one piece.

Nothing that a heavy attempt waits for depends on another attempt, so there is no deadlock. A node whose room for writes is full does not rely on its own replicas for results.

**Tests.** In `schedules/weight.rs`: `small_appends_to_a_large_value_wait…`, `…slow_down…` and `values_that_are_loaded_beyond_the_bound…`, with the mutants `weight-compute`, `weight-records` and `weight-loads`.
Seeds with a small `unstored_bytes` make ordinary attempts heavy.

**A fix that failed.** Stopping all execution while 64 MiB waited for the store kept the nodes alive, but another range stalled for 17 s behind the appends. It now stalls for under a second.

**Cost.** A queue of heavy attempts moves at the pace of the store, and light attempts on the same keys wait behind it. Beyond the 64 MiB, a row is read twice.

**What is left.** An attempt over several ranges keeps what it has computed and found until the other ranges have sent their parts. That is not counted, because waiting for it could close a cycle across nodes.
It takes distinct large values and a range that is slow, and comes to at most 8 MiB for each share.
