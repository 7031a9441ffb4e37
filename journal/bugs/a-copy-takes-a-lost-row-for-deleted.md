# A copy took a row that its source had lost for deleted

Status: fixed.

**Found by** the design of the witnesses, which left it open, and then by harsh seeds.

**How it showed.** One replica had lost a balance without a trace. Both others copied it, the row was gone everywhere, and a later credit began at zero. A wrong or lost outcome could spread in the same way.

**Cause.** Nothing recorded a deletion, so the receiver could not tell one from a loss. Outcomes have no versions, and were never spared.

**Fix.** Each replica notes the latest deletion in each of at most 128 stretches of keys, and a copy brings that note. The receiver keeps a row that the source lacks unless the note has a deletion there which the receiver had not resolved. It keeps all its outcomes, since none ever changes.

The note is coarse, so a lost row among keys that were deleted during the absence is still taken for deleted. An exact note would grow without bound.

**Cost.** A straggler that takes a copy reads its old rows once. A range with deletions adds up to 18 kB to each checkpoint.

**Test.** `a_copy_leaves_an_old_row_that_its_source_has_lost_but_none_that_it_has_deleted`, `a_copy_leaves_an_outcome_as_it_is`, and `a_copy_leaves_the_values_that_it_is_told_to_spare` for the store.
