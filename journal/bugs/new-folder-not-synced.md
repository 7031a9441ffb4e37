# A new data folder's own name could stay unsynced

Status: fixed.

**How it showed.** With a sync that found no room at the end of a claim, the node went on and never synced the parent of its data folder.
On a file system that does not order such changes, a power cut could then have taken the whole folder. A kill at that point did the same.

**Cause.** The parent was synced after `FORMAT` had its name, and a folder that has `FORMAT` is not claimed again.

**The fix.** The parent is synced before that rename. If the node may not read the parent, it syncs all file systems instead.

**Cost.** That one sync, at the first start only. Before, such a start failed, and the second went on without any sync.

**Test.** `the_name_of_a_new_folder_is_synced_although_the_first_try_finds_no_room` in `crates/tessera/tests/commands/full_disks.rs`.
