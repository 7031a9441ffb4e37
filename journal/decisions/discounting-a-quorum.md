# One rule for discounting a quorum that has applied

Status: current.

A replica counts who has applied an attempt (R12), and a restart takes that node's word back (R14). This was written twice, for the direct exchange and for a delegate, and a review found that the two differed.

| after a restart of | direct exchange | delegate | now |
|---|---|---|---|
| a voter that was counted by name | counts again | counts again | counts again |
| such a node with two folders (R19) | keeps the quorum | **counts again** | keeps it |
| a voter of a range whose delegate has vouched for a quorum | counts again | **keeps the quorum** | counts again |
| a node that has nothing to do with the attempt | **forgets every spoke's delegate's word** | keeps it | keeps it |

**Neither was right.** The first guess was that a complete quorum should simply stand: the attempt could have been finished at that instant, and the node recollects from the rest of the quorum. That needs no cases at all.
But [it had been tried](../bugs/two-folders-at-once.md). With `strict-restarts` off a node may go on without a witness, and discounting is then a second guard. A delegate's word names nobody, so any voter of its range may have been in it.

`Appliers` now holds the rule for both. No schedule was found in which the old rules lose a write, since that also needs an old disk and no witness.

**Tests.** `a_delegate_takes_back_the_quorum_of_a_partner_whose_voter_restarts` shows the third row, and failed before. `the_early_word_of_a_spoke_outlasts_the_restart_of_a_stranger` shows the fourth, whose cost was a second's wait and then the direct exchange. The second row has no test for a delegate.

**What failed.** One flag for both kinds of quorum let a hub finish a star on its spokes' word before its delegate had told anyone, so all the others had to ask. A quorum that is vouched for counts only in a delegate's count.
