# A paused follower and its replacement stopped all parts of the mirror

Status: fixed.

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** One part's follower froze within a batch. Starting its replacement stopped every other part too.

**Cause.** Each follower locked the whole table of cursors as it started, in case it had to convert the rows' table. That lock waited for the frozen one, and all others waited behind it.

**Fix.** The lock is taken only [for a conversion that is needed](an-upgraded-follower-cannot-convert-its-table-and-stops-for-good.md). That costs nothing.

**Test.** `test_neither_a_follower_nor_a_second_load_alters_a_table_that_is_in_use` in `test_mirror.py`, and the script of this name in `testing/reproductions/clients`.
