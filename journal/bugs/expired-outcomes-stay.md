# Expired outcomes stayed on the disk

Status: fixed.

**How it showed.** A burst of transactions left so many outcomes that writes were refused. They all expired, and writes stayed refused for good
(`testing/reproductions/no-room/a-disk-full-of-expired-outcomes-refuses-writes-for-ever.py`). And outcomes that all had one home key stayed for 30 days, even with room and writes.

**The cause.** Three steps lead to the dropping of an outcome, and each waited for writes. A quorum must fence with the horizon, the store must be told, which a checkpoint did, and a
compaction must read the outcome. The tables of one home key overlap no newer one, so no compaction ever read them.

**The fix.** While a disk is short of room, its node fences each new horizon in its ranges, and tells the store as soon as a quorum has followed (`expire_without_writes` in
`replica/steps/forget.rs`). The rule for what may be dropped is the same. The store then compacts by itself (`store/src/reclaim.rs`). It goes by a table's first and last keys, which
RocksDB has in memory: it compacts the table when both have expired, or on a short disk when either has.

**The tests** are `expired_outcomes_leave_a_disk_that_is_nearly_full` and `expired_outcomes_leave_the_only_disk_that_is_nearly_full`, with the mutant `bug-expiry-needs-writes`,
and `crates/store/tests/expiry.rs`. The reproduction often ends by chance before anything has expired. With `SQUEEZE=1` it was refused until the retention had passed, and took writes some seconds later.

**What it cost.** A short node's ranges write a fence on each replica at each step of the horizon, which is every six minutes by default. A table that no compaction has touched for most of
a retention is rewritten once. Two keys are a small sample, so expired outcomes between two fresh ones can stay for up to one more retention. The compaction needs an eighth of the reserve to be spare.
An idle range on a disk with room still keeps its last outcomes.
