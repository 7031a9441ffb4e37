# Tables that ended one batch before the journal could keep a stale row

**How it showed.** By reading, in an attack on [the taking back of tables that were given up](bug-unreadable-sector.md). No run of a cluster has shown it.

**Cause.** A replay begins at the checkpoint in the journal's first batch, and skips what comes before it there. A busy node writes its checkpoint at the end of a turn, after that turn's effects.
Its own store has those, since it is flushed past that batch before the trim. But a start took any store for whole whose mark lay just before the journal's first batch.
An older copy of the store with that very mark thus lacked the skipped writes, and nothing said so. The same went for tables that were given up with that mark, and taken back after a later trim.

**Fix.** The replay says which mark is the oldest that it can bring up to date (`Replay::oldest_mark`). That is the first batch itself, if anything before its checkpoint may edit the store.
An older store counts as lost, and older tables are not taken back. A checkpoint that a start writes has no effect before it, so a store that ends just before that one is whole, as it was.

**Tests.** No test in the repository fails without the fix. One on real nodes, with an effect put before the checkpoint, failed without either half of the fix and passed with it.
It was not kept, because about one run in twenty timed out with the fix too, for a cause that was not found.
At every start the simulator checks that a node's own store is never too old by this rule.

**Cost.** Such a store is filled by copies. No format has changed.
