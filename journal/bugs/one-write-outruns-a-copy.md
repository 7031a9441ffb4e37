# One waiting write was taken for writers that outrun a copy

Status: fixed.

**How it showed.** Three of 18,000 seeds failed at `6e05f245`: 900011319 and 900014247 with a member that stayed draining, and 900017680 with one that stayed lost.
In each, the system range could not move, because every copy was given up as outrun. All three had chunks of one row, a tail of 64 bytes, and a retention so short that expiry wrote 9 to 18 epochs a second.

**A wrong guess.** It looked like [a range that grows faster than it is copied](copy-outrun-at-the-rate-limit.md). But in the two longer copies that were traced, the source sent about 50 rows while 3 or 4 were added.

**Cause.** The rows keep a copy's window full, so a new write waits in the tail until the taker confirms a piece. One epoch's writes are more than 64 bytes. If the source looked at the tail in that moment, it gave the copy up, however fast the taker was.
That was harmless while the system range had two rows, and its copy was over before the next epoch. Now [it has a row for each epoch](../decisions/every-epochs-hash.md), so a copy met many epochs, each with the same chance of ending it. The pause before each new try made the range longer still.

**Fix.** A tail may hold its limit beyond its largest transaction (`Tail::piles_up`, in `replica/catch_up/outgoing.rs`). So it takes at least two waiting transactions to pile up. The simulator's limits and demands are as they were.

**What was not chosen.** None of these was built.
- Giving up only at the second look in a row. Looks can follow each other at once, so that needs a timer.
- Dropping old hashes. A fork would again go unnoticed after a long absence.

**Tests.** `a_long_copy_ends_beside_rare_writes_that_are_each_larger_than_a_tail`, in `schedules/copies.rs`, fails without the fix, and its mutant is `copy-outrun-by-one`.
The three seeds pass at `6e05f245` with the fix alone. They take another course long before the range is large, so `a_system_range_of_many_epochs_is_drained_while_more_are_written` begins with a large one, under the same limits. On its fast network it also passes without the fix, so it shows only that such a range can be drained.

**Cost.** A source may keep one transaction's writes more for each copy. No message or format changes.

**A real cluster** could not meet this, since its tail is at least 16 MiB, which is more than a transaction writes. Its system range does grow for ever, by about 45 bytes of a copy for each epoch.
With a move every minute, at four epochs each, and the 256 epochs a day of expiry, that comes to 100 MB a year, or 0.4 s at the default rate limit. These figures are calculated, not measured.
