# A needed disk was refused on its machine once its node had moved again

Status: fixed.

An independent, model-run test of the fixes to the operator's procedures found this in a build between `9552655c` and
the next release, with `a-needed-disk-is-refused-on-its-machine-once-its-node-has-moved-again.py`.

## How it showed

A disowned node was started empty at a new address, and then restarted at a third. When a range needed the old disk, its
machine was told that the name was taken, and to remove that node.

## Cause

A change of address moved all of the name's lost members, also those on another machine.

## Fix

Only those that shared the old address move.

## Cost

None.

## Test

`a_disk_is_still_expected_on_its_machine_when_its_node_moves_again`, in `needed_disks.rs`.
