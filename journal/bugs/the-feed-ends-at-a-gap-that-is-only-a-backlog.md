# The feed ended at a gap that was only a backlog

Status: fixed.

Two independent, model-run tests found it: one of the fixes to the backup, with `the-feed-calls-writes-lost-that-are-being-uploaded.py`,
and one of the operator's tools, with `the-feed-ends-at-a-gap-that-is-only-a-backlog.py`. A replica moved while the bucket was away. When that was back,
the feed called some writes lost, and advised skipping them. They arrived moments later.

**Cause.** [The fix for real gaps](the-feed-waits-for-ever-at-a-gap.md) brought it in. It took a range's slices to come oldest first, but only each node's do.
The new holder shipped its short log at once, while the old holders' upload took over ten seconds.

**Fix.** No longer wait would be right, since a backlog can take hours. So a node that still owes what it owed two ticks ago keeps a note below `slices/.owed/`,
renews it every ten ticks, and deletes it when it has caught up. A feed waits while such a note covers its time, even at an acknowledged gap.
It stops believing one that was not renewed for sixty ticks. Ticks count as a second at least.

**Not taken.** The new holder could wait for the others. Its writes would then stay unarchived for longer, and it does not know whether a leaver has anything left.

**Cost.** The note is a new form, so nodes write it only under version 9. Until then a feed can still end too soon, and its cursor stays good.
A dead node's note delays the error at a real gap by a minute, until a prune deletes it. A node that cannot reach the archive counts as down.

**What failed.** A node whose requests hang cannot write its note either. [A later fix](the-feed-calls-writes-lost-whose-upload-hangs.md) replaced this rule.

**Test.** `gaps::a_feed_waits_at_a_gap_for_as_long_as_a_node_says_that_it_owes_that_time` among the archive's tests. The two scripts test the nodes' side.
