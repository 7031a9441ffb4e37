# A source that kept restarting never finished a copy

Status: fixed.

**How it showed.** A few storms of `scattered_damage.rs` ended in "a request never ends", such as seed 10156 of `Prey::Gaps` at `53d2c8e`. One replica is dead, and a second needs a copy from the third.
One in twelve of the reads for that copy fails, and each failure restarts the source. In that seed it restarted 82 times in 90 s, and read over 2,000 chunks, but never all of a range in one life.
The range needs the second replica to forget anything, so it soon refused every request. No answer was wrong.

**Cause.** The tail of a copy lives in its source's memory, so each restart made the taker throw away all that it had staged.

**Fix.** After three copies have broken off, a taker asks for *bookmarks* (`replica/catch_up/bookmark.rs`). The source then sends its whole tail after each chunk, and says where the next chunk begins, and what it has applied.
The taker stages nothing but up to a bookmark, so the rows that it has staged are exactly those of that moment. If the source no longer knows the copy, the taker asks it to go on from the last bookmark.

**Why no row is stale.** The source goes on only if all of these hold, and the effects that it has applied since the bookmark then begin the new tail.

- It has applied all that the bookmark names. So a write that a power cut has taken from it, or an old disk, cannot leave the staged rows ahead of it.
- It has forgotten nothing beyond the bookmark's floors, so it still has every later effect.
- The range has not changed, so no generation has taken its records with it.

A range that cannot do without the taker forgets nothing meanwhile. In any other the copy may have to begin anew, as before, and the range goes on serving.
Only the same source is asked, so that no copy mixes the rows of two replicas.

**Tests.** `testing/sim/tests/schedules/bookmarks.rs` kills the source after every few chunks, and has a script for the new tail and for each of the three conditions. Their mutants' names begin with `R11-bookmark`.
The simulator's faults and waits are unchanged.

`testing/reproductions/moves/a-source-that-keeps-restarting-never-ends-a-copy.py` plays the story on real processes, under audited transfers, writes and deletes. At `53d2c8e` no copy had ended after 40 kills.
With bookmarks one ended after 13, the audit passed, and `tessera check` found that all replicas agree. Power cuts and old disks were played in the simulator only.

**A second reading** looked for a stale or missing row, here and in [the notes of missed writes](bad-blocks-in-different-rows.md), and found none. Nor did 1,800 new storms with small chunks, in which every whole copy had bookmarks. Three of its arguments rest on code that lies elsewhere:

- A source that takes a request for a half or a patch does not check its bookmark. No taker can install such a copy as a whole one: its range would have to share a generation with the source's wider one, in a map at least as new (R15).
- A replay notes the retired writes from the records that the journal still has. A trim may have taken some, but only after every replica was saved with its note (`Replicas::rewrite`).
- A chunk may lack an outcome that has expired. Every attempt that could still claim its id was applied by then, so the next bookmark names it.

**Cost.** The peers' protocol has one more kind of piece and two more fields in a request, within version 7. A copy with bookmarks lists the attempts that its source remembers with each chunk, and its taker holds a chunk and its tail in memory until the
bookmark comes. Such a taker waits up to 30 s after its last bookmark for a source that refuses to go on, or that is down while no other answers. Other copies are as they were.

[Patches and halves have bookmarks too](restarts-undo-a-patch.md), and small holes are mended first while a holder is silent.

## What is left

A restart of the taker still ends its copy or its patch, which needs a life that is as long as the copy.
One of 1,500 new storms, of a variant of `Prey::Gaps` that was not kept, ended so: with one node dead, two others each gave one range and took another, and each kept failing its reads.
`a_copy_ends_though_its_taker_keeps_restarting` is expected to fail.

**Why a storm ends so.** About one storm of `Prey::SpareRows` in a few thousand does, such as the seeds 740004272 and 741010171. The one that was traced, and one of a variant below, are stuck in the `homecoming`, which waits for an answer while a replica is dead.
Unlike every other fault, failed reads go on during that wait, and they feed on the repair. One chunk in twelve fails. Each failure restarts the source, and half of them also give other nodes fresh bad blocks, which restarts those and calls for more copies.
In seed 740004272 a range had 28 chunks, so that only one pass in eleven could end. In 31 s there were 123 failed reads and 193 new holes, and 32 requests for that range led to one whole copy.
A taker's restart loses what it has staged, and its count of broken copies too, so it seldom gets as far as a bookmark.

**What failed.** A replica with holes was made to ask for patches first, which are short, and which no restart undoes once they are installed. That cures the script with the small hole, and all other scripts still passed.
It does not cure the storms. The outcomes of one busy key can be dozens of chunks, and a hole cannot be cut within a key. Each variant ran the same 1,049 storms, all of which drew a homecoming and small chunks:

| variant | failed reads | stuck after 70 failed reads or more |
|---|---|---|
| as it is | 5,114 | 2 |
| patches first, until three copies have broken off | 5,285 | 2 |
| patches first, until one has, and bookmarks in every whole copy | 4,533 | 1 |

Each variant also had one more in the few storms that it ran beyond those. Neither change was kept, since each makes patches the usual repair, for no gain that these numbers show. The first was later kept for the time in which a holder is silent, and is not known to cure the storms.

A cure needs the store to sync what is staged at each bookmark, keep it at a start, and go on with its half-written tables. That was not tried.

## Bookmarks after the first break

Seed 14 of `Prey::SpareRows` came to stick in this way, and for a while the test excused one such storm in 200. In it a replica that is behind needs some 45 chunks from the only other one. The source fails one read in twelve,
and about a third of its failures also cut the receiver's power. Each of those costs up to six seconds of waiting for the operator's word, and takes the count of breaks with it. So the receiver seldom came to a bookmark.

The storm was replayed up to the homecoming's wait, and went on from there with 60 different random streams for each variant:

| when a receiver that its range depends on asks for bookmarks | stuck, of 60 |
|---|--:|
| after three breaks, as any other | 43 |
| **after one break** | 25 |
| at once | 16 |

The second was kept. The third would also have every unbroken copy of such a range list all remembered attempts with each chunk, and such a range forgets nothing. That cost was reasoned, and not measured.

**A wrong measurement.** The first comparison switched the variant on for the whole storm, and gave 0 of 60 for both. Earlier copies had taken another course, so the storm never came to this situation.
That is also why seed 14 now passes. The excuse is gone, and the test is as strict as it was before it. **The bug is rarer and not cured**, so a change of timing can make some storm stick again.

**Why staged copies are still not kept.** Beside a new stored form, rows that outlast a restart in a draft would need rules for purges, for the quarantine, for old disks and for the room that they take. Those are four new ways to a wrong row, against a wait that needs three faults at once.

## Bookmarks from the start

The fixes for wrong clocks changed the timing, and two storms stuck again: seed 14 of `Prey::Gaps` and seed 168 of `Prey::SpareRows`, at the commit "Show two bugs of deadlines that are still open". They did so without the new faults of clocks too.
Seed 14 was traced. After a restart of the receiver, its next copy had no bookmarks, and ended with the source's next failed read.

So the third variant is now in use: a receiver that its range depends on asks for bookmarks at once (`a_copy_on_which_its_range_depends_does_not_begin_anew`). Its cost is the one named above, and is still not measured. It may slow the copy of a busy range beside a dead replica.
Both seeds pass with it, which may again be because their storms take another course. **The bug is still not cured.**

[Checkpoints](a-copy-never-ends-while-its-receiver-keeps-restarting.md) have since cured it for a range that depends on the receiver.
