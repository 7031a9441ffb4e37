# One unreadable sector ended a node at every start

Status: fixed.

**How it showed.** A disk reports a bad block as a failed read. The node ended with code 74 whenever it read that sector, and so was lost to all its ranges.
`testing/reproductions/lost-rows/an-unreadable-sector-ends-sound-ranges.sh` plays it.

**Cause.** Every failed read counted as a failure of the disk, and the repair read a table in one piece.

**Fix.** A failed read of a table starts a repair, which reads the table sector by sector (`store/src/damage/sectors.rs`). An outage of the disk or its path looks the same, passes, and may strike all replicas at once, so it must cost no row.
A sector is therefore given up only if it fails three more times, each between two runs of 32 reads that the disk all answers. Those go to a sound sector of the table, or else to another table, after the file was dropped from the page cache.

**A report that no file bears out** used to end the node too. That happens when a read has failed only once, or when the bad table was dropped before the repair looked. The node now goes on with all its rows, and ends
only at the fourth such report in a minute.

**Tests.** `sectors.rs` tries every beginning and end of an outage, with and without cached sectors. `crates/node/tests/data_folder.rs` makes RocksDB's reads fail, which also pins the words by which that is recognised.
`a-moment-of-failed-reads-must-cost-no-rows.sh` guards against the first failure below.

**What failed.** The first fix took any number of sectors for bad, and five seconds of failed reads cost three nodes all their tables. The second asked for one good read after the second failure. The page cache could answer that
during an outage, or the outage could end just before it. It also could not give up the only sector of a small table.
The third retried once, between two good reads. Over a path that fails one read in twenty by chance, sound sectors passed for bad. Worse, a read that failed while the repair opened the store
counted as damage beyond repair, and all the node's tables were given up. Such a read now ends the node with code 74, and costs nothing. The script's `ONE_IN=20` and `reads_that_fail_by_chance_cost_no_sector` guard these.

**Cost.** A node restarts in its process for a failed read, where it used to exit. A repair reads each bad sector four times, and a disk may take seconds for each.

## Many sectors, and files that are no tables

**How it showed.** More than 16 bad sectors in one table, or one in any other file, still ended the node at every start. The script's `SECTORS=17`, `WHERE=manifest` and `WHERE=journal` play it.

**Fix.** Any sector that stays unreadable is now damage, as a flipped bit there would be. What would cost much is tried three times, 7 s apart, since an outage may hide just a part of a disk. That holds for more than 16 sectors, and for any file that is no table.

- A bad manifest costs all the node's tables. It is not filled with zeros, which RocksDB would take for padding.
- A segment of the journal is replaced by a copy with zeros in those pages. That costs nothing if they were not in use, and otherwise what any damaged page does. The original is kept in `store/damaged/`.
- A bad list of losses counts as listing everything, and a bad file of a staged copy costs that copy.

**One more bug** turned up in reading the code. A read that failed for a moment while a copy was being installed counted as a damaged copy, and its span was recorded as lost. It is now left to the repair.

**Tests.** The three stories, and `a_part_of_a_disk_that_returns_during_any_pause_costs_nothing` and `a_read_that_fails_for_a_moment_during_an_install_costs_nothing`. The harness has the fault `failing-reads`, after which no store may have been repaired.

**Cost.** Such a repair keeps the node away for 21 s more. An outage that hides only a part of a disk for longer than that now costs that node the rows, where it used to end the node. Its files are kept.

## An outage that spares a few sectors

**How it showed.** Someone who did not write the fixes above tried outages of 40 s on all three nodes at once. One that failed every read of a table cost nothing. But when the first sector of each table
could still be read, as from a cache in the disk's controller, all three nodes gave up all their tables, and the cluster never answered again. When the journal alone was hidden, each node replaced a whole segment by zeros,
and would have gone on to the next. The script `a-moment-of-failed-reads-must-cost-no-rows.sh` plays these with `HIDES=tables`, `HIDES=uncached` and `HIDES=journal`.

**Cause.** The reads that were to show that the disk answers all went to one sector, and for the journal that could be a table's.

**Fix.** Before each retry the repair also reads up to 64 sectors that are spread over the other tables, and as many over the files of the bad one's own kind, such as the journal's segments. If more than 16 of either fail,
it is an outage: nothing is given up, and the node ends with code 74.

**Tests.** `crates/store/tests/damage/bad_sectors.rs` makes reads of chosen sectors fail. `a_long_outage_that_spares_some_sectors_costs_no_row` and `a_journal_loses_a_bad_sector_but_nothing_to_an_outage_of_its_own_volume` fail without the fix.
It also has the first tests of an unreadable list of losses and of an unreadable staged copy, both of which were right.

**Cost.** A node of which a quarter of the tables or of the journal is truly unreadable ends at every start, and its disk must be replaced. A repair makes up to 384 more reads for each file with bad sectors.

**Zeros in the journal lose no promise unnoticed.** This is from reading. A zeroed page before the last group makes the journal corrupt, and the node joins as a new member. One in the last group is
[a damaged end](damaged-end-of-the-journal.md), which the anchor shows.

