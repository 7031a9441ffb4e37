# A start that never voted halted ranges, and cost the right disk its place

Status: fixed.

**Who found it.** Two independent, model-run tests of operators' slips, one with a copied folder and one with a snapshot of the volume.

**How it showed.** A node was started on an old copy by mistake, and rightly waited. It was then started on its right folder, with all its peers up. Its ranges halted with the untrue alarm
"A node voted from an old disk". With a snapshot from a clean stop only the system range halted, so the node could not be refilled. Even where nothing halted, [the sound disk was set aside](right-disk-set-aside.md).

**Cause.** A peer remembers the latest start that it has met, and the right disk lacked that start. Nothing said that it had only waited.

**Fix.** One rule, from cluster version 9 on: a start that has only waited is no evidence. Below, B is that start, X the right disk, and W the peer that has met B.

1. An unproven start is *idle* until one of its replicas has heard enough to end its recollection. So is a start that follows an idle one. Its packets name the point at which its disk was last active.
2. W journals that point beside B's incarnation. It drops the point, in its journal too, before it reads any packet of B that names none.
3. If W shows X an idle start whose point X has, X *passes it over*. It makes all its replicas suspect, journals the number that it passes, and starts again with a higher one.
4. W takes X in B's place only if X's chain has that point, and X says that it has passed over B's number.

**Why that is sound.** W may be out of date: B may have gone on since with another replica. But no promise of B reaches anyone except in a packet that ends its idleness there, and whatever that node makes durable
on the promise comes later in its journal. So each such node exposes X as before, and ranges halt as before. X, being suspect, votes in no range until it has heard a member of every quorum that B could have been in.
What is left is a promise that nobody has journaled having read, and that is a rollback too short to prove, which recollection repairs. The higher number has every peer discount B.

The point also keeps all of B's worth as evidence. If B is the right disk, which waits after a reboot, an older copy lacks B's point and is set aside.

**What was weighed and dropped.**

| option | why not |
|---|---|
| Sparing the halt, and still setting the disk aside | The first witness would decide. If it had last heard B before an operator trusted that, the witness that knows better would find no disk left to halt anything. |
| One bit, "this start was barred" | A copy that was trusted, voted and then rebooted is barred in its last start. |
| Keeping a waiting start unknown to its peers | [It was tried earlier](right-disk-set-aside.md#a-life-that-only-waits-could-stay-unknown). Such a start gets no maps and no echoes. |
| Going on without a new incarnation | Peers ignore an incarnation whose number is below one that they were told of. |

**Cost.** Packets to and from an idle start carry about 15 bytes more, and each unproven start adds two small facts to each peer's journal. The right disk replays its journal twice, and waits for an absent replica
or for `tessera node trust`, since B may have gone on with that one. Version 9 has two new facts and a wider field in the packet, so the bug remains until an upgrade is finalized.
A start counts as active once any of its replicas goes on, even as a learner.

**Tests.** `idle_starts.rs` in the schedules, with the mutants in `idle-starts.toml`, `the_right_disk_keeps_its_place_after_an_old_one_has_only_waited`, which was expected to fail, and on real processes
`the_right_folder_keeps_its_place_after_an_old_one_has_waited_there`. The tests that used this bug to get a sound disk set aside now play at version 8.

`random_starts_on_the_wrong_disk_lose_no_write_and_halt_no_range` plays 100 random stories. About 4,600 lost no write and halted no range, with about one start passed over in each. Those 100 catch none of four mutants of this rule that were tried, so they are weak evidence.
No seed failed among 4,600 new ones with old disks, absences and homecomings, in which 634 starts were passed over. Of those seeds, 1,400 had an upgrade.

## What a test of the fix found

An independent, model-run test lost no write, and found two more cases of the kind. Version 0.8.0 has both.

- **A trusted disk was ignored.** The only peer that had met two starts of a copy told another of their numbers, and died. That other then dropped all that the right disk said, as coming from an earlier incarnation, even after `tessera node trust`.
  The word now has the node start again above every number that it has been told of. `a_trusted_disk_is_heard_by_a_peer_that_was_only_told_of_later_starts` shows it. Without a word the node does not do that, since a machine that was left running could then outnumber its successor.
- **A copy that went on in one range still halted the ranges in which it only waited.** That has [a fix of its own](an-old-copy-that-goes-on-in-one-range-halts-the-ranges-where-it-waited.md).
