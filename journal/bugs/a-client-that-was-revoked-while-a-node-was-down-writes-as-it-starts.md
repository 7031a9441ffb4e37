# A client that was revoked while a node was down wrote as it started

Status: fixed.

An independent, model-run test of the fixes to revocation and certificates found this in a build between `9552655c` and
the next release, with `a-client-that-was-revoked-while-a-node-was-down-writes-as-it-starts.py`.

## How it showed

A node was started in the usual way, with all its peers in reach. A client that had been revoked meanwhile committed up
to 32 puts through it. `9552655c` did the same.

## Cause

There were two. A member takes requests once it has compared its clock with a peer's, and a packet of a later epoch
sufficed for that before the later map had come. And requests that had been checked against the old list waited in the
inbox, from which the core took them just after that map.

## Fix

The first sample of a clock must come with a map that the member has. When the list changes, the node refuses every
request that came before, and has yet to begin.

The test later failed once, on a crowded machine. By the code, a thread can check a request against the old list, and hand it
to the core only after the new one has come. So the server now refuses any request that it has checked before the node
first served. That race was not reproduced at will.

## Fixes that failed

Either change alone failed in every run. Three scripts for the simulator passed without the first change, and so
were dropped.

## Cost

At each revocation, the few requests that are waiting in a node's inbox get UNAVAILABLE, and their clients send them
again.

## Test

`a_starting_node_runs_nothing_for_a_client_that_was_revoked_in_its_absence`, in `revoked_clients/without_a_map.rs`. It
has to win a race to fail, which it did in every run without the fix.
