# Draining and removing said nothing of unshipped writes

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

## What is open

An independent, model-run test of the remaining leads removed drained nodes that were paused or stopped, with `removing-a-silent-node-says-nothing-of-its-unshipped-writes.py`. The command took no answer for no unshipped writes. It now warns, and says to keep the data folder. That is no fix: it does not refuse, since it cannot tell such a node from a dead one, whose removal must stay easy.
