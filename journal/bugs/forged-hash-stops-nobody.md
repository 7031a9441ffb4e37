# A member whose forged map had the hash of a true one went on answering

Status: fixed.

**How it showed.** A member that had taken [such a map](forged-hash-gets-the-seal.md) was not listened to, but went on answering its own clients after it had heard from the others.

**Cause.** A fork was told by the maps' hashes, and these were equal.

**Fix.** A delta for its next epoch that does not apply, from a peer that shows more seals, marks its map as a dead end (`member/lineage.rs`). It then stops, with the alarm for a fork, while it hears such peers.
A letter that lacks one of its seals marks nothing, so a deceived member cannot do this to a sound one. A node that is over 64 epochs behind is given the whole true map instead, and takes it.

**Cost.** A node whose map is a dead end no longer asks for the whole map, so it does not mend itself when the others get 64 epochs ahead. No format changes.

**Test.** `a_node_whose_forged_map_has_the_hash_of_a_true_one_stops_when_it_hears_from_a_member`, with the mutant `map-fork-dead-end`.

**A second reader** looked for a false stop, and found none by reading. A true delta always applies to the true map before it, and one that is repeated or early marks nothing.

**What is left.** The mark is not journaled, so after a start the node serves until that delta comes again. That is a part of [the open bug](absent-node-trusts-a-removed-one.md).
