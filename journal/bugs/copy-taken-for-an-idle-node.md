# A peer followed a copy to a new address on a stale verdict

Status: fixed.

It was found by reading, and played in the simulator. No release had it.

**How it shows.** There are two stories.

- A peer's connection to a node breaks, and neither has anything to write. A copy of the node's folder then starts at another address. The peer answers the copy at once, although the node runs and would answer a probe.
- With `strict-restarts` off, an old disk starts at a new address. One replica had seen the node die, and vouches at once. The only witness is slow by less than a second, and then needs another second to find the old address down.
  The disk has stopped waiting by then, and a read lacks a confirmed write. At the same address the witness would have been in time.

**Cause.** A peer followed a member as soon as it thought it down. A broken connection counts as that until the member is heard again, however long ago it broke. So the verdict could be stale, and peers came to it up to a second apart.

**Fix.** A peer follows a boot only when that has written to it for a second, during which it probed the old address, and the member is still down. All peers wait alike, so a witness is no later than the majority.
Forgetting the verdict at the copy's first letter would have mended only the first story, since a refused connection gives a new verdict at once and a silent address does not.

**Cost.** A node at a new address serves about a second later than it could if its old address refuses connections.

**Tests.** `a_copy_is_not_taken_for_a_node_whose_connection_once_broke` and `an_old_disk_at_a_new_address_meets_a_witness_that_is_up_without_strict_restarts_too`, with the mutant `R14-moved-at-once`.
