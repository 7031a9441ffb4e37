# Another node's folder was changed before it was refused

Status: fixed.

**How it showed.** A node that was started on another's folder ended with code 65, as it should. But files of the journal and the store had changed by then, against promise 44.

**Cause.** Only the journal said whose the folder was, and reading it opens the store, replays into it and prepares the journal for writing.

**Fix.** `current/USED`, which was empty, now holds the node's name and addresses with a checksum. It is written with the journal's first batch, and compared as soon as the folder is locked.
If it is empty or damaged the journal decides, as before. A node that merely finds a journal never writes its own name there, so a wrong start cannot shut the owner out.

**Test.** `another_node_s_folder_is_refused_before_any_of_its_files_is_changed` in `crates/tessera/tests/commands/folders.rs`.

**Fixes that failed.** None.

**Cost.** One more sync, once in the life of a disk. The content of that file is new in the folder's format.

## Only the store or the journal is another's

**How it showed.** Such a folder was refused too, but only after both halves had been opened, which changed their files. Another node's journal was even replayed into an empty store.

**Fix.** A start now only reads until it has judged the folder. It reads the journal through for its [hashes](parts-that-fit.md), learns from the first batch whose it is, and reads the store's notes with RocksDB opened read-only.
Only then is the store opened, and judged once more, since some notes can be read only after that.

**Tests.** `a_folder_with_another_nodes_store_is_refused_before_any_of_its_files_is_changed` and `a_folder_with_another_nodes_journal_is_left_as_it_is_whichever_store_it_has` in `crates/node/tests/data_folder/foreign_parts.rs`.

**Limit.** A folder that is also damaged may be repaired first, since it cannot be judged while its journal has a bad sector or its store's notes cannot be read.

**Cost.** A start opens the store's notes twice.

[An attack](parts-that-fit.md#an-attack-on-the-fix) found no sound folder that the new order refuses. The owner is judged by the first batch alone, which is right since a member's name, addresses and token never change.
Where `rows-v2` is missing, the look at the notes leaves an empty folder of that name.
