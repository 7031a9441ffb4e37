# A passive replica passed over a write just after it had become needed

Status: fixed.

The script `a_node_that_replays_votes_as_soon_as_it_is_needed` found it, when the witnesses shifted its timing. [Witnesses](../decisions/witnesses.md) has the design and its cost.

## How it showed

One replica was replaying, and another was killed. A write 30 ms later committed only after 410 ms.

## Cause

The replica looked again whether it was needed only at its next tick. It passed over the write meanwhile, which then waited for the coordinator to send it again. The script had passed by the phase of that tick.

## Fix

A broken connection has every passive replica look again.

## Test

That script.
