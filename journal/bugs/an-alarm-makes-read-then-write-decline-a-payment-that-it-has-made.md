# An alarm made `read_then_write` decline a payment that it had made

Status: fixed.

An independent, model-run test of the clients and connectors found this in a build between `9552655c` and the next
release, with `an-alarm-makes-read-then-write-decline-a-payment-that-it-has-made.py`.

## How it showed

A Python signal handler raised while the payment was on its way. The call swallowed that, ran the function again on the
emptied account, and raised the function's own refusal.

## Cause

[The fix for functions that fail on reads of two
moments](read-then-write-declines-on-balances-that-never-existed.md) brought this. Its `except Exception` covered
the sending too, and the payment itself had made the reads stale.

## Fix

Only a failure of the function, or a rejection, leads to another try. An exception that interrupts one of the function's
reads does not either. One that is raised within the function's own lines cannot be told from its own, and may still
lead to another try.

## Cost

None.

## Test

`test_read_then_write_never_swallows_an_alarm`, in `test_resends.py`.
