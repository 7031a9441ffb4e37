# A node that was still behind said that it was ready

Status: fixed.

**How it showed.** The runbook restarts one node at a time, and goes on when `/readyz` answers 200. A node that had missed many writes did so a second
after its start. With the next node stopped, one replica was left that executed, nothing could be forgotten, and payments were refused as overload.

**Cause.** Readiness looked only for replicas that had no rows. One that is behind has rows, even while it takes a whole copy.

**Fix.** A node's report says whether it is `behind`: it votes in a range in which it is not current, or it sends clients elsewhere because it is replaying.
`/readyz` fails meanwhile. The newcomer of a move does not count, since its range does not yet rest on it. `serving` is unchanged, since the node may still take calls.
The rule holds at any time and not only after a start, because a node that was cut off is just as unfit to be counted on.

**Tests.** `readiness.rs` among the simulator's schedules shows that the node is behind from the very turn in which it serves, and a test in `console/src/health.rs` that such a node is not ready.
`testing/reproductions/health/a-node-that-is-behind-says-ready-and-the-next-restart-stops-payments.py` is the rolling restart on real processes.

**Cost.** A rolling restart takes as long as catching up does, and stops at a node that cannot catch up. A load balancer that goes by `/readyz` leaves out
a node that is behind in one range, although it could serve its others. If every node is behind in some range, it leaves them all out.
