# A repeated Python function that returned `None` hid its payment

Status: fixed.

An independent, model-run test of the fixes to the clients found this in a build between `9552655c` and the next
release, with `a-repeated-python-function-that-returns-none-hides-its-payment.py`.

## How it showed

A function paid and emptied an account. When the call was repeated, the function fell off its end, and the call raised
`AttributeError` in place of the replay.

## Cause

[The fix for alarms](an-alarm-makes-read-then-write-decline-a-payment-that-it-has-made.md) narrowed what counts as
the function's failure, and its result was first looked at outside that.

## Fix

A result that is no `Transaction` is a `TypeError` of the function. The other clients already treated nil and null so.

## Cost

None.

## Test

`test_an_alarm_ends_a_call_under_a_saved_id_and_a_missing_transaction_does_not`, in `test_resends.py`.
