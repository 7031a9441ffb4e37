# Repeating `disown --force`, as the manual said, froze the map

An independent, model-run test of the fixes to the operator's procedures found this in a build between `9552655c` and
the next release, with `repeating-disown-with-force-as-the-manual-says-freezes-the-map.py`.

## How it showed

A drained node's removal was refused for its earlier disk, beside one dead node. The forced command was repeated to
reach that disk, and the system range lost its majority although three of five nodes were sound.

## Cause

[That procedure](bug-a-node-is-called-drained-and-removed-while-ranges-need-its-disk.md) was new. The command always
took the present disk first. The running node joined again, got a vote, and the repeat forced that out.

## Fix

The command passes over a disk that holds no range, if the node has one that does.

## Cost

None.

## Test

`force_passes_over_a_present_disk_that_holds_nothing`, in `commands/nodes.rs`.
