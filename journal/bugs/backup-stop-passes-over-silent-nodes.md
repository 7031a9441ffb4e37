# `backup stop` passed over silent nodes, which then erased their writes

Status: fixed.

An independent, model-run test of the operator's tools found it, with `backup-stop-passes-over-paused-nodes-which-then-erase-their-writes.py`.
Drained nodes with the last copy of a backlog paused for seconds. The command closed the archive, with a gap.

**Cause.** It waited only for the nodes that answered its first survey.

**Fix.** It asks every member until that has shipped. It does without silent ones only on the evidence that [a removal](a-silent-node-is-removed-with-the-last-copy.md) needs. So does a start with another URL.

**Cost.** Beside a silent node, a gap since that node's last note takes `--force`.

**Test.** `backups/removals.rs`.
