# The Java client kept the old addresses of short names

Status: fixed.

An independent, model-run test of the fixes to the clients found this in a build between `9552655c` and the next
release, with `the-java-client-keeps-the-old-addresses-of-short-names.py`.

## How it showed

Nodes called `db1` to `db3` were restarted in turn at new addresses, and nothing was paid for 20 s.

## Cause

[The first fix](the-java-client-keeps-old-addresses-for-half-a-minute.md) changed a name's capitals every second.
Two letters have four spellings, so all were cached after four seconds.

## Fix

The spellings are spread over the cache's 30 s. An address can still be 10 s old with two letters, and 30 s with one, as
the client's README says.

## Cost

None.

## Test

The script.
