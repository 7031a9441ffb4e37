# A coordinator confirms a payment that the plan has dropped

Status: fixed.

The simulator found it, with seed 91005767 of the suite `lost-ranges` on release 0.10.0. The payment was in no list of the report.

**Cause.** The coordinator had the lost range's parts from before the loss. A healthy range could not evaluate its share until the
plan had freed a key, and the plan had barred the attempt for lack of that part. The replicas then evaluated it, sent their parts,
and wrote nothing. With all parts in hand, the coordinator answered that the payment had committed.

**Fix.** No coordinator answers by the parts of an attempt that names a lost range. Its call ends as unknown, and a resend finds the truth.

**Test.** `no_client_is_told_of_a_commit_by_parts_that_the_plan_has_overruled`, with the mutant `D3-answers-by-parts`.
