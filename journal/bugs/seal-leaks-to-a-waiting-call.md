# A removed node could read the seal of its own removal

Status: fixed.

**How it showed.** Under TLS, a node's certificate may call `Status`, which waits up to ten seconds for a newer map. A node that was waiting so
while it was removed got the map with its removal, and so the [seal](removed-node-takes-over.md) that it must never learn. With the seal it could forge
a map that every member would take from a node that was away during the removal.

**Cause.** The caller was checked when the call began, and not against the map that it was given.

**Fix.** `Status` checks its caller again once it has the map that it will send.

**Test.** `a_node_that_waits_for_a_newer_map_is_not_given_the_one_that_removes_it` in `crates/tessera/tests/commands/revocation.rs`.

**Fixes that failed.** None.

**Cost.** One more look-up of a name for each call.
