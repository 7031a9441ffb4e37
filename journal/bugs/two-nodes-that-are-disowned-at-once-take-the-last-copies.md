# Two nodes that were disowned at once took the last copies of unshipped writes

Status: fixed.

**Found by** a model's reading of the checks before a removal.

**How it showed.** The archive was away, and only two of a range's five replicas had some writes in their logs. `node disown` ran for both at once. Each command found the writes on the other's node, and both disks were given up.

**Cause.** The check and the change were two steps, and the cluster did not know what the check had counted on. Its rule for majorities lets two of five go.

**Fix.** A `ChangeRequest` may name *keepers*. The node makes the change only to a map in which all of them are present, and as the first change of its epoch. A command that has counted on other logs names all other members, and checks again if one has gone. That goes for `node disown`, `node remove` with and without `--stolen`, and `check --replace`.

`node disown` also passed over a failed check if a range seemed to need the disk, and left the refusal to the cluster, which might not give it. It now refuses by itself.

**Not taken.** A command could count only on nodes with lower numbers. That refuses safe commands. A new kind of `Change` would have worked only after `finalize`.

**Cost.** No message between nodes has room for keepers, so the node that is asked writes the epoch itself, even if another is nearer to the system range. A node of release 0.8.0 [ignores the field](two-nodes-are-disowned-at-once-through-a-node-of-the-last-release.md). If a keeper goes while `--stolen` disowns the unaware, that command fails and must be repeated.

**Test.** `of_two_nodes_with_the_last_copies_that_are_disowned_at_once_one_keeps_its_disk`, in which a frozen node holds both commands between their check and their change.
