# A failed premise closed its id if the scans reached too far

Status: fixed.

**Found by** an independent, model-run stress test.

**How it showed.** A try with a stale premise and 900 scans of 30 ranges ended as OPERATION_FAILED, for good. It should have left its id free for the next try.

**Cause.** The coordinator replaces a write that reaches too far with one that always fails, so that the outcome row decides. That stand-in had no guards.

**Fix.** The stand-in keeps the guards. It keeps the earlier operations too, since an add that fails before the scan had the same wrong verdict. Such a write now needs the ranges of those keys, where it needed only that of its id.

**Test.** `guards_and_earlier_operations_come_before_a_scan_that_reaches_too_far` in `testing/sim/tests/schedules/wide.rs`, and the script of this name in `testing/reproductions/contract`.
