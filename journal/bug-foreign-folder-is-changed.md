# Another node's folder was changed before it was refused

**How it showed.** A node that was started on another's folder ended with code 65, as it should. But files of the journal and the store had changed by then, against promise 44.

**Cause.** Only the journal said whose the folder was, and reading it opens the store, replays into it and prepares the journal for writing.

**Fix.** `current/USED`, which was empty, now holds the node's name and addresses with a checksum. It is written with the journal's first batch, and compared as soon as the folder is locked.
If it is empty or damaged the journal decides, as before. A node that merely finds a journal never writes its own name there, so a wrong start cannot shut the owner out.

**Test.** `another_node_s_folder_is_refused_before_any_of_its_files_is_changed` in `crates/tessera/tests/commands/folders.rs`.

**Fixes that failed.** None.

**What is left.** A node's own folder in which only the journal or the store is another's is refused after both have been opened. The store is given none of the other's rows.
`a_folder_with_another_nodes_store_is_refused_before_any_of_its_files_is_changed` in `crates/node/tests/data_folder.rs` is expected to fail. A cure must read the store's notes and the journal without opening either for writing, which was not tried.

**Cost.** One more sync, once in the life of a disk. The content of that file is new in the folder's format.