## A bad sector in `FORMAT`

That file was read at every start, so a bad sector in it ended the node for good. Each disk now has a copy, `current/FORMAT`. If the first cannot be read, the node goes by the copy, and writes the first again once it has found that the folder is its own.
The tests are `a_bad_sector_in_the_format_costs_nothing_and_hides_no_other_format` and the script's `WHERE=format`. The cost is one more small file, which a version that converts a folder must also change.

## Sectors that come back

**How it showed.** An outage that hides only a few sectors cannot be told from bad ones. When it hid the same rows on every replica, their range stayed down for good, although the kept files had the rows.
`testing/reproductions/lost-rows/rows-that-were-unreadable-for-a-while-stay-lost.sh` plays it.

**Cause.** Nothing read the kept table, and by itself it could not have said what the rows are. Other tables hold newer and older versions, and a hole goes on being written, by the replay and from peers' backlogs.

**Fix.** Before a repair changes a table, it links all tables and the manifest into `damaged/N-originals/`. From the next start on, the last write to each cell of a lost span is also kept as a note.
At the end of every replay, the store tries to rebuild each lost span from these two (`originals.rs` and `later_writes.rs` in `store/src/damage`). The protocol is unchanged: it is just not told of that hole any more.

**Why no row is stale.**

- The originals are the store as a crash would have left it, so they and the batches after their mark give the right rows. They are used only for keys that were not lost when the links were made.
- Each span's notes name the mark at which they began, and that must be the originals' mark. So the originals of an earlier loss never stand in for a later one.
- A clear, a copy, even one that fails, and a gap in the journal end the notes of their span, which is then never taken back. A move comes to the store as a clear or a copy, and a split or a merge changes no row.
- The notes become durable in order with the mark, so the replay brings whatever a crash took of them. They raise the reach, so a journal that has lost one of their writes is found out.
- The live tables are not read, so neither a compaction nor a second bad block there matters. Whatever is read passes its checksum.
- A span stays lost until its rebuilt rows are flushed, and its notes and originals go only after that. A start that is cut short leaves the work to the next.
- The protocol gives a hole every write that it gives the other rows, so the rebuilt rows are what the replica's floors and effects say. One that has missed a generation meanwhile stays unfilled.

**What failed.** At first a bad block among the noted writes cost all the tables, as one among any other notes does. The model test found that. It now costs only those writes, all of which the next start forgets.

**What was rejected.** Putting the kept table back in its place is less code. But a busy node soon compacts the mended one away, and RocksDB may have put a newer table beneath its emptied blocks, whose rows the old ones would then hide.
Comparing the versions of the kept and the live rows fails on deletions, which leave no version, and on outcomes, which have none.

**Tests.** The script fails without the fix, as does `a_table_that_was_hidden_alone_gives_its_rows_back`. The script's `KILL=1` also kills the node during many starts. `crates/store/tests/damage/taking_back.rs` has a test for most points above,
and one that compares the store with a model under random faults. In the simulator, `no_answer_is_wrong_when_lost_rows_come_back_at_a_start` lets holes vanish in the midst of storms.

**Cost.** The rows come back only at a start. The originals keep compacted tables alive, at most as many bytes as the store had. The node deletes them once none of their spans is lost, which is usually within seconds.
They stay if a range stays damaged, or if a span has keys that the node does not hold. Then an operator may delete them, and a node that is short of room does once others hold its ranges.
A start with lost rows reads the bad sectors once more. The store has two more kinds of note, and while any span is lost each write costs one more lookup.

**A second reader's attack** found no wrong row. It damaged, cut and deleted each file of the originals (`originals_that_are_themselves_damaged_give_no_wrong_row`), and went through crashes at each step, copies, clears, second repairs and old folders by reading.
It found three faults, each now mended, with a test in `taking_back.rs` or `room.rs` that fails without the mend.

- The rebuild ignored the reserve and the quota. A bad index in level 0 loses nearly every key, so a start could copy the whole store into the last of the disk, and leave no room for the compaction that frees the old rows.
  It now takes at most half of what is spare beyond the reserve, or a quarter of all that is spare if that is more. Otherwise the rows stay lost until a start with more room (`rows_are_not_taken_back_into_the_last_of_the_room`).
- It wrote each family into one table, however large. That table's filter is built in memory, and a later repair reads it whole. A table now ends at 256 MiB (`a_wide_span_is_rebuilt_in_tables_of_bounded_size`).
- Originals that a crash left without their list of spans were not deleted, and held on to every table (`originals_that_a_crash_left_without_their_list_are_deleted`).

A start that lacked the room to take rows back logged only that they were lost. It now logs what stopped each span (`a_start_that_lacks_the_room_for_lost_rows_says_so`).

## Tables that were all given up

**How it showed.** Damage to the end of a table, to the notes or to the manifest costs all the tables. When such a fault struck every replica and then passed, all ranges stayed down, although each node had kept its files.
The script `rows-that-were-unreadable-for-a-while-stay-lost.sh` plays it with `HIDES=end` and `HIDES=manifest`.

