# Bad blocks in different rows ended a range

**How it showed.** Each of a range's three replicas had one flipped bit, each in a different row. Every row had two good copies, and yet the range stopped for good. Its replicas went on voting, so a payment into it
was decided, could never run, and held up its payer in a sound range. `testing/reproductions/lost-rows/bad-blocks-in-different-rows-end-a-range.sh` plays it.

**Cause.** Any lost span made the whole replica unfilled, and only a current replica gave rows.

**Fix.** A replica now knows its *holes*, which the store reports at every start. The journal says only whether its rows are complete apart from those. A replica with holes answers a request for a copy with a list of them.
If the asker has a hole that is not on the list, it asks for just that span, as a *patch*. This is the copy of a half of a merge with another span: each lays over the other's rows what only it has applied, and the taker ends with all that either had.
That needs each to have reached all that the other has forgotten. Forgetting takes a quorum, so the replica that has forgotten most nearly always has such a partner. In a merge, the source may be behind in the half in which the patch does not lie. The quorums that have forgotten the two halves share a replica, and that one takes each hole from a partner in the hole's own half.
Once one replica has no hole left, it executes and gives whole copies.
Holes are kept through splits and merges, and a range that a split leaves without any is whole at once.

A damaged replica that every holder which answers has long refused counts as stranded, so coordinators refuse attempts on its range before they are voted on.

**What failed.** At first a source had to be behind in neither half of a merge, and two of 4,000 storms stayed stuck. At first, too, one refusal counted for ever. A node takes only a few copies at once, so a source's restart
could leave a replica stranded until its turn came again. With the third replica dead, its range then refused everything, although the source could execute. Now the first and the last refusal must lie far apart.

One of 16,000 storms ended with a damaged replica that neither peer could patch. That was [another bug](bug-survivors-forgot-apart.md).

**Tests.** `testing/sim/tests/schedules/damage.rs` has three replicas that have each lost two thirds of a range, and a hole that must not be patched from a replica that is behind. `testing/sim/tests/scattered_damage.rs`
has every node lose different rows at once, in 300 storms, and lose more during the repair in 300 others. No storm may end stuck, and the simulator fails any read of a span that the store lists as lost. `halves.rs` has the holes in a merge.
The mutants are `R11-no-patch`, `R11-old-patch`, `R11-patch-in-merge`, `R11-patch-fills-all`, `R11-beyond-help` and `R11-refused-once`.

**Cost.** The peers' protocol has one more message, `Holes`. In the journal, a replica with holes now counts as filled, so the store's list of losses is all that keeps them from being served. The store keeps that list twice.

**What is left.**

- The rows of a hole may exist only on a replica that has missed a write which the others have forgotten, as in the script's `STORY=refill`. Nothing that is kept shows whether that write was to the hole, so the range stays down,
  and refuses all its keys, until the third replica returns. A cure needs each table to carry the floors that it was written under: rows of a bad block that are older than the straggler's floors could then be taken from it.
- Attempts that were voted for before the replicas counted as stranded hold their keys until the range is back.
