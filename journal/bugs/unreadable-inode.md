# A bad sector in the file system's own records ends a node at every start

Status: fixed in part.

This bug is mended for RocksDB's files and the store's lock, and open for folders and other files.

**How it showed.** If the sector with a file's inode cannot be read, opening that file fails. The node ended with code 74 at every start, and so was lost to all its ranges, as if its disk had died. It gave up no row and gave no wrong answer.

**Cause.** Only [a failed read](unreadable-sector.md) started a repair. Any other failure counted as one of the whole disk.

**Fix.** When RocksDB cannot open or look at a file for an input/output error, that starts a repair too, which judges the inode as it does a sector (`stays_unopenable` in `store/src/damage/sectors.rs`). The open must fail three more times, 7 s apart.
Before and after each, another table must answer 32 reads from the disk, most of the others must be readable, and at most 16 of them, which is one sector's worth, may fail to open. Otherwise it is an outage: nothing is given up, and the node ends with code 74.
Such a file can be neither linked nor replaced, so the repair gives up all the tables, which takes only a new name for their folder. The same start [takes the rows back](one-bad-table-keeps-all-rows-lost.md) that lie outside the bad table, and a later one takes the rest if the file returns.

**Tests.** In `crates/store/tests/damage/bad_sectors.rs`, every call that needs the inode fails. `a_table_whose_inode_is_unreadable_does_not_end_the_node` was expected to fail and now passes. There are also
`a_bad_inode_costs_only_the_rows_of_its_file_and_only_while_it_lasts` and `tables_that_cannot_be_opened_for_a_moment_or_in_an_outage_cost_no_row`.
On three processes, `rows-that-were-unreadable-for-a-while-stay-lost.sh` with `HIDES=inode` does not get past the fault without the fix, and passes with it. No real file system was damaged.

**Cost of the fix.** Such a repair keeps the node away for 21 s, and the start then writes the other rows again, which needs room for twice their size. A fault that hides only a few inodes for longer than that, and then passes,
now keeps their rows lost on that node until it gets them from its peers or is restarted, where it used to end the node. No format has changed.

**A second reading** of the code looked for an outage that costs a row for good, and found none. In a store of at most 17 tables, an outage that spares one table for the whole repair passes for a bad inode. The tables are then kept, and a later start takes their rows back.

## The store's other files

A later test made each inode of a small store unreadable in turn. Four files and every folder ended the node.

- The store now locks its folder, and has no file `lock`.
- RocksDB's `LOCK` and `CURRENT` start the same repair as a table does. With `LOCK` the same start takes all rows back. With `CURRENT`, as with `IDENTITY` and the manifest, they come from the peers, or when the file returns.

`another_file_whose_inode_is_unreadable_does_not_end_the_node` was expected to fail, and now passes for all of these.

## What is left

The same sector may hold the inodes of folders and of other files, such as the journal's or the store's `lost`, and a file system that meets it commonly stops taking writes, without which no repair can work. The node then still ends at every start.
So it does if the inode can be read and fails the file system's own checksum, which gives another error. Such a name can be neither deleted nor replaced, so the only way round it is a new name for the folder above, which here holds the whole store or journal.
That is the same as an empty disk, and would have a node give up its votes by itself on a file system that is known to be damaged. It was not built. Once the file system is repaired, the file is either back or missing, and the node deals with both.

**Cost of the bug.** Each of the node's ranges has one replica less until the file system is repaired or the disk replaced. A range stops only if it lacks another replica too. No row is given up, and no answer is wrong.

`a_folder_whose_inode_is_unreadable_does_not_end_the_node` is expected to fail.
