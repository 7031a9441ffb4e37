# A Python call with an endless timeout never ran

Status: fixed.

An independent, model-run test of the clients and connectors found this in `9552655c`, with
`a-python-call-with-an-endless-timeout-never-runs.py`.

## How it showed

With `timeout=math.inf` a call never returned, and its transaction never ran.

## Cause

A deadline after the year 2262 overflows in gRPC, and has then passed. The client sent again for ever.

## Fix

Python cuts a timeout to a year, as Java does. So does Rust, where `Duration::MAX` would have panicked.

## Cost

None.

## Test

`test_an_endless_timeout_lets_a_call_run`, in `test_resends.py`.
