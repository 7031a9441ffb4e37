# A folder that was left on its old machine was trusted beside a later replica

Status: fixed in part.

It was found by reading, and played in the simulator and on real processes.

**How it showed.** The replicas are A, X and P. The folder of X is copied to another machine, where it starts, and hears from both A and P, so no operator is asked. N then takes the place of P, and never reaches X.
X commits a write with A. Then A is absent, and X is started on its first machine again, where its folder and its anchor still fit each other. X and N served, and a read lacked the write.

**Cause.** Only a node that had met a boot could show that a disk lacks it. N had been told the number of the second life's boot, but the left folder used that number again, and N kept it only in memory.

**Fix.** A start that no anchor proves whole is an *arrival*, and has a rank above that of the disk's last one. Every node journals the latest arrival that it has heard of for each member, from whomever, and passes them all on with its list of restarts.
So whoever has a map in which a witness is replaced has also heard what that witness knew. A node confirms a list only once its arrivals are synced.
A life that hears of an arrival which its own disk has missed suspects that disk, as it would a copy. Each replica recollects again, even if it had finished, and waits for its witnesses or for an operator's word.
That life then counts as an arrival itself, so the same news does not make it wait again after each kill.

A folder that is left behind has had no start since, or only starts that its anchor has proved. So its rank stays below that of the life that went on elsewhere, however often it is started.
If its machine reboots instead, it has no anchor, and waits anyway.

**What failed.**

- *A leap in the boot's number* was tried earlier. It was known only in memory, and `Chain::first_after_losing` takes the numbers of two lives to run alike. The rank leaves those numbers alone.
- *Passing on the latest boot's id* was dropped unbuilt. A left folder that has started twice has a later boot of its own, which a bystander could pass on in the place of the one that matters.
- *Setting the disk aside on hearsay* was built, and kept the write. But one restart that a removed node had made up then made a sound member give up its disk, as `a_node_that_was_away_passes_on_no_restart_that_a_removed_node_made_up` showed.
  Now only a node that has met the other life can have a disk set aside.

**Cost.** The wire has version 7, and the data folder format 6. Each reboot of a member costs every node a few bytes of journal and at most one sync, and the list of restarts goes once more over each link that is in use.
That list has about seven more bytes for each member that has ever rebooted. A kill costs nothing more.
A sound disk that starts after another life has arrived in its name now waits for its absent witnesses, even if no node that is up has met that life.
An arrival that a removed node makes up has the same effect on a member that runs, [unless it is withheld](made-up-arrival-ends-a-quarantine.md).

**Tests.** `left_folders.rs` in the schedules, with the mutants `R14-arrival*`, and `a-folder-left-on-its-old-machine-is-trusted.py` with `HOW=later`.

## A second reading

- *A suspicion in mid-life.* A trial build had nodes suspect their disks at random, during the storms and moves of 400 seeds. None gave a wrong answer or a panic. 78 did not settle, and each of the 37 that were traced ended with at least two suspect replicas, which need an operator's word.
- *A map without the list.* A replica that such a map creates begins as suspect, and a newcomer cannot be filled without reading a holder's list. `a_node_is_told_of_a_move_until_it_has_synced_it` now plays the rule that a list is confirmed only once it is synced.
- *Ties.* A tie makes a disk suspect, so `tessera node trust --rebooted` does not cover a left folder whose machine has rebooted once. One that has rebooted twice, unheard, outranks the other life and is only unproven, as it was before there were arrivals.
  A folder that is taken back leaps from its own rank, so a second one of the same member can tie with the first, and then needs one more word. These were read, and not played.
- *The highest rank.* A later reader found that a lie could [use up the ranks](highest-rank-hides-a-move.md). No way was found in which kills and pauses alone make a disk miss an arrival.
- *Size.* The list has one entry for each member, so 600 members that have all rebooted add some 4 KB to it. It is on every letter to a peer until that peer has confirmed it. This was not measured.

**What is left.** If an operator trusts the moved folder while P is down, P has heard nothing, and [no design can help](what-no-anchor-can-close.md#a-folder-that-was-left-on-its-old-machine).
