# An answer went over 4 MiB if its transaction ended with an empty scan

Status: fixed.

**Found by** an independent, model-run test of the newest fixes.

**How it showed.** A committed answer was two bytes over the limit for each scan at its end whose start was not below its end.

**Cause.** In [the exact count](an-answer-under-4-mib-is-declined-as-too-large.md), the share with the last operation states the frames of all results. A scan of no keys is in no share.

**Fix.** If the answer could come near the limit, a get of the empty key, which no row has, stands in for such a last scan. That transaction then needs the first range too.

**Test.** `an_answer_of_4_mib_is_given_and_one_with_a_byte_more_is_not` in `crates/tessera/tests/commands/answers.rs`, and the script of this name in `testing/reproductions/contract`.
