# A member that was lost while it ran gave a stale read

Status: fixed.

**How it showed.** A reader of [R18](wrong-folder-and-one-dead-disk.md) asked what happens to the messages that a dormant link drops, and wrote the script. A node applies from an empty folder, and is back on its own
before the application is granted. Its member is thus lost while it runs. Two other replicas commit a write. The member hears of its loss and speaks again, and a read through it lacks that write.

**Cause.** A link to a lost member drops all messages until that member has written under the new map. The notices of the write were dropped so. But letters are numbered only when they leave, so the member saw no gap,
and took its peers' streams for complete (R5). Every other story of R18 restarts the member, which begins its streams afresh, and so no script or seed had met this.

**Fix.** A link that wakes skips one number. The member then sees a lost letter, and asks for the streams again.

**Tests.** `a_member_that_is_lost_while_it_runs_notices_what_it_was_not_told`, with the mutant `R18-gap`. The seeds that draw a `homecoming` now often play such a false start first.

**It also showed as a key that was refused for good.** Before the fix, `tessera-sim trace 400020103 --without late-fences` ended with `Overloaded` from every node. One replica of the range was dead, and a second was lost while it ran.
That one voted for an attempt, but the third replica's notice of it fell to the dormant link. It could thus never certify the attempt, and asking did not help, since the answer repeats the decision and not the notice.
All later attempts on the key queued behind that one, until the replica admitted no more and no quorum was left. On the commit that failed, this fix alone makes the seed pass, with the same attempt in it.
`a_member_that_is_lost_while_it_runs_gets_the_notice_of_the_only_other_witness` plays that story, and fails under `R18-gap` too.

**Cost.** None, beyond one summary of each stream.
