# A bad block costs only its own rows

Status: current.

**Problem.** Any corruption in RocksDB set the whole disk aside. An outside check lost one node's disk, flipped one bit
in range 1 on a second node, and range 5 never answered again: two of its three voters had forgotten their promises.
Yet the second node's journal, which holds all of those, was intact. A refill reads every block of its source, so the
moment after a lost disk is just when such a bit is found.

## The protocol: no new state

A replica that has missed a generation already votes without executing, and takes a copy that must include all that it
had applied (R11). A replica with lost rows is put in that state, and nothing else changes.

**Told at a start, and never while running.** Reporting damage as the completion of a read would have needed a failed form of
every read, and rules for the gifts, scans and loads under way. RocksDB must be reopened anyway after a compaction has met a bad
block. So the node starts again in the same process. The price is that its other ranges see it restart, and that its backlog is gone.

**The store remembers the loss, not only the journal.** The first idea was a note that is dropped once the journal has
recorded the replica as unfilled. A journal can lose its last writes (R14), and the holes would then be served. A span
now stays in the store's list until an install or a clear covers it, and is reported at every start.

## The store: getting rid of the block

A flushed table holds rows of every range, and compaction stops at its bad block for ever. Of these options
only the last was built, and none was measured.

| option | why not |
|---|---|
| cover the span with a tombstone | compaction still reads the block |
| delete the table | files in level 0 cannot be deleted by range, and every range would lose rows |
| RocksDB's own repair | it rebuilds the manifest from the tables, and the order of installed tables is only in the manifest |
| copy all readable rows to a new database | the node is down for as long as its whole store takes to rewrite, and needs the room twice |
| **replace the block by an empty one of the same size** | it needs under 200 lines that know the table format |

The index says which keys the block may have held, so the loss is as small as it can be. The format's version and checksum are
pinned, and the tests flip bits in real tables, so an upgrade that changes them fails there. RocksDB's check that a
compaction read as many rows as its tables claim had to be turned off.

**What failed.** A block of zeros is an empty block to RocksDB, and scans and compactions took it well. A point read crashed,
on a pointer that is only set for blocks with entries. A data block therefore gets one deletion, padded to size. That deletion has
the lowest sequence number, so what it hides can come back in a compaction, and an install over lost rows always lays a tombstone.

**What is not repaired.** Damage to a table's footer or properties, to the notes or to the manifest leaves no way to tell which rows are
good. The tables are then moved aside, and the journal is replayed into an empty store. If it does not reach back to the beginning,
every replica on the node takes a copy. A report of damage that the files do not bear out ends the node and gives up nothing.

**Checks.** 20,000 seeds passed, with 3,313 bad blocks among their faults. The harness flipped two bits on a node in each of eleven
rounds under load and moves. Ten rounds led to a repair, and no node lost its identity.

## One failed sync

When the manifest's sync failed during an install, RocksDB deleted its links to tables that the unsynced record named.
Its `best_efforts_recovery` would get past that, but would also go back silently past a table that is really missing. Instead the links that it
was offered stay until it has succeeded, and are put back at the next start. To look for more of this kind, a node was run through
a start, a move in, a move out and a stop, with its first, second, third and so on sync or write failing. None of 125 failed syncs and 89 failed
writes cost a row or the disk. That store was too small for a compaction.
