# A restore failed with the keys that the manual asks for

Status: fixed.

**Found by** an independent, model-run test of lifetimes. The [calendar](../decisions/one-age-for-each-timestamp.md) had caused it, so no release has it.

**How it showed.** `init --restore` exited with 4 if the new nodes' keys could only get objects.

**Cause.** Each founder listed the archive's calendars.

**Fix.** The command works out the cut's age once, and tells the founders. It costs nothing.

**Test.** `backups::disasters::the_nodes_of_a_restore_need_only_keys_that_may_get_objects`.
