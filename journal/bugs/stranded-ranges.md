# A range that answered probes, but could not work, kept putting transfers in doubt

Status: fixed.

**How it showed.** One replica of a range was dead, and the other two could not reach each other, or one of them waited for a witness after a reboot. Transfers from that range
were let in without end. Each got its votes in its other range and stayed in doubt there, holding an account, so ever more transfers within healthy ranges failed. A write to
a waiting range ended as unknown, and the error blamed the dead node. The reproductions are `stalls/a-range-that-answers-but-cannot-work-keeps-making-doubt.py` and
`old-disks/a-power-cut-needs-a-word-for-each-node.py`, in `testing/reproductions/`.

**The cause.** A coordinator asked only whether a quorum answered its own probes.

**The fix** is in `replica/stranded.rs`. A replica is stranded while it waits for an absent witness, its range has halted, or it has heard no quorum for 2 s. Each letter lists the ranges in
which its sender is stranded, and a coordinator begins no attempt that would need such a replica. A stranded replica also answers a request to vote on an attempt over several ranges with an
ordinary refusal. That covers the coordinator that has had no letter from it yet: the attempt is made invalid in its healthy range, and the refusal's letter brings the list.
A stranded replica probes its peers and looks again four times a second, since no attempt will come to show that the trouble is over.

**The tests** are the scripts in `schedules/stranded.rs`, and `a_range_that_waits_refuses_and_commits_again_after_the_word`. Their mutants are `stranded-*`.
A stranded replica's own timer also ends the wait that `bug-idle` stages, so that mutant now takes both away.

**Fixes that failed.**
- A reply of its own, which the coordinator believed for a second. An attempt within the one range cannot be made invalid without a quorum, so its caller was still told "unknown".
- The list alone, of the ranges that wait. It missed replicas that are cut off from each other, and the first attempts of every coordinator that had had no recent letter.

**What it cost.** Letters have one more field, which is one byte while it is empty, so the peers' wire version was raised. A coordinator believes a list until the next letter, so its first call after the trouble
may be refused once; that refusal sends the probes that bring the news. Five replicas of which four can reach only the fifth used to commit through it for a few seconds, until the queues of the four were too old, and then refused at once, until [that was fixed too](bare-majority-with-a-broken-link.md).
An idle replica does not know that a link is broken, so the attempts of the first two seconds can still be left in doubt.
