# A copy stopped doubting itself on the word of stale peers

Status: fixed.

**How it showed.** A folder that was known to be a copy first met only peers whose map was as old as its own. It then learned that it voted in a further range, and went on there without the only witness of a write.

**Cause.** The doubt belonged to the node, and ended as soon as the replicas that it knew of had their answers.

**Fix.** The doubt belongs to each replica, and one that is made after the start is born suspect. That costs a newcomer nothing, since it votes only once it has been filled.

**Test.** `a_copied_disk_waits_for_the_witnesses_of_a_range_that_it_learns_of_late`, with the mutant `R14-doubt-late`.
