# A changed outcome in an export let a paid id run again

Status: fixed.

**Found** by exporting a cluster in which four ids from fast clocks were paid, and putting a second copy of one outcome's line
in place of another. `import` took the file, and after the restore a resend of that id paid again. One wrong digit in an
id does the same.

**Cause.** The trailer hashed the rows, but only counted the outcomes.

**Fix.** It now has `outcomes_hash`, summed as the rows' hash is. Adding the outcomes to `hash` would have needed no field,
but every user's loader would then have to decode lines that it otherwise skips. The field is left out when there are no
outcomes, as in most exports.

**Limit.** The times in the header and the trailer are in no hash.

**Test.** `an_export_carries_the_outcomes_of_ids_that_are_ahead`.
