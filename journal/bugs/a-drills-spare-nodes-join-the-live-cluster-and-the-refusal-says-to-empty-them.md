# A drill's spare nodes joined the live cluster, and the refusal said to empty them

Status: fixed.

An independent, model-run test of the manual found this. Spares that were installed as the manual shows joined the live
cluster, and took half of its replicas. The restore then asked for "nodes with empty data folders". Emptying them lost
half of the accounts.

## Cause

The manual's only way to install a node wrote the live cluster's `join`, and the drill did not mention that. The refusal
gave the same advice whichever cluster a node was in.

## Fix

The manual gives the spares a `join` of their own. The command asks every node that has a cluster whether that is the
archive's own, and then says to drain and remove it. A node's own refusal to load no longer speaks of empty folders.

## Cost

One more call for each node that has a cluster.

## Test

`backups::restoring::a_member_of_the_archive_s_own_cluster_is_to_be_drained_and_not_emptied`.
