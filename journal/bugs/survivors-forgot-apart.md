# Two survivors that had forgotten apart never served again

Status: fixed.

**How it showed.** After some broken links, two of a range's three replicas had each forgotten an attempt that the other lacked. The third died, or had a bad block, and the two restarted, which emptied their backlogs.
Neither could give the other a block, and a copy either way would have undone a write. Both stayed behind for ever, although every write was on a sound disk.

**Cause.** The rule of matched reports keeps two replicas from each forgetting something that the other lacks. A straggler went around it: it forgot each block as soon as it had replayed it.

**Fix.** A block now names its *basis*, the floors that its source had reached when it forgot the block. The source had matched a quorum's reports, so they are all within the basis, and a straggler that has reached the basis
has matched them too. It forgets the block then, which is usually a block or two later (`floors/reports.rs`). Where only one holder lacked the block, nobody lacks it after the replay, so it is forgotten at once, as before.
A block that is made on request, from what its source has not forgotten, has no basis, and is forgotten by the ordinary rule.

The basis can stay out of reach for a long backlog, if it covers an attempt that only the source could finish. Once such a straggler's node has used a quarter of its memory for records, it takes a copy.
If every holder that answers refuses one, it goes on replaying and asks again every few seconds.

**Fixes that were rejected.**
- To forget replayed blocks by the ordinary rule alone keeps a whole backlog in memory, since the peers' latest reports are matched only at its end.
- A backlog that outlives a restart is still lost to a power cut, a full disk or its own budget.

**Tests.** In `testing/sim/tests/schedules/survivors.rs`, `survivors_that_have_restarted_help_each_other` and `survivors_that_have_restarted_patch_the_third` were expected to fail, and now pass. The second has since been given [a wider hole](../measurements/changed-tests.md#the-tests-of-bad-blocks).
`one_of_two_stragglers_forgets_as_it_replays` and `a_straggler_that_may_forget_nothing_takes_a_copy` bound the memory. The mutants are `bug-forgot-apart`, `bug-blocks-kept` and `bug-blocks-hoarded`.

**Cost.** A block has one more field, on the wire and in the backlog. When two holders have been away at once, each keeps a second or two of replayed effects in memory, and in the rare case above takes a copy that it used not to need.
If it is refused that copy too, it may hold a whole backlog, of up to 1 GiB, in memory.

**A second reader** looked for a way around the rule where only one holder lacks a block. For 2,400 storms with moves and many partitions, each replica's floors were compared with the other holders' whenever it journaled them,
and no two had forgotten apart. But a lost member that may come back was not counted as a holder that lacks the block. [It now is](bad-blocks-in-different-rows.md#a-lost-member-that-comes-back-with-the-last-copy).
