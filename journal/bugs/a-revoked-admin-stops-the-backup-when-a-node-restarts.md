# A revoked admin stopped the backup when a node restarted

Status: fixed.

An independent, model-run test of certificates found this. An admin whose revocation every node had confirmed kept
asking a restarting node for `backup stop`, and after some restarts the backup stopped.

## Cause

A node serves its client port while it reads its disk, and took "no map yet" for "nobody is revoked". A certificate was
checked only when its connection began. Once the map was there, one task copied the list and another cut the
connections, and calls that were polled before those went through.

## Fix

Every call and request is checked against the list, which the core thread now changes before it publishes the map. An
admin's action is checked again after its wait for the audit log. A process that does not know the list answers
UNAVAILABLE.

The same mistake was in four more places. A node that had set its disk aside and restarted knew no list, so it now keeps
a copy in the file `REVOKED`, from which no older map takes a name. An empty node loaded an archive for any admin, and
now reads the archive's list first. A feed server took an archive without a note of its settings for one with no
revocations, and would go back to an older note. A node that was down during the revocation took an admin's action
before it had heard from its peers, and now waits up to a second for them.

Refusing everyone until the disk is read would have been simpler, but a node that waits for room would then show no
metrics. So the copy lets callers who are not on it watch, and no more.

The first fix had a feed server wait for a note of the settings in every archive, so it never served an import, which has
none. It now knows an import by the writer in its objects' names.

`REVOKED` is written at every cluster version. An earlier release ignores it, so going back is still possible. What that
release revokes meanwhile reaches the file when the node has next read its disk.

## Cost

Under TLS each request takes a read lock and one lookup, which was not measured. An admin's action at a member that does
not serve takes a second longer. At its first start on this release, a node shows no metrics until it has read its disk.
A node that is cut off, or whose folder is entirely empty, still cannot know of a revocation.

## Test

The four tests of `revoked_clients::without_a_map`. The first holds a real node before it reads its journal, so it needs
no race.
