# A restore onto a drill's nodes succeeded with the drill's old rows

Status: fixed.

An independent, model-run test of the backups and the feed found it, with
`a-restore-onto-the-drills-nodes-succeeds-with-the-drills-old-rows.py`. The command loaded nothing, printed "founded
cluster", and gave Alice back what she had spent.

**Cause.** Without `--at`, any cluster that began with any cut of the archive counted as an interrupted run of the same
command.

**Fix.** Only the very same cut counts, and the refusal names the earlier cut's `--at`.

**Cost.** To repeat a restore from an archive that has grown meanwhile, give `--at`. That holds for `tessera dev
--restore` too.

**Test.** `restoring::newest::the_cluster_of_a_drill_does_not_pass_for_a_restore`.
