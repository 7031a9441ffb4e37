# `prune` failed on a file server's snapshots

Status: fixed.

An independent, model-run test found it. A file server shows a read-only `.snapshot` in each folder, and `prune` tried to remove it.

**Cause.** The sweep entered and removed every subfolder, and deleted any old file with a `#` in its name. Two more of that kind turned up. A folder's listing failed at a foreign entry that could not be looked at. A bucket's listing is recursive, so it took the objects in a foreign subfolder for misplaced ones.

**Fix.** Every listing and the sweep take only names that begin with the archive's twenty digits, directly within their folder.

**Not taken.** Skipping names with a leading dot would miss `~snapshot`, `#recycle` and `lost+found`. Ignoring the sweep's errors would hide a mount that has become read-only.

**Test.** `what_others_keep_in_the_archives_folders_is_neither_read_nor_deleted`, on a folder and a bucket.
