# An arrival of the highest rank hid every later move of its member

Status: fixed.

It was found by reading, and played in the simulator. It takes a node's key, so it was not played on real processes.

**How it showed.** A letter tells a member of an [arrival](left-folder-meets-a-later-replica.md) of its own that has the highest rank of all. The member hears its witnesses and goes on.
Some time later its folder is moved, a new replica takes the place of a witness, and the folder that was left is started again. It was trusted, and a read lacked a write.

**Cause.** No arrival can outrank that one, and [a tie at that rank does not count](made-up-arrival-ends-a-quarantine.md). So one lie took the protection from that member for good, with no alarm.

**Fix.** A disk whose own arrival has the highest rank is suspect at every start, whatever its anchor says. A folder that was left before it heard the lie has a lower rank, and is suspected as before.

**Designs that were rejected.** Ranks that wrap around have no order, so a few lies could have nodes pass arrivals on in a circle. A limit on how far a rank may leap would have a new node ignore a true arrival that follows a lie.

**Cost.** Only a lie leads to that rank. The member then needs its other replicas, or an operator's word, after every kill, until it is given an empty folder and so becomes a new member. No format changes.

**Test.** `a_left_folder_loses_nothing_after_an_arrival_of_the_highest_rank_was_made_up` in `left_folders.rs`, with the mutant `R14-arrival-last-rank`.

**What is left.** Such a member's life that was only paused when its disk was copied has no start at which to be suspected. It is then no better off than [a machine that is set back with its memory](machine-set-back-with-its-memory.md). A replica that came after the move cannot tell it of that, and a read lacks a write.
`a_life_that_was_left_paused_loses_nothing_after_an_arrival_of_the_highest_rank_was_made_up` in `left_folders.rs` shows that, and is expected to fail. No fix for it was tried beyond the designs above.

**A second reader** looked, by reading, for a way to that rank without a lie, and for a lie just below it that hides a move, and found neither.
