# The checker orders a snapshot against keys that it lacks

Status: fixed.

The test was wrong, and no answer was.

**How it showed.** After an unrelated change had shifted the schedules, seed 151 of `some_hundred_seeds_with_snapshots_from_clean_stops_pass` failed with `future-read`.
A snapshot of `k3` to `k4` was opened through a node whose clock was 86 ms ahead of what others had heard. Most nodes then lost power and the opener was cut off. A transfer in
another range, sent 240 ms later, got a version below the snapshot's time.

Seed 2000128 showed the other direction, as `stale-read`, with no fault but skewed clocks: a row of another range had been read with a version above the time.

**Cause.** Only the ranges of a snapshot's keys fence its time, and the contract says that others take no part. The checker held every transaction against that time.
Seeds mostly passed because clocks spread with each packet.

**Options.** Fencing every range would let any range without a majority stop every snapshot, for the sake of an order that no page can show.

**Fix.** The record of a snapshot has its spans, and its time is held against each transaction that has a guard, an operation or a scan in them. Pages are judged as before.
The harness still claims all keys. Promise 13 now names the limit.
