# A torn first sync made a copy pass for the original

Status: fixed.

**How it showed.** A journal was restored from files, and the power failed during its first sync. At the next start it was no longer known for a copy.

**Cause.** A journal is a copy if its newest page names another file than the one that it lies in. One page of the torn group survived, and named the new file, but the record of the doubt in that group did not.

**Fix.** The replay judges by the last whole group. It costs nothing.

**Test.** `a_copy_is_still_known_for_one_if_its_first_group_is_torn` in `crates/wal/tests/crashes.rs`.
