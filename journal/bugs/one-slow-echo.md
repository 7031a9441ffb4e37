# A replica that had been paused took its coordinator for late

Status: fixed.

**How it showed.** `a_client_that_reads_is_not_refused_because_its_answers_were_slow` failed once in a full run, because a scan was refused as overload. That run did not say who refused it.
With 24 copies of the test on two cores, and a line in the log for each refusal, 14 of 17 refusals came from replicas that would not vote.

**Cause.** A coordinator whose round trip is over half a second [gets one vote at a time](node-that-hears-late.md). The replica went by its last echo alone. If it was paused while that echo was on its way, it measured its own pause,
and refused a sound coordinator until the next echo. The test pauses two replicas for 900 ms.

**Fix.** Two round trips in a row must be that long, and the second probe must have left after the first echo came (`context/liveness.rs`).

**Test.** `a_replica_that_was_paused_does_not_take_its_coordinator_for_late` in `schedules/hold_ups.rs`, with the mutant `bug-one-slow-echo`. Without the fix, nine of its ten requests get no vote from that replica.
On two cores, the replicas now refused 2 requests in 96 runs of the real test. On so few cores 17 of the 96 runs fail with or without the fix, mostly with no refusal, and those were not examined. With 32 copies on four cores, all 96 passed.

**Cost.** A coordinator that really hears late holds up keys for one more round trip before it must take turns. No format changes.

**A second reader** found that it can only make a replica refuse fewer votes. Two pauses that strike two echoes in a row still look like a late coordinator, and one whose echoes are slow and fast in turn never has to take turns.
Another ran 100 random scripts that flooded one key, and sent requests over several ranges, while nodes were killed and paused for up to two seconds. In the half whose nodes had room, a burst of twelve writes through each of three coordinators was then served in full, so no coordinator stayed late.
