# A source that kept restarting never finished a copy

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

**Tests.** `testing/sim/tests/schedules/bookmarks.rs` kills the source after every few chunks, and has a script for the new tail and for each of the first two conditions. Their mutants' names begin with `R11-bookmark`.
The simulator's faults and waits are unchanged. This was not played on real processes.

**Cost.** The peers' protocol has one more kind of piece and two more fields in a request, within version 7. A copy with bookmarks lists the attempts that its source remembers with each chunk, and its taker holds a chunk and its tail in memory until the
bookmark comes. Such a taker waits up to 30 s after its last bookmark for a source that refuses to go on, or that is down while no other answers. Other copies are as they were.

## What is left

A restart of the taker still ends its copy, and a patch or a half of a merge has no bookmarks. These need a stretch without a restart that is as long as the copy.
One of 1,500 new storms, of a variant of `Prey::Gaps` that was not kept, ended so: with one node dead, two others each gave one range and took another, and each kept failing its reads.
One of 1,200 more did too, seed 740004272 of `Prey::SpareRows`, in which every taker was restarted about fifty times by failed reads and fresh bad blocks. The trace of that one was only skimmed.
`a_copy_ends_though_its_taker_keeps_restarting` is expected to fail. A cure needs the store to sync what is staged at each bookmark, keep it at a start, and go on with its half-written tables. That was not tried.
