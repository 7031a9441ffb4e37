# A node whose log could not be written made changes that no log showed

Status: fixed.

**How it showed.** With its log on `/dev/full`, a node split a range on request, and no node's log had a line of it. That breaks promise 52.

**Cause.** Since a failed write to the log [no longer ends a node](panics.md), it was ignored for the audit log too.

**Fix.** The log's writer notes a failure for the thread that logged (`server/src/log.rs`). An admin's action whose `asked` line was not written is refused with RESOURCE_EXHAUSTED, and nothing is done.
The command line then takes a change of the map to another member, so a node whose disk is full, with its log on it, can still be drained and removed.

**Test.** `a_node_that_cannot_log_an_action_refuses_it_and_is_drained_through_another` in `crates/tessera/tests/commands/audit.rs`.

**Fixes that would not do.** Ending the node, as it once did, lets a full log stop payments.

**Cost.** `node trust` and `range resume` are words to particular nodes, so such a node takes neither until its log has room. If no node can write its log, no admin can change the map.
The cluster's own repairs go on. The line that tells how an action ended can still be lost, and so can that of a check, which changes nothing. `admin.proto` names the new code.
