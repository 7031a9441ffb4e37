# An old gap keeps a node of the last release from being removed

Status: replaced by [Retiring cluster versions 7 and 8](../decisions/retiring-versions-7-and-8.md).

**This bug is open.**

**Found by** an independent, model-run test of the backups.

**How it shows.** The archive has a gap that the operator has long accepted. `node remove` refuses a drained node of release 0.8.0 that has shipped everything, and `backup stop` waits for such nodes, unless they get `--force`. Nothing is lost.

**Cause.** It is the cost of [another fix](a-leaver-of-the-last-release-is-removed-with-its-unshipped-writes.md). Such a node counts as silent, so the archive and the newer nodes must have every write.

**Why it stays.** That release reports nothing of the writes that it keeps for ranges which have left it. To a command, a node that holds the gap's writes looks like one that does not, and to pass over old gaps would give up last copies again.
Once the node is upgraded, it tells, and is removed without `--force`.

**Test.** The script of this name is expected to fail. In CI a relay stands in for the old node, and a real one behaves alike.
