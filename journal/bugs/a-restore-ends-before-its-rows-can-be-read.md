# A restore ended before its rows could be read

Status: fixed.

`a_damaged_part_is_named_and_only_what_is_missing_or_unsound_is_loaded_after_a_restart` failed once on a loaded machine. `init --restore` had succeeded,
and the first scan timed out. Crowded cores did not bring that back in 18 runs. A disk whose syncs take 300 ms did at the first try.

**Cause.** A founder said that it served as soon as its journal had the first batch. Its store had yet to take in the loaded ranges, with several syncs for each, and reads wait for that.

**Fix.** A founder serves only once its store has that batch.

**Cost.** `init --restore` returns later, and allows a second for each range of a founder beside its `--timeout`.

**Test.** `a_founder_does_not_serve_until_its_store_has_the_rows` in the simulator's scripts, with the mutant `C7-serves-unstored`.