**Cause.** The mark, the reach and the authors are given up with the tables, so nothing checked the old tables against the journal, and nothing noted the replay, which is soon trimmed.

**Fix.** The repair leaves a list of what was not yet lost in the tables that it gives up (`damage/kept.rs`). When the replay then finds that the journal begins beyond the fresh tables' mark, every write from the journal's first batch on is
noted with its position. At the end of each later replay the old tables are tried, as originals are.

**Why no row is stale.**

- The notes must begin no later than the old tables' mark. Only the writes after that mark are laid over them, so the result is what a replay onto those tables would have given.
- Their reach must lie within the journal, and must have the author that the journal names for that batch. So they are no other node's, and hold no batch that the journal has lost.
  A journal names only its last 32 boots, so each start adds those to a note. At first that note was lost if the tables were given up a second time, which the model found. Now the second folder's note [vouches for the first](long-ways-back-forget-their-authors.md).
- Keys that were lost in them, by their own note or by the list of losses, are not taken from them.
- The list is durable before the tables are moved, and the notes become durable in order with the mark. A crash before the first mark repeats the whole replay. The rest is as above.

**Tests.** `crates/store/tests/damage/given_up.rs` has one for each of the first three points, and compares the store with a model while any of its files are hidden. Both stories of the script also pass with `KILL=1`.

**Cost.** After tables were given up, the replay writes every row twice. If they can be read at once, as when only an old note was damaged, the start writes all their rows again, where it used to leave them to copies from peers.
Like any rows that are taken back, these need room for twice their size, beside the old tables. A noted write is a few bytes longer. The notes and the lists only have more fields at their ends, so the folder's format is unchanged.
Tables that an earlier version gave up have no list, and are not taken back.

## A way back that was damaged too

**How it showed.** Rows stayed lost if their table came with a copy that the replay installs again, or if the notes of their later writes were hidden as well.

**Cause.** The repair took the table out of the copy, so the install failed and the rest of the copy was dropped. And the next start forgot notes that a repair had touched, although the kept file had them.

**Fix.** A repair now only renames a damaged file of a copy. When the replay fails to install that copy, it keeps links to all its files, and notes the writes from that very edit on. The copy then serves as the originals of its span.
A repair that is about to empty a block of noted writes first links the tables as they are. Rows are then rebuilt from a chain: the first originals, the notes in each later folder, and the live notes. Each link must begin where the one
before it ends. The chain also leads through tables that were given up while some of their rows were lost. At first it could have [only four folders](long-ways-back.md).

**Tests.** `a_table_of_a_copy_that_is_installed_again_gives_its_rows_back` and `rows_whose_later_writes_were_hidden_too_come_back` were expected to fail, and now pass. There are also `later_writes_lie_above_a_copy_that_is_taken_back` and
`rows_come_back_through_the_notes_of_tables_that_were_given_up_in_turn`. These cases were not played on real processes.

**Cost.** The damaged copy takes its room until its span is replaced.

**A second reader's attack** on this section and the one before it found one way to a stale row, by reading: [the journal's first batch is not replayed whole](effects-before-the-first-checkpoint.md).
A model of its own, which was not kept, found no wrong row and no start that failed for good in 200 stories. Those had copies and clears among the writes of a batch, hidden sectors and flipped bits in live, staged and kept files,
starts and repairs that were cut short at a random call, kept folders that were deleted, and journals that were trimmed or set back.
That the previous release and this one can read each other's lists and notes, and so that the folder's format need not be raised, was checked only by reading.

## Originals that fill a disk

**How it showed.** While a range is damaged on all its nodes, none deletes its originals, since they may be the only way back. They linked to every table, so on a disk that was over half full, compactions used up the room.

**What was done.** They now link only to what a read of the lost spans opens: the notes, level 0, and in each other level the tables in which the spans lie, and the next. That needs no manifest of its own, since RocksDB can be told
to open without the others. A read that needed one of them would fail, and give no wrong row. `the_originals_of_a_large_store_hold_on_to_few_of_its_tables` shows the gain. So a bad block holds on to a few tables, however large the store is.

**Where that fails.** It gains nothing if every table has some of the lost keys, as in a small store, or when a bad index in level 0 loses nearly all keys. `rows_that_stay_lost_leave_room_for_the_others` is such a case, which [holes in those tables](originals-keep-whole-tables.md) have since mended.
Copying just the lost spans out of those tables was rejected. Which of two tables has the newer version of a row shows only in RocksDB's sequence numbers, which a copy does not keep, and the hidden block cannot be read to decide it now.
And if nearly all keys are lost, nearly all the bytes are needed in any form. Deleting them would give up confirmed rows for the sake of room.

## What is left

- A table whose end stays bad [keeps all the keys that it spans lost](one-bad-table-keeps-all-rows-lost.md).
- A bad sector in the file system's own records [still ends the node](unreadable-inode.md), unless it strikes only RocksDB's files.
