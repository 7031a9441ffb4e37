# An address that leads to two machines made an heir's word false

It was found by reading, and then played in the simulator. It has not been played on real processes.

**How it shows.** The replicas are L, X and P. An empty node H takes the name and address of L on another machine, and its refill begins. The disk of X is snapshotted, and P is cut off.
The machine of H pauses, and the address leads to the first machine again, where L starts on its own folder and commits a write with X. Then L stops, the address leads to H, X reboots from the snapshot, and P returns.
A read lacks the write. No operator has said anything.

**Cause.** A rebooted replica did without a lost member if one boot of its heir had run all along ([R18](bug-wrong-folder-and-one-dead-disk.md)). That shows that the lost member has not run only if a single machine answers to their address.

**Why X cannot tell.** In a second run the disk of L is dead. H pauses and P is cut off as before, and X loses power at the moment of the snapshot. X, P and H have the same disks, memories and letters in both runs.
So either X waits in both, or L must not vote in the first.

**Fix.** X waits in both. The heir's word is withdrawn, and a rebooted replica does without a lost member only if that loss was final. No format or message changes. Reprieves are still renewed, though nothing rests on it.

**Cost.** With three replicas, every reboot of a replica during a refill stops its ranges until an operator speaks, although all machines are up. That undoes [an earlier fix](bug-power-cut-during-a-refill.md) of a lesser bug.
`a-reboot-during-a-refill-waits-for-a-disk-that-is-gone.py`, and four scripts in `reprieves.rs` and `disowning.rs`, show the wait and are now expected to fail.

**A second reader** killed and paused one, two and all three nodes at each step of a refill, and no range waited. The operator's word ended the wait in every story, on real processes too. `tessera node disown NAME --force` does not end it, and must not,
since the disk may have run before it was disowned. By then the name also means the heir, so the command gives up the new disk.

Beside the right alarm, `tessera status` said that the range needed another disk of the node. For a disk that an operator had condemned, it offered to take that back, though its rows may be wrong. Where the word for reboots is enough, that alarm now
says which disk is awaited, and points to the word. `a_reboot_during_a_refill_asks_for_a_word_and_not_for_the_disk_that_was_given_up` in the command's `folders.rs` shows it.

**The other way.** *L does not vote in the first.* A lost member could vote only on a machine that has its heir's anchor, or else at an operator's word that the heir's machine is off. That would spare the wait. But it takes a new state of waiting, which must also
hold a member that was only cut off and never restarted, and a new alarm and ruling. It was not built.

**Test.** `an_address_that_leads_to_two_machines_in_turn_loses_nothing_beside_an_old_disk` in `reprieves.rs`, with the mutant `R18-excused`.
