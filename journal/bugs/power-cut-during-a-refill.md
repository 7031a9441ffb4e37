# A reboot during a refill needs an operator, although all machines are back

Status: open.

**This bug is open again.** The heir's word, on which the fix below rested, [could lose a write](one-address-two-machines.md) and was withdrawn. With three replicas, any reboot during a refill now waits for an operator.

**How it showed.** Under [R18](wrong-folder-and-one-dead-disk.md) as it first was, a replica that rebooted did without a lost disk only on the word of its heir. Only the heir's first boot could give that word. After one kill of the heir,
any reboot of another replica, however much later in the refill, stopped the range until an operator spoke. So did any reboot after the first disk had returned, in the ranges that had passed to the heir.

**Cause.** The map named the heir once, when it joined.

**Fix.** The map names one boot of the heir. A member that finds a lost namesake whose reprieve does not name its present boot proposes `Renew`. The reprieve then dates from that epoch, so all that the lost member
may have said before is discounted again, and the new boot could vouch for the time after. A boot is named by its id, since a disk that is set back uses its numbers again.

The first form failed on an idle node, which had not synced the renewal five seconds later, and so rebooted with the map from before it. A map that loses a member or renews a reprieve is now synced at once.

**Tests.** `a_reboot_during_a_refill_waits_for_nobody_after_the_heir_has_restarted` and `a_reboot_waits_for_no_heir_whose_namesake_has_returned`. Both are now expected to fail, and their mutants are gone.

**Cost.** One epoch, and one sync on every node, for each start of a node that is being refilled. The map's reprieves, the journal's doubts and the changes have a new form.

## What is left, and why it must be

Even with the heir's word, a range waited if the heir restarted between the last map that the rebooted replica had journaled and that replica's return. A power cut of all machines during a refill is the usual case.
`a_range_that_is_being_refilled_goes_on_after_a_power_cut` shows it, and is expected to fail.

The replicas are X, P and the lost L, whose heir is H. *First run.* L's disk is dead. X, P and H lose power, and return. *Second run.* At the same moment P and H lose power, and X's disk is snapshotted.
L is started on its own folder. It must commit a write with X, or else one wrong folder and one dead disk end the range, as they did before R18. Then L stops, X reboots from the snapshot, and P and H return.

X, P and H have the same disks and memories in both runs, since L never saw H's folder. If they serve in the first, they lose the write in the second, which `a_disk_from_before_a_lost_members_return_does_not_go_on_without_it` plays.
Asking for an operator's word before L returns would not help, since that word would be true. If H is only killed, its anchor could show that L has not run on the same machine, but not that it has not run on another at the same address.

So there are three choices: a range that never answers again, a lost write, or this wait. The wait is the only one that an operator can undo, with `tessera node trust --rebooted`. It does not arise for a disk that was given up with `tessera node disown --force`.

## Holding the lost member back

[The other way](one-address-two-machines.md#the-other-way) was tried in the simulator, without its second and third steps. A lost member suspected its disk at each new or renewed right to rejoin, and made that an unproven start, which every node passes on.
A rebooted replica did without it if the heir's start that its map named had met it, and no such unproven start was news.

That ended the wait in four of the five scripts that are expected to fail, all but the power cut of all machines. But the first folder could no longer vote beside a dead disk, and some fifteen scripts of R18 and R19 failed,
among them `the_right_folder_takes_its_place_again_after_a_second_disk_has_died`. So it only moved the wait.

The second step, in which the lost member looks for the heir's anchor, would win most of those back. It was not built. The voters must also keep, through their own restarts, whether a return belongs to the present right or to an earlier one,
which the trial left out, and no seed moves an address between two machines, so a mistake there would lose a write unseen.
