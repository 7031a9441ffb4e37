# Stolen nodes that were removed side by side gave up unshipped writes

Status: fixed.

**Found by** an independent, model-run test of the fixes to the commands.

**How it showed.** The archive was away, and three drained nodes got `node remove --stolen` at once. None refused, and the archive had a gap.

**Cause.** Each command counted on the logs of the other two. `node disown` did the same.

**Fix.** For a node that answers, only the logs of a range's present holders count, and the cluster refuses to give up a majority of those. A first fix went by that for silent nodes too. It refused removals that the manual allows, as two older scripts showed, and no command counts on a silent node anyway. With five replicas, two holders can still be disowned at once, which leaves a gap if no third has those writes.

**Test.** `a_stolen_node_takes_the_last_copy_of_no_write_with_it_unless_that_is_forced`, and the script of this name.
