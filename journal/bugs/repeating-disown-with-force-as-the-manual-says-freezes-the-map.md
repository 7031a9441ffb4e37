# Repeating `disown --force`, as the manual said, froze the map

Status: fixed.

An independent, model-run test of the fixes to the operator's procedures found this in a build between `9552655c` and
the next release, with `repeating-disown-with-force-as-the-manual-says-freezes-the-map.py`.

## How it showed

A drained node's removal was refused for its earlier disk, beside one dead node. The forced command was repeated to
reach that disk, and the system range lost its majority although three of five nodes were sound.

## Cause

[That procedure](a-node-is-called-drained-and-removed-while-ranges-need-its-disk.md) was new. The command always
took the present disk first. The running node joined again, got a vote, and the repeat forced that out.

## Fix

`--earlier` names the earlier disks, and the manual and the script use it.

## Fixes that failed

The command first passed over a disk that held no range. The script passed unchanged, but [a retry could still give up
another disk](retrying-disown-after-an-unknown-outcome-gives-up-a-needed-disk.md).

## Cost

None.

## Test

`an_earlier_disk_is_given_up_without_the_present_one`, in `commands/nodes.rs`.
