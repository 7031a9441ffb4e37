# One wrong row in an old base stopped pruning for ever

Status: fixed.

An independent, model-run test of the operator's tools found it, with `one-wrong-row-in-an-old-base-stops-pruning-for-ever.py`.

## How it showed

A replica with a wrong balance wrote a base. After its repair and three new bases, every prune still failed and deleted nothing, and so `verify` failed for ever too.

## Cause

A prune gave up at any difference between two old bases, or two old slices, however many later ones agreed.

## Fix

A difference now counts as a gap does: two different nodes' later bases must agree. Until they do, and are older than `--keep`, the prune fails as before and names the difference.

## Cost

If two replicas have the same wrong row, and nobody heeds `verify` for as long as `--keep`, the last right base is deleted.

## Test

`a_wrong_base_is_pruned_once_two_nodes_later_bases_agree` and `slices_that_disagree_are_pruned_once_two_nodes_later_bases_agree`, in the archive's tests.
