# Comparing replicas

Status: current.

**Problem.** Checksums find bits that flip on a disk. They do not find a row that was wrong when it was
written, or that something else has edited. Only another replica can, and only if both are read at the same
point of the order while writes go on. The options were weighed by argument; none was measured against another.

**A page is an ordinary scan.** Every voter evaluates a read-only attempt at the same timestamp, so the order
already gives the common point. A snapshot of the store would let a whole range be read at once, but the store
trails the journal by a different amount on each replica, and snapshots would be a new thing to hold and
release. So each page has its own point, and a range is never compared at a single one. Damage does not
heal between pages unless the row is written again, so nothing that matters is missed.

**Rows travel, not digests.** Digests would save bandwidth, but need a new kind of share on every replica,
and a second round to name the key, by which time it may have changed. As it is, replicas know nothing of the
check. The price is that a check sends each range once from each of the other voters.

**The page's end is chosen first.** A scan holds up later writes in its whole span, however low its limit.
Scanning from the cursor to the range's end would stop half of the range's writers for every page. The
comparer looks in its own store for the key 512 rows or 128 KiB ahead, and scans only to there. A comparer
that is not a current replica cannot look, and scans to the range's end with a limit.

**Replacing has a guard in the map.** `Disown` is unconditional, so two checks at once could each give up one
replica of the same range. `Condemn` is refused in the epoch that would make it if a range would be left
without a majority that is present and up. The command also compares every range of the node first, since
a refill from a second damaged replica would turn the damage into the majority.

**Outcomes are compared by the same scan**, under keys above the system range, and a replica is replaced only when an operator names it.
[The bug](../bugs/check-erases-the-right-replica.md) that led to both has the reasons.
