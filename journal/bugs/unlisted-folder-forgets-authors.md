# Rows stayed lost after the folder of damaged files could not be listed

Status: fixed.

**How it showed.** By reading, and then in a test. `store/damaged` could not be listed for 32 starts. The rows of the tables that had been given up then stayed lost, although the folder could be read again. No row was wrong.

**Cause.** A start took a folder that it could not list for empty, and so added nothing to [the note of authors](long-ways-back-forget-their-authors.md).

**Fix.** A folder that cannot be listed counts as one that has tables which were given up. That only makes a start note what its journal says, and the writes to rows that are lost.

**Test.** `rows_come_back_though_the_folder_with_their_tables_was_hidden_for_many_starts` in `crates/store/tests/damage/authors.rs` fails without the fix. It was not played on real processes.

**Cost.** One more flush at such a start, if rows are lost. No format has changed.

A second reader followed both uses of that answer. Tables are taken back only from a folder that can be listed, and only after their authors are compared, so a wrong "yes" cannot bring a row back. No new case was staged.
