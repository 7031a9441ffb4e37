# A mend that outdated its own plan, and an alarm that stood for two minutes

Status: fixed.

Each failed one test in one CI run of `3801c939`, after the same code had passed. Neither showed again when its test was repeated, 24 and 6 times. So **the causes are from the logs and by reading, and no test fails reliably without the fixes.**

**`a_mend_that_deletes_a_row_needs_force`.** Two replicas were wrong. `range mend` mended the first and read it back, and the range went on meanwhile. The second then refused its plan, since its rows had changed, and the command ended with 1.
It now sends all plans side by side, which narrows that race to the difference between two calls. If one is still refused, the command says so, and can be run again.

**`every_printed_time_outlasts_a_storm_over_a_bucket`.** A node's audit of the archive failed after its retries, and no other followed in the two minutes for which the test waits. An audit rests for fifty times its cost, and the retries had counted as cost.
The archive was sound again all that time, while `tessera status` reported a failure. An audit that cannot reach the archive now rests only for as long as it took, and for ten ticks at least.

Neither test was changed.
