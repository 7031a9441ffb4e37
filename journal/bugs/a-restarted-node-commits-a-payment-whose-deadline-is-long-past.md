# A restarted node committed a payment whose deadline was long past

Status: fixed.

**Who found it.** An independent, model-run test of ordering, with `a-restarted-node-commits-a-payment-whose-deadline-is-long-past.py`.

**How it showed.** With all clocks right, a node was restarted, and at once sent captures whose deadline was five seconds past. They committed, with timestamps from the range's last use.

**Cause.** A node served as soon as any peer had written, but believed no clock until another zone had. In between it stamped with the last time that it had observed, and no replica compared that with a clock.

**Fix.** After a start, requests wait until another zone has told the time, and no known clock says that it is later or all peers have answered (`member/time_check.rs`). The wait ends after a second. Deadlines then rest on [the replicas' check](a-resumed-machine-commits-a-payment-whose-deadline-is-past.md).

**Fixes that were rejected.** Serving nothing until another zone is heard would stop a range whose majority lies in a zone that is cut off, which an existing test forbids.

**Cost.** The first requests after a start wait for a round trip to another zone, or for a second. In a zone that is cut off, requests without a deadline still get old timestamps, in the right order.

**Tests.** `a_restarted_node_declines_a_late_capture` and `a_restarted_node_stamps_nothing_until_another_zone_has_told_the_time` in `schedules/deadlines.rs`.
