# A hot account in doubt stops other accounts

This bug is open. It costs progress, and no answer is wrong. Nothing has been built for it, so it has had no cost.

**How it shows.** A range loses its majority while one of its transfers into a hot account of a healthy range is undecided. Soon most transfers among the healthy ranges are refused, even those that never touch that account.

**Cause.** The transfers that line up behind the one in doubt are committed before any replica can tell that it is stuck. Each must then run before every later transfer on its other account, which is likely a hot one too, and so the wait spreads.

**What a fix needs.** Refusing sooner cannot end it, since one committed transfer between two hot accounts is enough. Either no transfer is committed until all before it are decided, which costs a hot key a round trip for each transfer.
Or a committed attempt that has not run can be taken out of line again, by a second round of consensus in all its ranges, as a scan can. That is a new rule of safety.

**Test.** `testing/reproductions/stalls/a-hot-account-in-doubt-stops-other-accounts.py` is expected to fail. It must kill two nodes while a transfer is undecided, and sometimes misses that moment.
`a_transfer_that_waits_for_an_account_in_doubt_does_not_hold_its_other_account` in `bystanders.rs` shows the first step of the spread in every run, and is expected to fail too. The test before it is its control.
