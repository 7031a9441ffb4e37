# `cert revoke` said that a node's key was revoked, and it joined

Status: fixed.

An independent, model-run test of certificates found this. After a restore onto new machines, `tessera cert revoke n1`
reported success for a node of the old cluster. That key then joined the new cluster, and was given rows.

## Cause

The list left out every certificate with the role `node`, and the command refused only the names that the map knew. No
command could void the key of a node that had never been a member.

## Fix

`Map::shuts_out_node` also holds for a revoked name that the map does not know as a node. The port for peers, the client
port and the join all ask it. Reading the role in the authority's folder would not have been enough, since admins
usually work without that folder. Where it is there, the command refuses the name of a feed server, whose key consumers
would go on trusting.

## Cost

A new node cannot join under the name of a revoked client.

## Test

`revoked_clients::a_revoked_key_of_a_node_that_is_no_member_cannot_join`.
