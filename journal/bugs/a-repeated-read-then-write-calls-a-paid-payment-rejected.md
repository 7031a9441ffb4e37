# A repeated `read_then_write` called a paid payment rejected

Status: fixed.

An independent, model-run test of earlier suspicions found this in `9552655c`, with
`a-repeated-read-then-write-calls-a-paid-payment-rejected.py`.

## How it showed

A payment under a saved id committed without reading anything. A later process repeated the call, read a price, and got
`Rejected`. So it did in the other order.

## Cause

The cluster takes two requests for tries of one transaction only if both have premises. Otherwise it answers
ALREADY_EXISTS, which all four clients passed on.

## Fix

After any rejection under an id that may have run, `read_then_write` asks for the outcome, and returns it as a replay.
It passes the rejection on only once the id is cancelled.

## Fixes that were not taken

A premise that always holds would mark each try, but not those that an older client has sent, and it would use up one of
the request's steps.

## Cost

One more request in this case. A `read_then_write` under an id that another payment has used now reports that payment,
as it always did if that one had premises.

## Test

`test_a_repeated_call_is_a_replay_whether_or_not_it_reads`, in `conformance/test_truth.py`, which runs against every
client.
