# A snapshot forgot `strict-restarts`

Status: fixed.

**How it showed.** An operator turned `strict-restarts` on. A node then returned to a snapshot from before that, beside a replica that had been down, and the two lost a write.
`testing/reproductions/old-disks/strict-restarts-is-forgotten-with-the-disk.py` plays it.

**Cause.** The setting was read from the map on the very disk that was in doubt.

**Fix.** It is on by default, so only a disk that was once told that it may skip the wait does so. A snapshot that was taken while it was off stays unsafe after a reboot.

**Test.** `with_the_default_settings_a_snapshot_waits_for_its_witness`, with the mutant `R14-default`. The cost is [the wait after a reboot](old-disk-spends-money-twice.md).
