# A purge succeeded while a cut-off node kept the value

Status: fixed.

**Found by** an independent, model-run test of the operator's commands.

**How it showed.** A node is cut off from its peers, and its replicas are replaced. A row is deleted, and `purge` exits with 0, although that node has just written the value into a new table.

**Cause.** A former holder drops its rows only when it hears of the map that retires it, and the purge did not look at the node's epoch.

**Fix.** Before each round, a node must have the command's map, or it is named. The command checks that itself, so it holds for nodes of 0.8.0 too. A purge whose own map may be old is not complete either.

**Test.** `a_former_holder_that_has_not_heard_of_its_move_is_named`, and the script of this name.
