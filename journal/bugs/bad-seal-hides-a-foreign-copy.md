# A copy of another history was taken back if its seal had been bad for a while

Status: fixed.

**How it showed.** In a test by a second reader of [the hash of a staged copy](parts-that-fit.md). A store was given the copy that another history had sealed under the same name, and a bit of the seal was wrong while the install was replayed.
At the next start the bit was right, and the store served the other history's row, with nothing reported as lost.

**Cause.** A copy with a bad seal is [kept](copy-that-fails-a-checksum.md), since it may be sound, and so was not compared with the journal's hash. By the time that its seal could be read, the journal no longer had that hash.
The comparison and the install also read the seal one after the other, and a bit could be wrong for the first read alone.

**Fix.** A replay leaves the journal's hash in the copy's folder, in the file `hash`, and it is kept with the copy. An install and a taking back both compare it with the very bytes from which they take the list of tables (`unseal_ours` in `store/src/copy/staging.rs`).

**Test.** `a_copy_from_another_history_is_not_taken_back_because_its_seal_was_bad_during_the_replay` in `crates/store/tests/passing_faults.rs` fails without the fix. It also demands that the store's own copy comes back.
The case was not played on real processes, which would take a machine that is set back with its memory.

**Fixes that failed.** None.

**Cost.** Each install that is replayed writes and syncs one more file of eight bytes. A kept copy gives no rows back while that file is bad. A folder without the file is read as before, so the format has the same number.

**A second reading** broke the fix in one way, by [a single table of the other history](bad-seals-hide-a-foreign-table.md). The reader also went through `discard_unless` with each of the two seals missing, bad or foreign, and found no other fault.
