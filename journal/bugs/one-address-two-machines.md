# An address that leads to two machines made an heir's word false

Status: fixed in part.

It was found by reading, and then played in the simulator. It has not been played on real processes.

**How it shows.** The replicas are L, X and P. An empty node H takes the name and address of L on another machine, and its refill begins. The disk of X is snapshotted, and P is cut off.
The machine of H pauses, and the address leads to the first machine again, where L starts on its own folder and commits a write with X. Then L stops, the address leads to H, X reboots from the snapshot, and P returns.
A read lacks the write. No operator has said anything.

**Cause.** A rebooted replica did without a lost member if one boot of its heir had run all along ([R18](wrong-folder-and-one-dead-disk.md)). That shows that the lost member has not run only if a single machine answers to their address.

**Why X cannot tell.** In a second run the disk of L is dead. H pauses and P is cut off as before, and X loses power at the moment of the snapshot. X, P and H have the same disks, memories and letters in both runs.
So either X waits in both, or L must not vote in the first.

**Fix.** X waits in both. The heir's word is withdrawn, and a rebooted replica does without a lost member only if that loss was final. No format or message changes. Reprieves are still renewed, though nothing rests on it.

**Cost.** With three replicas, every reboot of a replica during a refill stops its ranges until an operator speaks, although all machines are up. That undoes [an earlier fix](power-cut-during-a-refill.md) of a lesser bug.
`a-reboot-during-a-refill-waits-for-a-disk-that-is-gone.py`, and four scripts in `reprieves.rs` and `disowning.rs`, show the wait and are now expected to fail.

**A second reader** killed and paused one, two and all three nodes at each step of a refill, and no range waited. The operator's word ended the wait in every story, on real processes too. `tessera node disown NAME --force` does not end it, and must not,
since the disk may have run before it was disowned. By then the name also means the heir, so the command gives up the new disk.

Beside the right alarm, `tessera status` said that the range needed another disk of the node. For a disk that an operator had condemned, it offered to take that back, though its rows may be wrong. Where the word for reboots is enough, that alarm now
says which disk is awaited, and points to the word. `a_reboot_during_a_refill_asks_for_a_word_and_not_for_the_disk_that_was_given_up` in the command's `folders.rs` shows it.

**Test.** `an_address_that_leads_to_two_machines_in_turn_loses_nothing_beside_an_old_disk` in `reprieves.rs`, with the mutant `R18-excused`.

## The other way

*L does not vote in the first run.* This has been worked out, but not built.

**No design ends the wait for nothing.** In the first run, L is only killed and started again, H is paused, and P is cut off. L finds its own anchor, and nothing on its machine or in any letter tells it that H will ever run again.
To L and X that run is the same as one in which the machine of H and the disk of P are dead for good. So whatever keeps L from voting in the first run stops that range too, although a majority is up with whole disks, until an operator speaks.
Every design thus has one of three faults: the wait after a reboot, this other wait, or the lost write. The other wait is far rarer, since it takes an empty start on a second machine and an absent replica.

**No design ends it after a power cut of all.** There H has restarted, so L may have run on the very machine of H, after any word that an operator could truly give.
[The two runs](power-cut-during-a-refill.md#what-is-left-and-why-it-must-be) leave X, P and H the same. So `a_range_that_is_being_refilled_goes_on_after_a_power_cut` can never pass beside R18.

**A design for the rest.** It keeps this true: a member with a reprieve votes in a range only after the boot of its heir that the map names has ended, or after every other voter has journaled that it is back.

1. *The lost member holds back.* On a map that gives it a reprieve or renews one, it suspects its disk, as it does on hearing of [an arrival](left-folder-meets-a-later-replica.md) that it has missed. That also holds a member that never restarted.
   A map in which it has its name back does not end the doubt, since P may not have that map. The doubt ends when every other voter has answered.
2. *Unless the heir ran on its own machine.* It skips the first step if it can lock the heir's anchor, and finds there the boot that the map names. That boot has then ended. The runtime must look for that anchor when the map arrives, since the heir's token is not known before.
   Without this step, each change of folders beside a dead disk would need a word.
3. *Or an operator says that the heir's machine is off.* That needs its own alarm and ruling. The present words say only that a disk is not old, which is true of L in the first run, so neither may end this doubt.
4. *Voters remember a return.* Before it answers the recollection of a member with a reprieve, a voter journals the epoch of that reprieve, and gives it in every later answer.
5. *The rebooted replica* does without L if the boot of H that its disk's map names has answered, and every other voter has answered with a whole disk and knows of no return under that reprieve or a later one.

If L has voted since the map of X, it passed one of the first three steps. After the first, P knows of the return. After the second or the third, that boot of H cannot answer. Either way X waits. An heir whose machine is set back with its memory defeats the second step.

That would mend the three waits in `reprieves.rs` in which the heir has run since X last journaled a map, and the reproduction. The one in `disowning.rs` would also need H to answer for a member that the map has since dropped.
It was left because it lets a disk of unknown age vote again in order to spare a wait, and so needs seeds that move an address between two machines, which the simulator does not have.
It also turns a false start beside a dead replica into a wait, since no heir has then left an anchor, and the script above could no longer commit its write without the new ruling.
