# A read within the limit on ranges failed

Status: fixed.

**Found by** an independent, model-run test of slow and large cases.

**How it showed.** A read had one scan that needed 1,500 ranges and one that needed a single range. It always ended as OPERATION_FAILED, although the limit is 2,048.

**Cause.** All scans of a read had one width. They were widened together, went over the limit together, and were then halved for good.

**Fix.** In `coordinator/widths.rs`, once the scans cannot all be wider, one that has its page keeps only the ranges that it needed. The others get the greatest width that fits, and the read fails only if they cannot each have one range more. A widening no longer counts against the limit on attempts. A read near the limit may take a few more attempts than before.

**Test.** `a_read_fails_only_if_its_scans_must_reach_too_many_ranges` in `testing/sim/tests/schedules/wide.rs`, and the script of this name in `testing/reproductions/contract`.
