# A snapshot with a very short lifetime hung, and blamed a range

Status: fixed.

**Found by** an independent, model-run test of the guide.

**How it showed.** An opening with a lifetime of 5 ms took its caller's whole timeout, and then said that too few replicas had answered.

**Cause.** A pin ended with its lifetime before it was ready, and its opener was not told.

**Fix.** A pin that is not ready lasts for as long as its opener waits. The snapshot opens, and a later read is told that its lifetime is over.
A least lifetime would have refused programs that work today, and an opening can take longer than any such bound.

**Test.** `a_snapshot_whose_lifetime_is_shorter_than_its_opening_opens_and_ends`, with the mutant `V5-ends-before-it-opens`.
