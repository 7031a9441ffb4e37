# A Python guard on `None` was blamed on the node's release

Status: fixed.

An independent, model-run test of the clients and connectors found this in a build between `9552655c` and the next
release, with `a-python-guard-on-none-is-blamed-on-the-nodes-release.py`.

## How it showed

`if_equals(key, None)` was sent to every node until the deadline, and the error said that their release was too old.

## Cause

Protobuf takes `None` for a field that is not set, and a node says the same of a guard without a test as of one that it
does not know. Clients had just learnt to pass such a node over. In the same way, `put(key, None)` stored an empty value
and `add(key, None)` added 0.

## Fix

Each method of `Transaction` raises `TypeError` for `None`.

## Cost

None.

## Test

`test_none_is_no_value`, in `test_resends.py`.
