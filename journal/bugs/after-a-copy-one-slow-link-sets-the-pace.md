# After a copy, one slow link set the pace for long

Status: fixed.

**Found by** an independent, model-run test of the witnesses.

**How it showed.** A replica had taken a copy of 10 MB, and the third was 300 ms away. For 25 s each payment took 309 ms in place of 4 ms. Version 8 does not wait.

**Cause.** A second-hand replica seconds nobody, so answers need the far witness until the mark ends. That took a round trip for each 128 KiB. A mark also never ended while rows were added at both ends of what was left.

**Fix.** Pages double, up to 2 MiB, for as long as that slows them by less than half. What is left of a span is cut in two after every 16 pages.

The wait itself has to stay. Letting the copy second its source on rows that it had kept was considered: it pays twice if the source has lost a write that the copy never saw, and only the far replica knows of that write.

**Cost.** Answers still go at the pace of the far witness, for about one of its round trips for each 2 MiB.

**Test.** `a_mark_ends_within_few_round_trips_of_a_far_witness`, `a_mark_ends_between_a_rising_ledger_and_a_falling_one`, and `after-a-copy-one-slow-link-sets-the-pace-of-a-healthy-majority.py`.
