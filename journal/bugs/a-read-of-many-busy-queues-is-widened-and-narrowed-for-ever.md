# A read of many busy queues was widened and narrowed for ever

Status: fixed.

**Found by** an independent, model-run test of the newest fixes.

**How it showed.** A read of 200 limited scans, beside 1,000 writes a second, ran again and again until its deadline. 0.8.0 needed two attempts.

**Cause.** [The fix for the limit on ranges](a-read-within-the-limit-on-ranges-fails.md) cut each satisfied scan to the ranges that it had needed. By the next attempt its rows had changed, and it was short.

**Fix.** All scans widen together again, as long as the limits allow. Only then do some shrink, and only if the others would not fit otherwise. A read that close to the limits can still need many attempts if its rows keep changing.

**Test.** `a_scan_whose_rows_go_while_another_is_widened_costs_no_further_attempt` in `testing/sim/tests/schedules/wide.rs`, and the script of this name in `testing/reproductions/progress`.
