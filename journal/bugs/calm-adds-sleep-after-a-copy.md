# Adds that were calm before a copy were not woken after it

Status: fixed.

It was found by reading, and played in the simulator. No release had it, and no answer was wrong.

**How it shows.** A replica takes a copy while an add is in doubt, and further adds line up behind that. After the copy it applies none of them, although they could pass.

**Cause.** A copy voids the loaded rows, so the adds waited for theirs. When it came, the replica woke the first of the queue and those that had newly become calm. These had been calm all along.

**Fix.** A load wakes all that are calm.

**Test.** `an_add_that_was_calm_before_a_copy_passes_once_its_row_is_loaded_again`, with the mutant `Q2-load-wakes-first`.
