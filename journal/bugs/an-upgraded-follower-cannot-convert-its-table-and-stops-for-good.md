# An upgraded follower could not convert its table, and stopped for good

Status: fixed.

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** On a table of 0.8.0, the new follower ended at each start if it was not the table's owner, or if a foreign key or a publication's list of columns depended on the primary key.

**Cause.** To hold long keys, every follower dropped the primary key as it started.

**Fix.** A follower writes to either kind of table, and converts one only when a key is too long for it, which stopped 0.8.0 too. If the conversion fails, or would break a publication, it is undone, and the follower says what to do.

**Test.** `test_neither_a_follower_nor_a_second_load_alters_a_table_that_is_in_use` in `test_mirror.py`, and the script of this name in `testing/reproductions/clients`.
