# Tables that were given up were refused once the journal had forgotten their author

Status: fixed.

**How it showed.** A node gave up all its tables, started 32 times without storing a batch, and gave up its tables again. When both folders could be read, the rows stayed lost. One of 140 stories of the model in `given_up.rs` ended so.

**Cause.** Tables that were given up count only if the journal names the boot that wrote their last batch. It names just its last 32 boots, so each start adds those to a note in the live tables.
When that note was given up in turn, it counted only if the journal vouched for the last batch of its own tables, and these had none.
The folders' notes were also joined in the order of their names, in which the tenth comes before the second.

**Fix.** A boot is drawn at random and has only one past. So a note of authors counts, wherever it lies, if it names the oldest boot that is known to be the journal's. It then adds the boots before that one.
This is repeated until no note adds any, and the result becomes the live note. The live note is held to the same rule, so it can no longer have a gap in which a batch would be put down to the wrong boot.

**Tests.** `rows_come_back_after_many_starts_though_their_empty_successors_were_given_up_too` was expected to fail and now passes. `rows_come_back_through_a_dozen_folders_and_more_boots_than_any_of_them_saw` has the tenth folder.
`a_note_of_authors_from_a_history_that_the_journal_has_lost_vouches_for_nothing` finds a wrong row if a note is believed without a boot in common. None was played on real processes.

**Cost.** None. No format has changed.

**A second reader's attack** found no way to make a note vouch for a batch of a history that the journal has lost: the boot that follows a setback begins at or before that batch, and so is named in place of its author.
It found one fault. A start added to the note only if it could read the list of the tables that were given up. After 32 starts that could not, the note had no boot in common with the journal, and the rows stayed lost.
Now the folder's name is enough. `rows_come_back_though_the_list_of_their_tables_was_hidden_for_many_starts` fails without that.

A further reader of the code found no fault in telling given-up tables by the name of their folder, and staged no new case.

## Failed flushes

A model had [forgotten an author after many failed flushes](long-ways-back.md). A node cannot, by reading `node/src/replay.rs`. It flushes the store, and the note of authors, before it adds a boot, and a start at which either fails
ends without one. `the_journal_never_forgets_who_wrote_the_tables_though_no_life_flushes_them` plays a hundred lives that never flush, through a node's own start, and the rows then come back. It makes no flush fail.

That reading found [another way to forget one](unlisted-folder-forgets-authors.md).
