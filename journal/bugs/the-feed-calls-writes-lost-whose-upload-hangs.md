# The feed called writes lost whose upload hung

Status: fixed.

An independent, model-run test of [an earlier fix](the-feed-ends-at-a-gap-that-is-only-a-backlog.md) found it, with
`the-feed-calls-writes-lost-whose-upload-hangs-for-a-while.py`. A bucket left requests unanswered for seven seconds, and a replica moved.
The feed ended, and a consumer that took its advice to acknowledge the gap skipped confirmed payments. They arrived seconds later.

**Cause.** The feed took writes for lost unless a node said within ten seconds that it owed them. A node whose upload hangs cannot say
that either, and nor can one that is down, or any below cluster version 9. Silence counted as evidence.

**Fix.** The burden of proof is turned round. Every node always keeps a note in the archive, with the time below which it has nothing more
to ship, and the members of its map. Writes are lost once later slices are there, every member of the newest such map has passed them,
and a look after those notes still misses them. An archive that was closed after the gap proves the same. Otherwise the feed waits, and names the members that it waits for.

**Not taken.** Nodes could write a note only when one of them suspects a gap. But they forget what is archived when they restart, and would have to poll for the question.

**Cost.** Each node stores and deletes one small object every five ticks, and at most every five seconds. At a real gap the feed now waits, with its reason, while any member is down, if the
cluster is gone, and below version 9, which has no form for such a note. Release 0.8.0 waited there too. An acknowledgement still gets it past.

**Tests.** `gaps::a_feed_calls_writes_lost_only_once_every_member_has_passed_them` among the archive's tests. On real nodes, `removals.rs` has a feed
wait for dead holders, and `after_a_gap_two_holders_write_new_bases_unasked` has one stop at a real gap.
