# `read_then_write` under a saved id still swallowed an alarm

Status: fixed.

An independent, model-run test of the fixes to the clients found this in a build between `9552655c` and the next
release, with `read-then-write-under-a-saved-id-still-swallows-an-alarm.py`.

## How it showed

A signal's handler raised after one second, during a read from frozen nodes. The call went on for ten, and then raised
`Unknown`.

## Cause

After an interrupted read the Python client made no further try, but still asked for the id's outcome. That question's
error, or its replay, took the exception's place.

## Fix

An exception that interrupts a read ends the call at once.

## Cost

Such a call no longer cancels its id. It has sent nothing in that try, and says nothing about earlier ones.

## Test

`test_an_alarm_ends_a_call_under_a_saved_id_and_a_missing_transaction_does_not`, in `test_resends.py`.
