# A node was called drained, and removed, while ranges needed its disk

Status: fixed.

An independent, model-run test of upgrades and commands found this. A draining node restarted without its volume, and
another disk died. `tessera status` called the first node drained, and `node remove` took it and said that its folder
could be deleted. Ranges that needed that folder never served again.

## Cause

Both counted only the ranges of the name's newest member. A removal ends the right of the name's former members to come
back, and the rule that no needed disk is given up had no case for it.

## Fix

The rule now [reads what a change gives up from its
edits](a-disk-can-never-come-back-once-its-node-has-rejoined-at-a-new-address.md). `status` counts the earlier disks
of a draining node, and `node remove` says that a folder can be deleted only if none of them holds a range. `node disown
--earlier --force` gives such a disk up, so that a stolen key can still be made void.

## Cost

The removal of a node whose replicas are still being replaced waits for the word of the other replicas, and is refused
without it.

## Test

`needed_disks::a_node_is_not_removed_while_a_range_needs_its_earlier_disk`, and on real processes
`nodes::a_disowned_node_is_removed_only_by_force_while_a_range_needs_its_disk`.
