# The mirror converted tables that needed no conversion

**Found by** an independent, model-run test of the clients and connectors, before the conversion was released.

**How it showed.** An upgraded follower ended at every start if it did not own the table, if a foreign key referred to the table, or if a publication listed its columns. A second `load` deadlocked with readers in four runs of four.

**Cause.** The fix for [long keys](bug-a-key-within-the-mirrors-limit-stops-it-for-good.md) took the primary key from every table, at each load and at the first start of a follower. That needs the owner, and locks the table and then the view, while readers lock them in the other order.

**Fix.** Tables have their primary key again. The conversion waits for a key that does not fit, when the mirror could not go on anyway. A load no longer replaces the view.

**Cost.** Each batch looks up which index the table has. Whoever does have such keys still meets the three obstacles, at the first of those keys.

**Test.** `test_neither_a_follower_nor_a_second_load_changes_the_schema`, and the scripts `an-upgraded-follower-cannot-convert-its-table-and-stops-for-good.py` and `loading-the-mirror-again-deadlocks-with-its-readers.py`.
