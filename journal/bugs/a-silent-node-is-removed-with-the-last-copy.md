# A silent node was removed with the last copy of unshipped writes

Status: fixed.

An independent, model-run test of the remaining leads found it, with `removing-a-silent-node-says-nothing-of-its-unshipped-writes.py`.
Three holders were drained while the bucket was away, and then suspended. Each removal succeeded, and the archive got a gap.
A test of the operator's tools showed the same for a node that is still starting, with `a-node-that-is-starting-is-removed-with-its-unshipped-writes.py`.

**Cause.** `node remove` asked only the node itself. A first fix added a warning, since it could not tell such a node from a dead one whose fellows have everything.

**Fix.** For a silent node, the command asks all others which keys and times their logs have, by the new call `FindWrites`. One of them also reads what the archive lacks, from
the silent node's last note on. The removal is refused unless the logs have all of that. If no node can read the archive, all times since the last note that one has read count as lacking, unless it knows them to be archived.
`node disown` could lose the same writes, and makes the same check.

**What failed.** An independent, model-run test of this fix broke its first form in three ways.

- Without the archive, it wanted only the times from which the others knew something to be archived. For new holders those began after the gap (`a-silent-node-is-removed-with-the-last-copy-if-the-bucket-fails-again.py`).
- A holder that was cut off vouched for all future times (`a-cut-off-node-vouches-for-writes-whose-last-copies-are-removed.py`). Unresolved times now count only if no log has resolved them, and only from a node with a current map.
- `node disown` had no check (`disowning-a-silent-node-passes-over-the-last-copy-of-its-writes.py`).

**Cost.** A refusal takes three ticks and five seconds, and up to 40 seconds more if the archive hangs. Below version 9 there are no notes, so any gap since the oldest base needs `--force`.
While a node of release 0.8.0 runs, the command still only warns.

**Tests.** `backups/removals.rs`, for the refusal and for the dead node that may go.
