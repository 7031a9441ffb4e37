# Telling whether a lost vote was for the fast path

Status: current.

**Problem.** Of three replicas, one comes back from a [short rollback](recollection.md) and one is absent. The third has voted for an attempt's id, and
knows no more. Either all three did and the client has its answer, so that a higher vote would move an acknowledged write. Or the returning replica never
saw the attempt and has witnessed a later one, so that a vote for the id would slip a write under it. One high mark for the whole node
told these apart unless the attempt had been overtaken by *any* other, which under load is most of them. Two scripts showed an acknowledged write recovered at another timestamp.

**Wrong guess.** We first wrote this down as part of R14's limit: two failures of three. But that limit is for what nobody can know, and here the
returning replica can. A lost vote came after everything on its disk. So if the disk shows a conflicting timestamp, the vote was not for the id,
and if it shows none, a vote for the id breaks no promise. The doubt came only from keeping less than the disk shows.

**Options.** Only the last was built, and the costs of the others are reasoned, not measured.

- *Wait for the absent replica.* The keys would stop whenever one node is down and another restarts, with no disk at fault.
- *Vote by one mark for each range in normal running too.* Then one mark is exact. But any two attempts that cross on a range would take the slow path, and most of all on a hot one.
- *Answer only when the decision is synced.* Another sync in every transaction.
- *Exact marks where possible, and waiting where not.* This was our plan. The third case came from the marks being spoiled by what a replica
  hears and saves while it recollects, and by a second start. Journaling them at the start removes it.
- **Exact marks, which last until recollection ends** (`marks.rs`). They are rebuilt from the votes in the journal, so a transaction writes nothing more.

**What makes them exact** is a rule for normal running: a timestamp whose cells the journal will not show counts for *every* cell. That is so when a replica witnesses
without having voted, drops a record, or trims its facts. The first is rare, and the other two concern timestamps that a fence has long passed.

**What went away.** The node's high mark, and with it the rule that a quorum of the others' votes allows a vote for the id whatever the replica has witnessed. That rule was slack,
and we gave it up on purpose. Such a vote could later complete a fast path, be lost in its turn, and then contradict the marks.

**Wrong guess, the same day.** We kept that quorum for one purpose: to outweigh a voter that has no vote because it has lost its own too. Review showed that two such voters of five
and one absent then oppose each other. So a replica that is itself recollecting now sends its marks with its answer, and the rule has no cases left: the vote is for the id
unless some voter, this one included, is known not to have voted for it.

**What is left** cannot be helped. If the returning replica and the absent one were the whole of some quorum, and the disk has lost its part in that,
the other two see exactly what they would see had nothing happened.
