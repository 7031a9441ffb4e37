# A bad sector in the file system's own records ends a node at every start

This bug is open.

**How it shows.** If the sector with a file's inode cannot be read, opening that file fails. The node ends with code 74 at every start, and so is lost to all its ranges, as if its disk had died. It gives up no row and gives no wrong answer.

**Cause.** Only [a failed read](bug-unreadable-sector.md) starts a repair. Any other failure counts as one of the whole disk.

**Why it is left.** No fix was tried. For a table, the node could try the open again as it does a read, and then give up all its tables, as it does when one is missing. But the same sector holds the inodes of other files and folders,
the journal's among them, and a file system that meets such a sector commonly stops taking writes, without which no repair can work. Once the file system is repaired, the file is either back or missing, and the node deals with both.

**Test.** `a_table_whose_inode_is_unreadable_does_not_end_the_node` in `crates/store/tests/damage/bad_sectors.rs` is expected to fail.
