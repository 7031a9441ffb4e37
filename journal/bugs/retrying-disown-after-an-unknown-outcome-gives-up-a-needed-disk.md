# Retrying `disown` after an unknown outcome gave up a needed disk

Status: fixed.

An independent, model-run test of known bugs and leads showed this in a build between `9552655c` and the next release,
with `retrying-disown-after-an-unknown-outcome-gives-up-a-needed-disk.py`.

## How it showed

An operator gave up a half-filled folder by force, and the answer was lost. The retry gave up the node's real disk, and
the range lost its majority.

## Cause

[An earlier fix](a-node-is-called-drained-and-removed-while-ranges-need-its-disk.md) let each repeat of the command
take one more disk.

## Fix

`--force` means the present disk only, as in `9552655c`. Earlier ones need `--earlier`.

## Cost

One more flag.

## Test

`a_disowned_node_is_removed_only_by_force_while_a_range_needs_its_disk`, in `commands/nodes.rs`.
