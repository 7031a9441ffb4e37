# A revoked certificate filled a feed server's memory

Status: fixed.

An independent, model-run test of certificates found this. Three connections of a revoked consumer began 128 calls of
gRPC's reflection each, and left a question of 4 MiB unfinished in every one. The server kept 1.5 GiB for them.

## Cause

Only the `Feed` service limited its requests and asked who was calling. No call was charged to the server's budget.

## Fix

A revoked caller is refused before any of its call is read. A question to any service has at most 64 KiB, and so has a
call's window. Each call is charged for what it can hold at most. Reflection's answers can wait for the socket after
their call has ended, so its charge stays until the connection ends.

## Cost

A call is charged 144 KiB, so the budget of 256 MiB holds about a thousand consumers with a connection each. A health
check fails while the server does not know who is revoked. The batches of a feed are still bounded only by the number of
calls for each caller.

## Test

`revoked_clients::the_feed_s_server_reads_no_call_of_a_revoked_caller_and_no_large_question`.
