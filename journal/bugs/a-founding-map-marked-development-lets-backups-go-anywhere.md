# A founding map marked development let backups go anywhere

Status: fixed.

**Found by** an independent, model-run test of earlier leads.

**How it showed.** An admin founded a cluster with a map whose setting `development` was on. Nodes without `--archives` then wrote all rows to a folder of that admin's choice.

**Cause.** The node believed the map, which `Admin.Found` takes from its caller.

**Fix.** The setting no longer bears on archives. [The node knows by itself](an-admin-has-a-node-load-an-archive-that-it-does-not-accept.md) whether it is one of `tessera dev`.

**Test.** `a_caller_cannot_tell_a_node_that_it_is_one_of_tessera_dev` in `crates/tessera/tests/commands/gate.rs`, and the script of this name in `testing/reproductions/guards`.
