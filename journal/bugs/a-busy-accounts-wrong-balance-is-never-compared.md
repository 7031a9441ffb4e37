# A busy account's wrong balance was never compared

Status: fixed.

An independent, model-run test of leads from the simulator found it, with `a-busy-accounts-wrong-balance-is-never-compared.py`. [Witnesses](../decisions/witnesses.md) has the design and its cost.

## How it showed

A merchant took a hundred quiet payments a second, half of them from 40 ms away. Its wrong balance on one replica was not found for as long as they lasted.

## Cause

A replica refuses an exact read of a key whose first add has been passed by a much younger one, since that add may be stuck. With steady slow adds that is always so. The scrubber dropped the refused page.

## Fix

A page that came to nothing is asked for again, as an attempt that cannot be withdrawn, and which replicas refuse only behind an add that is really old. It waits long enough first that an add which was in doubt is known to be stuck.
All replicas must treat it alike, so it needs cluster version 9.

## Cost

The key's adds wait for that one read, about once a minute.

## Test

`a_wrong_balance_that_only_takes_quiet_adds_is_found_by_the_comparison_of_hot_keys`, in its new case of 40 ms.
