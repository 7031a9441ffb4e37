# Closed snapshots stayed, until everyone's were refused

Status: fixed.

**Found by** independent, model-run tests of the clients, of the commands and of an operator's steps, in nine scripts.

**How it showed.** One Python thread that opened and closed 200 snapshots in a row left 63 of each node's 64 places taken for ten
minutes. They kept overwritten rows on the disks, held up `tessera purge`, and had other callers' openings refused.

| way to a leak | cause | fix |
|---|---|---|
| an opening that was slow, and so was sent to several nodes | each node drew an id, and the client learnt only one | the sendings share an `opening_id`, and are closed as a family. They are also answered apart, so that an older client can give up the losers |
| an opening that was answered just as its caller gave up | the caller had no name to close | it closes by the `opening_id` |
| a holder that was away, or a closer that was cut off | one message that nobody confirmed | the closer asks until a quorum lacks it, and holders ask each other |
| a move | the leaver was no longer told | a pin ends with its last keys |
| a quota | a closing was admitted like a scan | no quota applies |
| a Java thread that was interrupted, or a task that was cancelled | the closing was given up before it left | it runs apart from that thread or task |
| SIGTERM to `tessera scan --snapshot` | only Ctrl-C was caught | both are, and SIGHUP is ignored |

[The decision](../decisions/closing-snapshots.md) has the design, what it costs and what remains.

**A wrong guess.** After the fix, both scripts with a Java program still showed leaks. The checkout's folder of jars had the client
of 0.10.0 beside the new one. So those runs became the proof that the scripts fail with the old client against new nodes.

**Tests.** In `schedules/snapshots.rs`, the tests of the mutants `V5-twins-*`, `V5-empty-pin` and `V6-*`. For each client and the
command, `conformance/test_closing_snapshots.py`.
