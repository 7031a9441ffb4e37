# A member that was given up could end any node

Status: fixed.

It was found by reading. The simulator plays its last step. No release had it.

**How it shows.** `tessera node remove --stolen` has given up a member that still believes the thief. The thief writes to it with a sound node's boot and address, as if it had moved there, and goes on answering at its own.
The member tells that boot that its node runs elsewhere. The sound node ends with code 65, after which no supervisor starts it.

**Cause.** The command rests on nobody reading that member's letters again. But this word is no letter, and named no sender.

**Fix.** It names its sender, and counts only if the reader's map has that member as present. The form belongs to cluster version 8, which no release has yet.

**Cost.** A copy ignores the word of a member that joined after it was made. Any other member ends it.

**Test.** `a_member_that_was_given_up_ends_no_other_node`, with the mutant `stolen-ends-a-node`.
