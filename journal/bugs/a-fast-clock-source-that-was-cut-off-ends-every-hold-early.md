# A fast clock source that was cut off ended every hold early

Status: fixed.

**Who found it.** A model-run variation of the test of [a clock source that runs fast](one-clock-source-that-runs-fast-ends-every-hold-early.md), against its first fix.

**How it showed.** The fast machine was cut off for 30 s. When its links came back, the timestamps of all nodes were 14 s ahead.

**Cause.** Samples of other clocks run on with the monotonic clock. With no new ones, they all sided with the fast clock. One dead zone had the same effect, since its old sample and the node's own clock outvoted the third.

**Fix.** A node that has heard no other zone for three seconds is *adrift*. Its timestamps stand still, it fences nothing by the clock, and it asks for the time before it stamps a request.
Samples of that age are dropped when another zone is heard again, and whenever a zone's clock has fallen a second behind the monotonic one.

**Fixes that failed.** Without the asking, the first call after a partition was stamped below the floors, and ended as unknown. Dropping every old sample was weighed and not built: beside a dead zone, one slow wall clock would then set the time.

**Cost.** At a node that is adrift, each request waits for at least 40 ms, also if it is then refused. A range that lies wholly in a zone which is cut off still commits, with timestamps that stand still. No format changed.

**Tests.** `a_fast_clock_source_that_is_cut_off_moves_no_timestamp` and `a_fast_clock_source_that_hears_only_one_other_zone_moves_no_timestamp` in `schedules/deadlines.rs`, the mutants `clock-adrift` and `clock-old-samples`, and the script of this name in `testing/reproductions/clocks`.

**What was left.** The timestamps could [keep what the source gained](a-fast-clock-source-adds-to-the-tolerance.md) in those three seconds.
