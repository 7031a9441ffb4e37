# A disk could never come back once its node had rejoined at a new address

Status: fixed.

An independent, model-run test of upgrades and commands found this. A node was disowned without force and started empty
at a new address, as the manual says. Another disk died, and the first, which was sound, could not be taken back. The
range never served again.

## Cause

A join kept the right of the name's former members only at the same address, which dated from before members could move.
The rule that no needed disk is given up listed the changes that it applied to, and this case was not on the list.

## Fix

From version 9 on ([at first from 8](a-rollback-makes-two-disks-swap-a-name.md)),
the former members keep their right and their address. Since both can now run at once, the new member
does not count as their replacement. A node that has set its disk aside at the old address waits there, and `status` and
`node trust` look for it at both addresses.

The rule no longer lists changes. It drafts each change, and compares how readily each edited member's disk can vote
before and after. So at version 7 this join waits while a range needs the disk. If a later map makes a change depend on
other replicas than were asked, the writer asks again.

The first try gave the former members the new address, as a change of address does. The script still failed, since the
disk was started on its old machine, where no command looked for it.

## Cost

The writer of an epoch drafts each change three times instead of once. Until the refill ends, a rebooted replica waits
for the old disk, as it does before the node has rejoined.

## Test

`needed_disks` among the tests of the map has both versions, and random series of unforced changes beside a dead disk.
