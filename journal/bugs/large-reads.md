# A burst of large reads took gigabytes of every replica

Status: fixed.

**How it showed.** After some small reads, a client sent 500 reads of 4 MB on each of two connections, to a node that was no replica. Every replica grew by gigabytes
(`testing/reproductions/crashes/a-burst-of-large-reads-takes-gigabytes-of-every-replica.py`).

**Cause.** The server expects an answer to be like the connection's recent ones, so it let hundreds start. Each voter copied its results into the coordinator's outbox at once, and again
into letters, of which the link then dropped all but the last 64 MiB, with the votes of other transactions.

**Fix.** Results over 16 KiB wait unencoded, and leave within a window of 8 MiB for each peer, which opens again when the peer has echoed a probe (`context/window.rs`). While 16 MiB wait for
a coordinator, its [heavy attempts](small-appends.md) are not evaluated. A coordinator that has large results from one replica tells the others, which drop theirs, as they do for scans.
Otherwise results are given up only if the coordinator is down, or its call has passed its deadline.

**Tests.** `large_results_leave_no_faster…` and `large_reads_whose_coordinator_has_died…` in `schedules/weight.rs`, with the mutants `weight-window` and `weight-forsaken`.
In the reproduction no node grows by 50 MiB, and every read is answered, or refused as overload by the server's pacing.

**A fix that failed.** Leaving out the results beyond 48 MiB in one turn bounded the memory, but a third of the burst ended as unavailable, and a write that also read could lose its results for good.

**Cost.** One peer gets at most 8 MiB of large results in a round trip. Writers of a key wait behind heavy reads of it whose coordinator reads slowly, for up to the 5 s of a call.
No message has changed, but `Scanned` is now also sent for large results.
