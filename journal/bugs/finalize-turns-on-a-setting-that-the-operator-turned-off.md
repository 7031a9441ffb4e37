# `finalize` turned on a setting that the operator had turned off

Status: fixed.

**Found by** an independent, model-run test that followed up earlier leads.

**How it showed.** At cluster version 7, `settings --verify-all-writes false` exits with 0. After `upgrade finalize` the setting is on.

**Cause.** A map of version 7 has no place for the setting, so the command skipped the change.

**Fix.** The command refuses both values there, and says that version 8 begins with the setting on.

**Test.** `verifying_all_writes_is_refused_before_the_upgrade_is_final_and_nothing_else_changes`, and the script of this name.
