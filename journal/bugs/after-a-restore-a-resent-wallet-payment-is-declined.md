# After a restore, a resent payment was declined

Status: fixed.

An independent, model-run test of the manual, and of other stores' incidents found it, with
`after-a-restore-a-resent-wallet-payment-is-declined.py`. A confirmed payment came after the cut. The service resent it,
as the manual said, and the shop was never paid.

**Cause.** The guide has every payment carry a deadline of ten seconds, which has passed after any restore. The store
was right to decline, and the manual's advice was wrong.

**Fix.** The manual has the steps of a reconciliation: close each lost id with `outcome`, and make the payment again
under a new one.

**Not taken.** Judging a resend by its old time. A deadline that can be passed breaks every statement that relies on it.

**Cost.** None.

**Test.** The script, which follows those steps.
