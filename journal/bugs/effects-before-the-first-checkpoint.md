# Tables that ended one batch before the journal could keep a stale row

Status: fixed.

**How it showed.** By reading, in an attack on [the taking back of tables that were given up](unreadable-sector.md). No run of a cluster has shown it.

**Cause.** A replay begins at the checkpoint in the journal's first batch, and skips what comes before it there. A busy node writes its checkpoint at the end of a turn, after that turn's effects.
Its own store has those, since it is flushed past that batch before the trim. But a start took any store for whole whose mark lay just before the journal's first batch.
An older copy of the store with that very mark thus lacked the skipped writes, and nothing said so. The same went for tables that were given up with that mark, and taken back after a later trim.

**Fix.** The replay says which mark is the oldest that it can bring up to date (`Replay::oldest_mark`). That is the first batch itself, if anything before its checkpoint may edit the store.
An older store counts as lost, and older tables are not taken back. A checkpoint that a start writes has no effect before it, so a store that ends just before that one is whole, as it was.

**Tests.** Four in `crates/node/src/replay.rs` open a prepared journal and store, with no cluster and no clock.
`a_store_that_lacks_an_effect_from_before_the_checkpoint_has_lost_its_rows` fails without the fix, and `tables_that_were_given_up_are_taken_back_unless_they_lack_an_effect_from_before_the_checkpoint` fails without either half of it.
The other two demand that a node's own store counts as whole, after the checkpoint of a busy node and after that of a start.
At every start the simulator checks that a node's own store is never too old by this rule.

A test on real nodes was not kept. An early form of it timed out in 5 of about 80 runs, and **the cause is not known**, since that form was not saved.
Its last form passed all of 342 runs, with six or more at a time on four busy cores. So did all of 169 runs without the step that sets the old store's mark. No node hung in any of them.

**A second reader's attack** found no way for a node's own sound store to count as lost.

- A running node trims only after a flush that has reached the checkpoint's batch, and a flush saves the mark even if it has no rows.
- A start that goes on with an unfinished checkpoint has flushed the whole journal. Before a new checkpoint, a start or a founder writes only facts that edit nothing.
- The previous release takes its checkpoints by the same code. Three processes were killed together 12 times, under load or just after a start, and went from that release to this one three times. No store counted as lost, the audit passed, and the replicas agreed.
- Positions begin at 1, so the one before the first batch exists.
- `Fact::may_edit_the_store` names every fact whose replay edits the store. The expiry of outcomes has no fact, and no replay repeats it.

**Cost.** Such a store is filled by copies. No format has changed.
