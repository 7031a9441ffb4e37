# A dispute that showed nobody right was let go

Status: fixed.

**Found by** harsh seeds 493, 887 and 1055, once the simulator excused only what the proofs do.

**How it showed.** Two replicas differed on a sum or an outcome, and the third had no check of it. Nothing followed. In two seeds the right rows were then overwritten by copies, and money was made. In the third a wrong outcome stayed.

**Cause.** Such a dispute had the range compared once. That wish lived in memory, was dropped at the first page that failed, and opened no dispute if the pages differed. Copies went on meanwhile.

**Fix.** The parties journal their doubt beside the mark of W5, and it ends by the same pages, beginning with the dispute's keys. That replaces the scrubber's own list. They give no copy for the first 5 s. A longer wait could be endless, since the comparison may need the receiver.

**Cost.** Such a range now halts if the third replica cannot settle it.

**Test.** `replicas_that_have_differed_are_compared_in_the_end`.
