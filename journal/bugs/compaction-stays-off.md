# A moment of full disk ended compaction for good

Status: fixed.

**How it showed.** Something else filled a node's disk for three seconds. The node never compacted its short keys again, and in the end refused all writes with a few
megabytes of live rows. `testing/reproductions/no-room/a-moment-of-full-disk-ends-compaction-for-good.sh` plays it.

**Cause.** RocksDB first applies an option and then writes its file of options, which fails on a full disk. `Tables::allow_compaction` took the error to mean that nothing had
changed, so when there was room again it saw nothing to switch on.

**Fix.** After a failure the setting counts as unknown, and the next measurement of the headroom sets it for every family.

**Test.** `compaction_is_allowed_again_after_a_failure_to_stop_it` in `crates/store/src/tables.rs` makes that file's write fail, and then reads the options that are in force.

**Cost.** None.
