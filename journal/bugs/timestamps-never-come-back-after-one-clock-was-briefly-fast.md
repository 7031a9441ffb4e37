# Timestamps never came back after one clock was briefly fast

Status: fixed.

**Who found it.** An independent, model-run test of clocks, slow links and many ranges, with `timestamps-never-come-back-after-one-clock-was-briefly-fast.py`.

**How it showed.** One clock was 1.9 s fast for a second. A minute later every node still stamped 1.9 s ahead, and declined payments 1.5 s before their deadline.

**Cause.** An observed timestamp runs on with the monotonic clock, and was slowed only while it led by more than 2 s.

**Fix.** It is slowed for as long as it leads the believed time.

**Fixes that were rejected.** Holding timestamps still until the clocks catch up would also stop the times that replicas measure by them.

**Cost.** A node whose clock is steadily a little behind no longer keeps a faster peer's offset, so more of its attempts on contended keys may take the slow path. That was not measured.

**Tests.** `timestamps_come_back_after_one_clock_was_a_little_fast` in `schedules/deadlines.rs`. Two tests in `schedules/cuts/ticks.rs` had relied on this bug for a lead of 2 s, long after the clocks were right.
They now stage the same lead with a larger jump and a shorter wait, and check that they have it. Their assertions are unchanged.
