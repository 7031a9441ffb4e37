# A stale spare outlasted a rollback

Status: fixed.

**Found by** a model-run test of the formats, with `spare-table-ends-must-outlast-a-rollback.py`. [Spare ends](a-table-whose-end-stays-bad-keeps-its-rows-lost.md) are written at every cluster version, so it goes back to release 0.8.0, compacts there, and upgrades again.

**How it showed.** Release 0.8.0 ignored the folder, and every row was right at each step. Spares without a table were deleted, and one that lay beside a damaged table gave no wrong row. But a spare whose number had passed to another table stayed for as long as that table, which so had no spare of its own. Numbers come again when a store gives up its tables.

**Cause.** A start took every file in `table-ends` for the spare of the table with its number.

**Fix.** After a start, each spare's footer is compared with its table's, and the spare is written anew if they differ. A table whose own footer is bad leaves its spare alone.

**Cost.** After each start, every table's end and spare are read once, for 256 tables at a flush. That was not measured.

**Tests.** That script, and `a_start_replaces_the_spare_of_an_earlier_table_with_the_same_number`. A small table of notes is kept whole, so its stale spare passes every checksum. `the_spare_of_another_table_of_notes_is_not_believed` shows that the rows then count as lost, as they would without a spare.
