# The right disk was set aside after an old one had only waited in its place

Status: fixed.

**How it showed.** A node was started on an old copy by mistake, and rightly waited. The operator then started it on its right folder, which had the only copy of a write. The node set that aside, and no command brought it back.
`testing/reproductions/lost-rows/the-right-disk-is-set-aside-after-an-old-one-has-waited.py` plays it.

**Cause.** A peer had journaled the boot of the life that waited. The right disk lacked that boot, and so looked rolled back. Setting a disk aside could never be undone.

**Fix.** A node that has set its disk aside on a witness's word takes no new place while a range needs that disk (R16), as before. `status` now says so, and `tessera node trust NAME` takes the disk back ([now with `--set-aside`](repeated-trust-takes-back-an-old-disk.md)). Its next boot is marked, and leaps 1,024 ahead in number,
so peers accept it in place of any life that ran meanwhile. The folder remembers which disk can be taken back until the node has a place again. If a holder that was absent later shows that the disk did lack something, its range halts.

**Tests.** `wrong_folders.rs` in the schedules, with the mutants `R14-reinstated` and `R14-reinstated-halt`, and on real processes `the_right_folder_is_taken_back_after_an_old_one_has_waited_in_its_place`.

**What failed.** A first form excused every point up to the one that had exposed the disk. A bystander had seen the same point as the absent witness, so a write was lost without a halt. Now only what bystanders show is excused.

The note that names the disk was first written after the disk had been moved, so a kill or a full disk in between left one that no command could take back. It is now written before, which
`a_disk_is_not_set_aside_without_the_note_that_can_bring_it_back` tests.

**Why it needs an operator.** The peer knows only that the other life had not voted when it last wrote. That life may have gone on with the replica that is now absent.

**What was left.** The sound disk was still set aside, at the cost of one refill or one command. From cluster version 9 on, [it keeps its place](a-start-that-never-voted-halts-ranges.md).

## A life that only waits could stay unknown

**What was tried.** A peer adopts a boot only from a letter which says that this boot has heard from it. So a life whose replicas were all suspect left that out, until it had heard enough voters for one of its ranges to go on,
or an operator had spoken. To its peers that is a lost letter, so it can lose no write. In the simulator the right disk was then no longer set aside.

**Why it was not kept.** Peers read nothing from a life that they have not adopted, and that broke two other scripts.

- *A node that should have gone on did not.* `a_newcomers_old_disk_does_not_wait_for_a_voter_that_it_knew_to_be_lost` failed. Whom a replica must hear depends on its doubt and on the newest map, and the trial went only by the voters
  in the disk's own map. Peers also answer no request for a newer one from a life that they do not read.
- *The alarm named a sound node.* No probe was echoed, so in `a_copied_disk_waits_for_every_witness_through_further_restarts` the replica said that it awaited the node that was up as well as the absent one.
  An operator decides by that list whether to trust a disk.

It would also have left the bug wherever one of the old copy's ranges can go on, or the copy is only unproven, as after a reboot. And the right disk still waits for the absent replica, since the old copy has taken its anchor.
A whole fix needs a second kind of correspondence, in which a life gets maps and echoes without being adopted.
