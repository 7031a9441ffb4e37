# One start on a wrong folder and one dead disk lost a range

Status: fixed.

**How it showed.** A node was started once on an empty folder, because its volume was not mounted, and a refill began. Before that ended, a second replica's disk died. The first node was started on its own folder, which was intact, but set it aside. The
range never answered again. `testing/reproductions/lost-rows/a-wrong-folder-and-one-dead-disk-end-a-range.sh` plays it.

**Cause.** The empty node's application marked its namesake as lost before it held anything itself, and that was never undone.

**Fix.** One rule, R18: a disk that was given up can come back for as long as its member holds a range. Being lost never took a vote away, so such a member is only a replica that was down, and R14 judges its disk as it does any other.

- It votes without a change of the map, since in a small cluster the system range has lost its majority with the same two disks. It then asks for its name back, and the heir becomes the one that is lost and may return.
- Peers keep what they saw of its disk, so an old copy of it is still found out.
- A disk that an operator has condemned may have wrong rows. It is set aside as before, with a note, and `tessera node trust NAME --set-aside LABEL` takes it back if a range needs it. The note stays for as long as the member holds a range, unless the refill [needs the room](dead-weight.md).
- `tessera node disown --force` and `tessera node remove` are final.
- A system range of three does not pass to an heir before a data range has, so a mistake that is noticed within the time of one copy needs only the right folder.
- A newcomer that is lost is no longer given its vote by a step that arrives late.

**The rule that it met.** A rebooted replica did not wait for a disk that its own map had as lost. Now that disk may have come back, and committed a write with this very replica, which was then set back. Nothing that the third replica knows can tell, since it may have been
away all the while. At first the heir's word was taken for it, since the two share an address. That [could lose a write](one-address-two-machines.md), so a rebooted replica now waits for a reprieved disk as for any other.

**Tests.** `reprieves.rs` and `two_folders.rs` in the schedules, with the mutants `R18-*`; `a_lost_member_changes_places_with_its_heir_until_its_name_is_removed` for the map; `two_members_disks_change_places…` for the folder; and the reproduction. Four seeds in ten draw a `homecoming`,
which plays the story with a wrong folder or a condemned disk, and sometimes sets a third replica back afterwards.

**What failed.** The seeds found two mistakes in the first form. A lost member took itself for down, never followed its own stream, and so certified nothing. And an heir that had rebooted waited for its own word, with no alarm.

Making the return a change of the map would not do, for the first reason above. Nor would having every other voter journal it first, since one of them is dead in the very case that matters.

**Cost.**

- A replica that reboots during a refill waits for `tessera node trust --rebooted`, unless two peers with whole disks answer. So does a range that is being refilled when [all machines lose power](power-cut-during-a-refill.md). `disown --force` does not have this cost.
- With fewer than five nodes, the system range has two replicas for one copy longer.
- If ranges have already passed to the heir when the second disk dies, the operator must run each folder in turn, as the runbook says.
- The map's members, the journal's doubts, the changes and the admin report have new fields, and the note `set-aside/EXPOSED` is now `set-aside/N/NOTE`.

**A second reader** tried to break the rule, and found [a stale read](lost-member-misses-notices.md) and [a wait that was wider than it had to be](power-cut-during-a-refill.md). The first is mended. The mending of the second was undone with the heir's word.
These were read, and no fault was found: the discounting of a lost member that restarts, which is that of any member; the exchange of two disks; the freeing of disks for room; and a kill of a
condemned node before it has set its disk aside, which pardons nothing, since the turn that ends a life journals nothing.

**What was left** was whatever needs [both folders at once](two-folders-at-once.md), and [an address that leads to two machines](one-address-two-machines.md), which made the heir's word false and has since been closed.
