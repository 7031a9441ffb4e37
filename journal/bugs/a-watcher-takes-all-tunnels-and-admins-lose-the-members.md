# A watcher took all tunnels, and admins lost the members

Status: fixed.

**Found by** an independent, model-run test of access control.

**How it showed.** A `watch` certificate opened 128 idle tunnels through the one node that an admin could reach. The admin's `status` then showed every member as silent.

**Cause.** Tunnels had a limit of their own, shared by all callers on the rule of first come, first served.

**Fix.** That limit is gone. A tunnel is charged to the callers' budget as a connection is, so whoever holds most is evicted. A connection that has been evicted dials no more, or a burst of its calls could use up the node's open files before it ends. Tunnels and connections now share a quarter of the open files, where tunnels had a further eighth.

**Test.** `a_watcher_s_tunnels_leave_room_for_an_admin_s` in `crates/tessera/tests/commands/gate.rs`, and the script of this name in `testing/reproductions/guards`.
