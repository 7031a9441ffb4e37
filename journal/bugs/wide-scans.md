# One write beside a scan with no end took gigabytes

Status: fixed.

**How it showed.** At 15,000 ranges, a put and a scan of ten rows without an end took 3.1 GiB and nine seconds of its coordinator. At 600 ranges, 32 requests of 999 scans took 2 GiB, and stopped all payments
for ten seconds (`testing/reproductions/crashes/small-requests-of-many-scans-exhaust-a-nodes-memory.py`).

**Cause.** A transaction that writes reaches all ranges of its scans at once. Each of its shares repeats the scans, and lists all the other shares. Admission counted only the request's bytes.

**Fix.** The coordinator counts before it builds (`coordinator/reach.rs`). An attempt may reach 2,048 ranges, and its scans 20,000 between them. Within those limits its shares are charged to a room of 128 MiB
that only wide attempts use, so they keep no payment out. A replica's records count their routes.

A read is narrowed to the limits. If a scan then comes up short, it gives the entries that it has but the last, which shows that there are more; with fewer than two it is `OPERATION_FAILED`.
A write that is over the limits is `OPERATION_FAILED` too, and that is recorded as its outcome.

**Tests.** `schedules/wide.rs`, with the mutants `wide-limits` and `wide-room`.

**Fixes that were weighed, and not built.** `INVALID_ARGUMENT` would carry a message. But it tells a client that no sending of its request has run or ever will, and these limits depend on the map: an earlier sending
may have committed before a split. Only the outcome row can say. A route that only the hub knows would make the cost linear, but any replica must be able to recover an attempt.

**Cost.** The contract has two new limits. A write beside a scan of over 2,048 ranges no longer runs, nor does a scan across so many ranges that are all empty. Bursts of wide attempts are refused as overload.

**Second reading.** Someone who did not write this found no wrong outcome: what stands in for a write claims the same id with the same digest, and cannot commit. But the room bounded only the memory of wide attempts,
and [they still stopped payments](wide-attempts-stop-payments.md).
