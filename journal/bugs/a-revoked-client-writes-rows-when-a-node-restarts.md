# A revoked client wrote rows when a node restarted

Status: fixed.

An independent, model-run test of certificates found this. A revoked client kept sending puts to a restarting node over
two dozen connections, and hundreds committed.

## Cause

It is that of [the revoked admin](a-revoked-admin-stops-the-backup-when-a-node-restarts.md). The connections were
admitted while the node had no map, and were so busy that the task which cuts them ran only after the node had begun to
serve.

## Fix

Each request is checked against the list, and none is taken until the node has read its disk.

## Cost

Under TLS each request takes a read lock and one lookup, which was not measured.

## Test

`revoked_clients::without_a_map::a_node_that_is_reading_its_disk_serves_no_revoked_caller`.
