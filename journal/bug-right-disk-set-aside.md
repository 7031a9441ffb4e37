# The right disk was set aside after an old one had only waited in its place

**How it showed.** A node was started on an old copy by mistake, and rightly waited. The operator then started it on its right folder, which had the only copy of a write. The node set that aside, and no command brought it back.
`testing/reproductions/lost-rows/the-right-disk-is-set-aside-after-an-old-one-has-waited.py` plays it.

**Cause.** A peer had journaled the boot of the life that waited. The right disk lacked that boot, and so looked rolled back. Setting a disk aside could never be undone.

**Fix.** A node that has set its disk aside on a witness's word takes no new place while a range needs that disk (R16), as before. `status` now says so, and `tessera node trust NAME` takes the disk back ([now with `--set-aside`](bug-repeated-trust-takes-back-an-old-disk.md)). Its next boot is marked, and leaps 1,024 ahead in number,
so peers accept it in place of any life that ran meanwhile. The folder remembers which disk can be taken back until the node has a place again. If a holder that was absent later shows that the disk did lack something, its range halts.

**Tests.** `wrong_folders.rs` in the schedules, with the mutants `R14-reinstated` and `R14-reinstated-halt`, and on real processes `the_right_folder_is_taken_back_after_an_old_one_has_waited_in_its_place`.

**What failed.** A first form excused every point up to the one that had exposed the disk. A bystander had seen the same point as the absent witness, so a write was lost without a halt. Now only what bystanders show is excused.

The note that names the disk was first written after the disk had been moved, so a kill or a full disk in between left one that no command could take back. It is now written before, which
`a_disk_is_not_set_aside_without_the_note_that_can_bring_it_back` tests.

**Why it needs an operator.** The peer knows only that the other life had not voted when it last wrote. That life may have gone on with the replica that is now absent.

**What is left.** The sound disk is still set aside, which breaks the letter of the promise that none is. `the_right_disk_keeps_its_place_after_an_old_one_has_only_waited` shows that, and is expected to fail.
Beside an absent replica the disk must not vote, for the reason above. With all replicas up it could stay, if every holder of every range of either life said that the other life had done nothing. That was not built.
The old copy may hold ranges that the right disk has never heard of, a peer has so far needed to remember only one line of boots, and a mistake here would let an old disk vote. The present cost is one refill, or one command.
