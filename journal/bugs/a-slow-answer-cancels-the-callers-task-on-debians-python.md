# A slow answer cancelled the caller's task on Debian 12's Python

Status: fixed.

An independent, model-run test of the code against its libraries and services found this in `9552655c`, with
`a-slow-answer-cancels-the-callers-task-on-debians-python.py`.

## How it showed

Under Python 3.11.2, a call in a task that had once been cancelled raised `CancelledError` after 10 ms, with its payment
in doubt.

## Cause

The client waited with `asyncio.timeout`, which before 3.11.3 lets that error out in any task that has ever been asked
to cancel.

## Fix

A timer puts a blank into the queue on which the call waits, so nothing is cancelled.

## Cost

None.

## Test

`test_a_task_that_was_once_cancelled_can_wait`, in `test_resends.py`. It can fail only on a machine that has one of
those releases as `/usr/bin/python3.11`.
