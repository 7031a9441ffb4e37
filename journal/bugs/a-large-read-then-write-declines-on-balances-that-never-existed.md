# A large `read_then_write` still declined on balances that never existed

Status: fixed.

An independent, model-run test of the promises found this, with
`a-large-read-then-write-still-declines-on-balances-that-never-existed.py`. A function read over 4 MiB, or over 1,000
keys, and raised "too little money" on two balances from different moments. The call passed that on.

**Cause.** [The earlier fix](read-then-write-declines-on-balances-that-never-existed.md) sends the premises alone,
and all four clients took any verdict, and a rejection too, for a confirmation. Beyond those limits the cluster gives
OPERATION_FAILED or a rejection whether the premises hold or not.

**Fix.** Only a commit confirms the reads. If they cannot be tested, the call is rejected for its size, in place of the
function's own failure. Its id is settled first, so a try that has run is still replayed.

**Not taken.** Testing the premises in several requests. A key can be absent at two moments and present between them,
so that proves nothing for many absent keys. Nor could such a function ever commit.

**Cost.** The failure of a function that reads too much is hidden even if it was right.

**Tests.** `test_a_failure_on_more_reads_than_can_be_confirmed_is_not_passed_on` and
`test_a_repeated_call_is_a_replay_though_it_reads_too_much`, in `conformance/test_truth.py`, against every client.
