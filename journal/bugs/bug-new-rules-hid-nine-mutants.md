# New rules hid nine mutants, and a checker took a learner's wrong row for the right one

Status: fixed.

**Found by** a run of all mutants after several changes to the protocol, and by seed 2112393 of the storms with a forged row.

| Mutants | What hid them | What catches them now |
|---|---|---|
| `W12-void-not-replayed`, `C1-uncompared` | Under version 11 a second log holds the false slice back. | The stories also play under version 10, which had dropped out of every list of versions. |
| `W9-tainted` | An abstainer asks for proofs first. | The story also plays under version 9, which has none. |
| `W9-missed-dispute`, `W12-believed-alone` | The same, but their stories need seals. | A second edit takes the proofs away. That edit alone fails neither story. |
| `R14-spans-too-early` | [A bug](bug-votes-above-everything.md), and a replica's first vote, which is above all that it has witnessed. | The fix, and an earlier write in the story. |
| `R14-marks-accept` | That first vote. | A second edit. An earlier write changed which votes are recollected, so the story stays as it was. |
| `R19-ended` | An abstainer, when asked again, passed the decision on. | The story drops that message. |
| `R14-scan-fence-lost` | Another replica got a later fence, and refused first. | The story keeps fences from that one too. |

**The checker.** In storms that spare nobody, slices were compared with the writes of all machines but the one with the planted row.
A learner had copied that row and applied a write first, so a right slice was called false. Whoever copies the account's range from such a machine
now counts as a carrier, as in the other storms. `a_right_slice_is_not_judged_by_a_learner_that_has_copied_the_forged_row` is that seed.
The same befell 12 of 200 storms in which the row goes wrong again, since the next machine to get it did not count as a carrier either.
