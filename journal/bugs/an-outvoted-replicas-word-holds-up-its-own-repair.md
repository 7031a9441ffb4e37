# An outvoted replica's word held up its own repair

Status: fixed.

**Found by** harsh seed 253.

**How it showed.** The wrong replica was outvoted, but never got a copy, and the payee's range never applied the payment.

**Cause.** The payee's range had one ruling from a witness and another from the wrong replica, and the third had only a copy. So it waited. A source must have applied all that its receiver has, and could not, since later attempts waited for the payee's range.

**Fix.** An outvoted replica that is asked about an attempt takes back what it has said, and abstains.

**Cost.** None in a sound range.

**Test.** `the_word_of_a_replica_that_is_outvoted_holds_up_no_other_range`.
