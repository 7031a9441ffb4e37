# Another node's store was served as the node's own

Status: fixed.

**How it showed.** A node was stopped, and its `current/store` was replaced by a copy of a peer's. It started without a word, said that existing accounts were absent, and
committed transactions whose guards were false. All nodes were up. `testing/reproductions/old-disks/another-nodes-store-is-served-as-the-nodes-own.py` plays it.

**Cause.** A start compared the store's mark with the numbers of the journal's batches, and every journal counts those from 1.

**Fix.** A batch has an *author*: the cluster, the member's token, and the random id and first batch of the boot that journaled it. The journal has always had all of that.
The store now keeps the authors of the batches from its mark to its reach in a note, which is written in the same atomic flush as those two. A replay compares each batch's author
with the store's before it writes the batch (`node/src/pairing.rs`), and ends with code 65 if they differ. Nothing is set aside, since the right store may still exist.

| what lies beside the journal | what happens |
|---|---|
| the store, or only `rows-v2`, of another node, another cluster, or an earlier membership of this node | refused |
| the node's store from a life that this journal never had, as when a copy of the folder ran elsewhere | refused; if it is also ahead of the journal, the journal is old, and the disk is set aside |
| its own older store, to which the journal reaches back | the replay brings it up to date |
| its own older store, to which the journal does not reach back | all its rows count as lost, and are copied from peers |
| its own newer store | the journal is old, and the disk is set aside |
| single tables or a manifest of another store | RocksDB's manifest has the unique id of each table, so this is damage, and is repaired as such |
| another store's staged copies | their names are random, so no replay asks for them |
| mended tables without their file `lost` | the tables now carry the lost spans in a note too, and a start goes by the union of the two |

The last row was a bug of its own: with that one file deleted or swapped, a mended table's holes were served.

**Tests.** `crates/node/tests/data_folder.rs` has another node's store, its rows alone, a store from another life, and the node's own older store. `crates/store/tests/damage.rs` deletes `lost`.

**What failed.** A random id in a file in each of the two folders missed a swap of `rows-v2` alone, and could not tell two lives of one node apart.

**Cost.** The store has two more notes, of a few dozen bytes. A store without the authors' note is refused, which is part of format 5 of the data folder.

**What was left.** Two histories of one boot have one author, and no page named its journal. [A running hash](parts-that-fit.md) has since taken the place of the comparison of each batch's author.

**A bug that the fix caused.** A node that had repaired its store from nothing, and was killed in the replay that followed, refused that store as another's at its next start, with exit code 65.
The harness showed it with `--faults data-flip,power-cut-all`. The replay compared the author of the batch before the journal's first, which such a store has never had. That batch is now compared only if it is the store's mark;
otherwise the store gives up all its rows anyway. The test is `a_store_that_was_killed_while_it_began_anew_is_not_asked_about_a_batch_that_it_never_had`.
