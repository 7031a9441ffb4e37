# A newcomer's old disk waited for ever for a voter that it knew to be lost

Status: fixed.

**How it showed.** One of 100,000 seeds ended with a range that stayed joint. A node became a newcomer of a range that had a lost replica, and was then set back to before it had heard from its peers. It found itself a voter, and waited for the lost one.

**Cause.** A replica that is made after its node's start doubts its disk, and that doubt excused nobody. It was journaled, and a later doubt excuses only those whom the earlier one does too.

**Fix.** A replica that is no voter under a map can have lost only votes of later epochs, and whoever counted those had discounted the members that this map has as lost. So such a replica takes those members from its map,
both when it is made and at each start (`Doubt::deepen`). One that is made as a voter still excuses nobody.

**Test.** `a_newcomers_old_disk_does_not_wait_for_a_voter_that_it_knew_to_be_lost`, with the mutant `R14-given-up-newcomer`. The seed itself, 300056424, no longer plays the same run, since the seeds have gained faults.

**Cost.** None.
