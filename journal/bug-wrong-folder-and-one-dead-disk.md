# One start on a wrong folder and one dead disk lose a range

This bug is open.

**How it shows.** A node is started once on an empty folder, because its volume was not mounted, and a refill begins. Before that ends, a second replica's disk dies. The first node is started on its own folder, which is intact, but sets it aside. The
range never answers again. `testing/reproductions/lost-rows/a-wrong-folder-and-one-dead-disk-end-a-range.sh` plays it, and is expected to fail.

**Cause.** The empty node's application marks its namesake as lost before it holds anything itself, and that is never undone.

**Why taking the disk back is not enough.** `tessera node trust` [takes back a disk](bug-right-disk-set-aside.md) that the map still has. A lost member needs more, for three reasons.

- Undoing the loss is a change of the map. In a small cluster the system range has lost its majority with the same two disks, and has usually moved to the heir first, since it is small.
- The member and its heir share an address, so only one of them can run. Ranges that have moved need the heir's folder, and the others need the member's.
- A rebooted replica does not wait for a disk that its own map has as lost. If a lost member can vote again, a replica that is set back to before its return would go on without its only witness.

**What is left to try.** Refill the system range last. Let a lost member speak again at an operator's word, once every present voter of its ranges that answers has journaled that, so that any later recollection hears of it.
Or have an empty node wait for `repair-after` before it takes its namesake's place, which lengthens every real refill by as much.
