# The note of a deleted disk passed to the next one of its number

Status: fixed.

**How it showed.** In a reading of the wait for room. An operator deletes `set-aside/1` beside a running node, as one would on a full disk, and the node
later sets another disk aside, which gets the same number. A damaged disk was then offered under the label of the deleted one. And once the
deleted one's note was spent, the node removed the note of the new one, which could not be taken back after a restart.

**Cause.** The node remembers its notes by the path of their disks, and did not forget one whose path was used again.

**The fix.** Setting a disk aside forgets any earlier note for its path. It costs nothing.

**Test.** `the_note_of_a_deleted_disk_does_not_pass_to_the_next_one_of_that_number` in `crates/node/src/folder.rs`.
