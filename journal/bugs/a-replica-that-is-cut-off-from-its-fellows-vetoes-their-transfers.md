# A replica that was cut off from its fellows vetoed their transfers

Status: fixed.

**Who found it.** An independent, model-run test on real processes.

**How it showed.** One replica lost its links to the other two of its range, and kept all others. One of those two had syncs of 20 ms. Other nodes then refused nearly every transfer into that range, saying that it had no reachable majority.

**Cause.** A stranded replica refuses an attempt that spans ranges, and its refusal comes before any vote. The coordinator gave up before the slower disk had voted, as it did [beside a fast clock](one-fast-clock-and-one-slower-disk-refuse-every-payment-with-a-deadline.md).

**Fix.** The refusal of a replica that has said that it is stranded counts as its absence.

**Cost.** The same as for the fast clock. A refusal for overload still ends the wait early, since it is there to slow the callers down.

**Tests.** `a_stranded_replica_and_one_slow_disk_refuse_no_transfer` in `schedules/stranded.rs`, the mutant `split-by-a-stranded-replica`, and the script of this name in `testing/reproductions/progress`.
