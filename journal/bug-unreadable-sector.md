# One unreadable sector ended a node at every start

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

**What is left.** A bad sector in the folder's `FORMAT` file, or in the file system's own records, still ends the node. `FORMAT` can be copied from any other node.
