# A few lost rows kept whole tables, and could fill the disk

Status: fixed.

**How it showed.** While a range is damaged on all its nodes, each keeps [the originals](unreadable-sector.md) of its lost rows, which link to every table that has any of those keys, and to all of level 0.
As compactions replaced those tables the disk filled, and the node's other ranges refused to grow.

**Cause.** A link keeps a whole file, though only a block or two of it may ever be read again.

**Fix.** A store that is short of room punches holes into the tables that only originals still link to (`store/src/damage/thinning.rs`). It keeps what describes a table, the blocks in which the lost keys lie, the next block,
and those in which [a tombstone above them ends](originals-lack-the-end-of-a-tombstone.md). The files keep their names, lengths and sequence numbers, so RocksDB reads the lost spans as before.
A quota and `tessera_data_bytes` no longer count the holes of a table.

**Why no row is stale or given up.**

- A hole reads as zeros, which fail the block's checksum. A read that came to one would leave its span lost.
- A file is touched only if each of its names lies in a folder of originals, and each of those folders could be opened and has said which keys it needs. So no live table, staged or kept copy, table that was given up, or backup made of links is.
- The tables of notes stay whole, and so does the damaged table itself, which the repair keeps under a name of its own.
- Only whole blocks of the file system are freed, so no needed byte is written again, and a crash leaves each hole made or not.

**Tests.** In `crates/store/tests/damage/room.rs`, `rows_that_stay_lost_leave_room_for_the_others` was expected to fail and now passes. `all_rows_come_back_from_originals_that_have_given_up_room` compares the store with a model,
and there are `rows_above_tombstones_come_back_from_originals_that_have_given_up_room` and `no_table_gets_holes_that_the_store_or_anyone_else_links_to`. None was played on real processes.

**Cost.** While a disk is short and has originals, each measure of its room lists them, and the first after a compaction reads the index of each table that was let go. The holes are made outside the disk's budget for background work.
A file system without holes gains nothing. No format has changed.

## When most rows are lost

After a bad index in level 0, say, most blocks are needed. The store then took twice its room, as compactions wrote the lost spans' other rows again.

**Fix.** A start that cannot take such spans back clears them in the live tables, if they take over half of those and linked originals vouch for them (`clear_lost_rows` in `store/src/lib.rs`). It then compacts them, if twice the other rows fit on the disk.
The first start follows the repair, when the originals still share every table, so the second copy is never made. Nothing else writes at that moment, which spares the second thread of the attempt below.

**Cost.** That start waits for a compaction of the tables that overlap the spans. If under half of the tables are lost, the store can still grow by that part.

**Tests.** `a_store_that_has_lost_most_of_its_rows_takes_little_more_room_than_before` was expected to fail and now passes. `lost_rows_that_were_cleared_come_back_with_their_later_writes` shows that no row is given up. Neither was played on real processes.

**An earlier fix that was left out.** Nothing is taken back from the live tables' rows of those spans, so a store that was short of room cleared them, if they took half of its tables and the originals and the notes had them all.
The rows still came back afterwards, through a crash too. But a clear frees no table of level 0 without a compaction, and a disk with nothing to spare begins none, so the test's store still took twice its room.
In one run it shrank to 1.2 times. By reading, that was because the clear woke a compaction which had not yet learnt that the disk was short, and which could fill the disk and stop the journal.
A large store, most of whose tables lie deeper, should gain more. That was not measured, and did not seem worth a second thread that deletes live rows.

## A second reader's attack

It found one fault. A kept folder without a list counted as originals that need no row, so tables that had been given up lost all their blocks if their list was missing for a while.
Now only a folder that is named as originals gets holes. `tables_that_were_given_up_get_no_holes_while_their_list_is_missing` in `room.rs` fails without that.

Otherwise the fix holds, by reading. RocksDB unlinks a table only once no scan or compaction can read it, a folder that is deleted meanwhile leaves a name uncounted and so the table whole, and a table whose index or tombstones cannot be read keeps more and not less.
A backup that links to a table between the count of its names and the punching gets the holes, but none in the rows that are lost at that moment. No crash was staged in the middle of the punching.

A further reader of the code found no fault in telling given-up tables by the name of their folder, and staged no new case.
