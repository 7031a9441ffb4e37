# A node that missed the upgrade made clients call paid payments rejected

Status: fixed.

An independent, model-run test of upgrades and commands found this in `9552655c`, with
`a-node-that-missed-the-upgrade-makes-clients-call-paid-payments-rejected.py`.

## How it showed

A cluster was finalized without one node, which came back on 0.1.0. While another node stalled now and then, about 20
payments with `if_before` in 20 s ended in `Rejected`, and were paid.

## Cause

The old decoder skips `before_unix_ms`, finds a guard without a test, and answers INVALID_ARGUMENT. All four clients
took that code to speak for every call with the same request, though a sound node had one.

## Fix

The clients recognize a node's words for a step that it does not know, which the contract now names, and pass that node
over. That also covers a saved id that an earlier process has sent. Besides, no INVALID_ARGUMENT now ends a call as
`Rejected` while another of its sendings is open or in doubt.

## Fixes that were not taken

Taking every INVALID_ARGUMENT for one node's opinion would have made each malformed request under a saved id `Unknown`,
and would still have let the old node reject sound payments.

## Cost

A malformed request ends in a lasting `Unknown` if one of its sendings got no answer. On a cluster whose nodes are all
too old, `if_before` fails at the call's deadline, and no longer at once.

## Test

`test_a_node_of_an_old_release_is_passed_over` and `test_a_refusal_does_not_speak_for_another_nodes_call`, in
`conformance/test_truth.py`, which runs against every client.
