# An admin had a node load an archive that it did not accept

Status: fixed.

**Found by** an independent, model-run test of access control.

**How it showed.** Nodes without `--archives` refused `init --restore`. The same `Admin.Load` with the field `development` set made them load another cluster's rows, with their own rights.

**Cause.** A node of `tessera dev` accepts any archive, and the node took the caller's word that it was one.

**Fix.** A node knows that by itself: its data folder lies in the folder of a dev cluster. A flag was the first idea, and was dropped. People restart such nodes by hand with the command line in `cluster.json`, on an older or a newer release, and a new flag would have broken both. The environment variable that `tessera dev` sets is lost in such a restart. The cost is that a node elsewhere that joins a dev cluster now needs `--archives`.

**Test.** `a_caller_cannot_tell_a_node_that_it_is_one_of_tessera_dev` in `crates/tessera/tests/commands/gate.rs`, and the script of this name in `testing/reproductions/guards`.
