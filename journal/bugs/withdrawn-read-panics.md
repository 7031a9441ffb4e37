# A read that was withdrawn elsewhere ended a node

Status: fixed.

It was found by reading, and played in the simulator. No release had it.

**How it shows.** A read takes a balance and a large row. One replica gives its part, and lets go of the rows until the ruling comes. The others withdraw the read, and an add passes it.
The first replays that add, evaluates the read again, and panics.

**Cause.** It asserted that the part of a ready attempt never changes. A part counts the bytes that were read, and the balance had gained or lost a digit.

**Fix.** The assertion exempts read-only attempts. An add can have passed one only after a quorum has fenced it, so [it is never confirmed](only-coordinators-withdraw.md), and it writes nothing.

**Test.** `a_holder_outlives_a_large_read_that_was_withdrawn_elsewhere`, with the mutant `Q6-same-part`.
