# Two nodes were disowned at once through a node of the last release

Status: fixed.

**Found by** a model's reading of [the fix for two commands at once](two-nodes-that-are-disowned-at-once-take-the-last-copies.md).

**How it showed.** Only two nodes had some unshipped writes. `node disown` ran for both at once, through a node of release 0.8.0, and both disks were given up.

**Cause.** That release ignores the keepers of a change.

**Fix.** A command sends a change with keepers only to a node that answers `FindWrites`, which came with the same release. The check has counted on such a node, so there is one.
It may be the very node that the other command gives up, and the answer is then lost. So a command whose change is not in the map, while a keeper has gone, checks again.

At first it could choose a node that was cut off, as an independent, model-run test found, and the command ended as unknown. The node must now also read the system range (`a-removal-is-sent-to-a-node-that-is-cut-off.py`).

**Cost.** One more call, and three to each member if the followed node does not answer it.

**Test.** The script of this name. In CI a relay stands in for the old node. With a real one, it too showed the bug without the fix, and passed with it.
