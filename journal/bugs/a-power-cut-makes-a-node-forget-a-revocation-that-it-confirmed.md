# A power cut made a node forget a revocation that it had confirmed

Status: fixed.

An independent, model-run test of power cuts found this. After `tessera cert revoke` had named no node as unconfirmed,
the power failed. Nodes that came back alone served the revoked admin.

## Cause

The command asked with `Status`, which answers from memory, and an idle node syncs an ordinary map only after some
seconds. A plain `node remove` asked in the same way.

## Fix

A member syncs a map at once if it changes who is revoked. Both commands share one function that asks with `Confirm`,
which a node answers only once its journal and its file `REVOKED` are synced.

## Cost

Three syncs on each node for each revocation. A node of the earlier release still confirms before it has synced.

## Test

The schedule `stolen::a_member_confirms_a_revocation_only_once_that_outlasts_a_power_cut`.
