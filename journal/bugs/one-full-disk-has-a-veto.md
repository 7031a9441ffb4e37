# One nearly full disk refused every payment of its ranges

Status: fixed.

**How it showed.** A log file left one node 150 MiB. All its ranges refused every put, add and append, although their other two replicas had room. A disk that was quite full cost nothing
(`testing/reproductions/no-room/one-nearly-full-disk-stops-payments.sh`). The harness missed it, since its trial only closed an id.

**The cause** was [the design](../decisions/full-disks.md). A replica was outvoted, and applied whatever committed, so only a veto could protect its disk.

**The fix** is in `admission/headroom.rs` and `replica/room.rs`. A coordinator asks only that a *quorum* has room, and each replica guards its own disk.

- At `low` a replica goes on following all writes, so a passing shortage costs no redundancy.
- At `tight`, a new level at half of the reserve, it takes on no growth: it gives no vote, fetches no body and [replays no block](catching-up-fills-a-disk.md). The other half stays for the deletes of its other ranges.
  It refuses in silence. A refusal needs no sync, so it would come before the second vote, and the coordinator would give the attempt up.
- If the others are no quorum with room, it refuses aloud, and fetches what was already on its way. Otherwise nobody could forget those attempts.
- One that is behind and has no room is stranded. With another replica down, the third would otherwise apply attempts alone, and fill its memory with them.

No rule of safety has changed. All that such a replica leaves out could have been lost by the network, and one that lacks a body follows no stream past it, so it answers no read.

**A test that failed now and then had the same cause.** `growth_stops_before_one_disk_is_full…` failed in 1 of 24 runs on a busy machine: the disk went from `low` to `exhausted` in 55 ms.
The veto stopped only attempts that had yet to begin, and nothing stopped a replica that lagged from taking on all that had committed. The node now counts what it has journaled or fetched against
what its disk can take, at each message and not once in a turn (`Node::limit_intake`).

**The tests** are in `schedules/full_disks.rs`, with the mutants `room-veto`, `room-split`, `room-vote`, `room-bodies`, `room-needed` and `room-stranded`, and `one_small_disk_stops_no_writes_and_is_not_filled_by_them` on real processes.
The harness's trial now makes a payment on every range.

**Fixes that failed.** The records in memory count once, since a checkpoint may journal them again. Left out, they let a disk of 48 MiB run full in 3 of 32 runs on a busy machine, with some 20 MiB of journal.
Counted three times, as new writes are, they stopped a replay on a disk that was a third full. These counts show in letters, but not in `status`, which gives the level that was measured.
An earlier try counted refused bodies as arrears against the headroom. That made the veto come sooner, and did nothing for a replica that had been away.

**What it cost.** A busy range runs on two replicas while the third is `tight`, and on the slow path. Should another fail then, the range stops, reads included, until one is back or has room.
Under the veto it had all three, and took no payments. Where disks fill evenly, the fullest fall behind before growth stops. Letters and `tessera_disk_headroom` have one more level, within the same wire version.

## What a second reader found

**Small appends to large values filled a `tight` disk.** Its guards go by bodies, and it still worked out and wrote every attempt that it had voted for. With eight clients that each appended a byte to six values of 500 KB,
a node with a quota of 64 MiB ran full in 4 of 4 runs, with up to 95 MiB of files. A replica without room now also holds back a heavy attempt that grows, unless the others are no quorum with room.
It then ran full in 0 of 6, though its files still came close to the quota. The tests are `a_tight_disk_computes_no_large_values…`, with the mutant `room-computed`, and `a_tight_disk_computes_what_the_range_cannot_forget_without_it`.
The cost is that such a replica falls behind a little sooner.

These found nothing: killing a node with a small disk every four seconds under puts of 500 KB; and filling three equal disks with seven ranges, reading every row back, and deleting them. Each was run once.
The tests in `commands/full_disks.rs` passed 30 times of 30, three runs at once on one busy core.
