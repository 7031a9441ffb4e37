# `verify` passed after a range was lost

Status: fixed.

An independent, model-run test of the manual found it, with
`a-restore-after-a-lost-range-drops-all-later-payments-unasked.py`. The archive had some 900 payments that no cut had.

**Cause.** The keys whose slices end first were never a problem, since every archive has a ragged end.

**Fix.** `verify` asks what a restore without `--at` asks. It fails if there are writes beyond the ragged end, and the
newest time does not move within ten seconds. A range that is catching up moves it.

**Cost.** Those ten seconds, and one more survey of the newest periods.

**Test.** `restoring::newest::the_writes_after_a_lost_range_are_given_up_only_on_request`.
