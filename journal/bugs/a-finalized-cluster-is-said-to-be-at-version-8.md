# A finalized cluster was said to be at version 8

Status: fixed.

An independent, model-run test of the upgrade found this in a build between `9552655c` and the next release, with
`a-finalized-cluster-is-said-to-be-at-version-8.py`.

## How it showed

A node that had missed `finalize` came back on the old release, and was the first in `--addr`. `upgrade status` said
that the cluster was at version 8, and a rollback on that word cost the majority. `9552655c` has the same code.

## Cause

The command went by the map of the first node to answer.

## Fix

It goes by the newest map that any member has, as the backup's commands do.

## Cost

One more question to each node.

## Test

The script, which needs the older build.
