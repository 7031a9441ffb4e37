# The system range was hardly ever at rest

Status: fixed.

**How it showed.** After each round and scenario the harness waits, for at most 90 s, until no replica remembers any attempt. On a sound and idle cluster that took up to 23 s. Only the system range kept it waiting.

**Cause.** With a retention of 15 minutes the horizon is written every 3.9 s. A quiet range has a round every 3.25 s, and each round fences what the one before it saw. So a write was forgotten 3.25 to 6.5 s later,
usually after the next had come. The range was empty only for a moment in each beat of the two periods, which is 19 s long, and a beat could pass without one.
In six simulated hours it was empty for 2% of the time, and the longest wait was 42 s. Jitter alone decided how many beats in a row were missed, so the harness could fail by chance.

**Fix.** The system range never counts as quiet (`replica/floors/rounds.rs`). The long pause is there to spare thousands of ranges their fences, and a cluster has one system range.
In the same six hours it is now empty for 93% of the time, and the longest wait is 0.6 s. The harness is unchanged.

**Test.** `the_system_range_comes_to_rest_after_each_step_of_the_horizon`, with the mutant `system-quiet`.

**Cost.** Epochs that come less than three seconds apart share fewer fences. There are at most four fences a second, of some thirty messages each, and the range's replicas probe each other in each round.
