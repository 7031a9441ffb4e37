# One unreadable sector ended a node at every start

**How it showed.** A disk reports a bad block as a failed read. The node ended with code 74 whenever it read that sector, and so was lost to all its ranges.
`testing/reproductions/lost-rows/an-unreadable-sector-ends-sound-ranges.sh` plays it.

**Cause.** Every failed read counted as a failure of the disk, and the repair read a table in one piece.

**Fix.** A failed read of a table starts a repair, which reads the table sector by sector (`store/src/damage/sectors.rs`). An outage of the disk or its path looks the same, passes, and may strike all replicas at once, so it must cost no row.
A sector is therefore given up only if at most 16 fail, and if it fails three more times, each between two runs of 32 reads that the disk all answers. Those go to a sound sector of the table, or else to another table, after the file was dropped from the page cache.

**A report that no file bears out** used to end the node too. That happens when a read has failed only once, or when the bad table was dropped before the repair looked. The node now goes on with all its rows, and ends
only at the fourth such report in a minute.

**Tests.** `sectors.rs` tries every beginning and end of an outage, with and without cached sectors. `crates/node/tests/data_folder.rs` makes RocksDB's reads fail, which also pins the words by which that is recognised.
`a-moment-of-failed-reads-must-cost-no-rows.sh` guards against the first failure below.

**What failed.** The first fix took any number of sectors for bad, and five seconds of failed reads cost three nodes all their tables. The second asked for one good read after the second failure. The page cache could answer that
during an outage, or the outage could end just before it. It also could not give up the only sector of a small table.
The third retried once, between two good reads. Over a path that fails one read in twenty by chance, sound sectors passed for bad. Worse, a read that failed while the repair opened the store
counted as damage beyond repair, and all the node's tables were given up. Such a read now ends the node with code 74, and costs nothing. The script's `ONE_IN=20` and `reads_that_fail_by_chance_cost_no_sector` guard these.

**Cost.** A node restarts in its process for a failed read, where it used to exit. A repair reads each bad sector four times, and a disk may take seconds for each.

**What is left.** More than 16 bad sectors in one table, or one in a file that is no table, still end the node at every start. For a table, the message says to move the file away, which costs the node's rows but not its promises.
The script's `SECTORS=17` and `WHERE=manifest` show the two, and are expected to fail.
