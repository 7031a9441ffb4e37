# A second report revives half of a dropped payment, and its resend pays twice

Status: fixed.

An independent, model-run test of range recovery found it on real processes. A survivor was in quarantine at the hearing, so the plan dropped a payment that it had applied. When the command was run
again, the survivor's log was trusted and added the debit. The id's home was healthy and had no outcome, so the resend ran in full.

**Cause.** Trust was judged twice, for the hearing and for the log.

**Fix.** A log that has a write of an attempt which the plan has ended without effect does not count. That needs no record of who
was doubted, and so no new form. Leaving out only that write was the first idea, and is wrong: the log's later values include it.
Two logs that differ in a value do not count either.

**Cost.** What only such a survivor had is lost, as it was in the first report.

**Test.** `the_log_of_a_survivor_does_not_revive_half_of_what_the_plan_has_dropped`, with the mutant `D3-log-revives`.
