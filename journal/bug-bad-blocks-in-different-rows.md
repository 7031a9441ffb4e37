# Bad blocks in different rows ended a range

**How it showed.** Each of a range's three replicas had one flipped bit, each in a different row. Every row had two good copies, and yet the range stopped for good. Its replicas went on voting, so a payment into it
was decided, could never run, and held up its payer in a sound range. `testing/reproductions/lost-rows/bad-blocks-in-different-rows-end-a-range.sh` plays it.

**Cause.** Any lost span made the whole replica unfilled, and only a current replica gave rows.

**Fix.** A replica now knows its *holes*, which the store reports at every start. The journal says only whether its rows are complete apart from those. A replica with holes answers a request for a copy with a list of them.
If the asker has a hole that is not on the list, it asks for just that span, as a *patch*. This is the copy of a half of a merge with another span: each lays over the other's rows what only it has applied, and the taker ends with all that either had.
That needs each to have reached all that the other has forgotten. Forgetting takes a quorum, so within one generation the replica that has forgotten most always has such a partner. Once one replica has no hole left, it executes and gives whole copies.
Holes are kept through splits and merges, and a range that a split leaves without any is whole at once.

A damaged replica that every holder which answers has long refused counts as stranded, so coordinators refuse attempts on its range before they are voted on.

**Tests.** `testing/sim/tests/schedules/damage.rs` has three replicas that have each lost two thirds of a range, and a hole that must not be patched from a replica that is behind. `testing/sim/tests/scattered_damage.rs`
has every node lose different rows at once, in 300 storms. The mutants are `R11-no-patch`, `R11-old-patch` and `R11-beyond-help`.

**Cost.** The peers' protocol has one more message, `Holes`. In the journal, a replica with holes now counts as filled, so the store's list of losses is all that keeps them from being served. The store keeps that list twice.

**What is left.**

- The rows of a hole may exist only on a replica that has missed a write which the others have forgotten, as in the script's `STORY=refill`. Nothing that is kept shows whether that write was to the hole, so the range stays down,
  and refuses all its keys, until the third replica returns. A cure needs each table to carry the floors that it was written under: rows of a bad block that are older than the straggler's floors could then be taken from it.
- Two replicas that are each behind in a different half of a merge cannot patch each other. Two of 4,000 storms ended so, and the test excuses a range that is stuck in a storm with merges.
- Attempts that were voted for before the replicas counted as stranded hold their keys until the range is back.
