# Writes that a removed node may have forged

Status: current. It replaces the dropping of logs in [parking.md](parking.md#a-false-log-outlived-the-quarantine), and closes what [a later fix](../bugs/a-removal-voids-the-logs-that-it-counted-on.md) left.

## The problem

Under TLS, a node that learns of the removal of a peer which it had heard from while cut off cannot trust its log. It dropped the log. If all former replicas did so, confirmed writes were gone, and nothing said so.

That was known only from the code. `a-removal-drops-the-unshipped-writes-of-nodes-that-were-cut-off.py` now shows it on seven real nodes with nothing forced: at `f5448d2f` the archive lacked 4.6 s with a payment in them, and `status` was silent. The first staging failed, since a node becomes suspect only if it tells of something, such as another node's restart.

## Options

| option | verdict |
|---|---|
| Only raise an alarm at each void | Every quarantine ends with a void, and nearly all are harmless. The writes would still be lost. |
| Keep the log on the node until an operator decides | A log drops only its oldest end, so it would grow to its budget and then drop just those writes. The node could not be removed, and the decision would need a new call and a running cluster. |
| Ship it if two nodes' logs agree | The removed node may have told both the same lie. |
| **Ship it to another folder, and decide there** | Built. The log is trimmed as usual, and the decision needs only the archive. |

The slices are ordinary objects below `slices/doubted/`. Nodes may delete there, and release 0.9.0 ignores the folder, so they are written at any cluster version. The log's format is unchanged: a void now moves times to a second set instead of deleting them.

Nodes and `prune` delete doubted objects whose times the archive has, so a harmless quarantine raises no alarm. The alarm is for those that lie in a gap with later slices. An acceptance fills only such gaps. A forged slice can claim any future time, and would otherwise get there before the true one.

## What failed

- The slicer leaves out writes that precede a break unless the log was whole for them. After a void it was whole for nothing, so doubted slices would have been empty and looked true. Each kind of slice now has its own view of the breaks.
- The same reading showed an older fault. A voided write could enter a later, trusted slice if the range came back and its new log overlapped the forged times. Keeping doubted files longer would have made that likelier. It has a test.
- The first alarm outlasted the acceptance by over 30 s on starved cores, probably since a node rested ten times as long as its last survey. It now lists the folder every ten ticks, and surveys at once if that has changed.

## Cost

One more thread, and one listing by each node in each turn of the audit. While doubted slices remain, a node reads the heads of all later slices for at most a tenth of its time. A discarded slice can come back once, if its node restarts before its log has been trimmed.
