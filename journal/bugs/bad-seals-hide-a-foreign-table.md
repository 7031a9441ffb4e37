# A table of another history was taken back if both seals of its copy had been bad

Status: fixed.

**How it showed.** In a test by a second reader of [the hash that is kept with a copy](bad-seal-hides-a-foreign-copy.md). The seals were the store's own and one table was the other history's. Its row was served once a seal was right again.

**Cause.** A replay that could read neither seal did not compare the copy's tables either, and nothing did so later.

**Fix.** A taking back compares each sound table with its seal too (`tables_in`).

**Cost.** Each start that still needs a kept copy reads it once more.

**Test.** `a_table_from_another_history_is_not_taken_back_because_its_seal_was_bad_during_the_replay` finds the wrong row without the fix. It was not played on real processes.

**Another reader** found, by reading, that this comparison refuses no copy of the store's own: a table that is damaged, missing or unreadable does not count as another, and only an install that has failed keeps a copy.
