# Draining and removing said nothing of unshipped writes

Status: fixed.

An independent, model-run test of backups and the feed found it, with `draining-and-removing-say-nothing-of-unshipped-writes.py`.

## How it showed

All holders were replaced while the archive's mount hung. No command warned, and the archive got a gap.

## Cause

The warning went by whether the last try had failed, and one that hangs has not.

## Fix

A drained node reports whether its log has unshipped times. `node drain` then warns, and `node remove` refuses without `--force`.

## Cost

Both may wait a few ticks. The removal is refused even if another node has the same writes. A node that is down cannot be asked.

## Test

`backups::parking::a_node_is_not_removed_until_it_has_shipped_its_writes`.

A node that does not answer needed [another fix](a-silent-node-is-removed-with-the-last-copy.md).
