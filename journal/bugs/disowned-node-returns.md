# A disowned node could not be removed, and its certificate joined again

Status: fixed.

**How it showed.** After `tessera node disown`, `node remove` said that there was no such node, and soon `status` no longer listed it. Whoever had the machine joined again with its certificate, and was given rows
(`testing/reproductions/intruders/a-disowned-node-cannot-be-removed-and-its-certificate-joins-again.py`).

**Cause.** A removal named a member, and a lost member has no name of its own, since it is expected back. Once its replicas had been replaced, the map forgot it altogether.

**Fix.** An operator's removal is now `Change::Revoke`, which goes by the name. It voids the name at once, even while the lost member still has replicas to be replaced, and
outdates any application that is on its way. When the map forgets a lost member that has no successor, it keeps the name, so that a mistyped one is still refused. `node disown` says that a removal should follow if the machine is gone.

**Tests.** `a_disowned_node_is_removed_by_name_before_or_after_the_map_forgets_it` in `crates/map/tests/placement/stories.rs`, and
`a_disowned_node_can_be_removed_and_then_stays_out` in `crates/tessera/tests/commands/revocation.rs`.

**Fixes that would not do.** Voiding the name in `disown` itself would shut out the node that `tessera check` has just told to start afresh.

**Cost.** The map keeps a name and an address for each node that was disowned and did not come back. The new change is part of the wire's format.
