# A leaver of the last release was removed with its unshipped writes

Status: fixed.

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** During an upgrade, three nodes of release 0.8.0 that could not reach the archive were drained onto new nodes. `node remove` and `backup stop` both succeeded, and the archive had a lasting gap.

**Cause.** That release does not report what it has yet to ship, and the commands took the missing fields for "nothing".

**Fix.** A node's report now says that it has those fields. One that does not counts as silent, so the archive and the newer nodes must have every write between them.

**Cost.** Such a command has a newer node read the archive's indexes. Below version 9 there are no notes of what each node owes, so an older gap makes it ask for `--force`. If [all nodes are old](the-last-copies-are-given-up-while-the-upgraded-node-is-down.md), nobody can look: the removal warns, and the backup stops as it did under 0.8.0.

**Test.** The script of this name, also with `STORY=stop`. Both show the gap on a build that takes every report for complete.
