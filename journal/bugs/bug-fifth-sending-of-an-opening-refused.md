# An opening could never succeed once four of its answers were lost

Status: fixed.

**Found by** an independent, model-run test of [the fix for snapshots that stayed](bug-closed-snapshots-stay.md), which had caused it. No release has it.

**How it showed.** After four sendings with one `opening_id` whose answers went unused, every node refused every further one. It said that
the caller had its share of snapshots open, although 63 of its 64 places were free.

**Cause.** A family took one place and could have four pins, and the pins of lost answers stay until the closing.

**Fix.** Each four pins of a family take a place. A node still has at most 512 pins, and a caller at most its share.

**What lost.** Dropping the oldest twin for the newest needs no place, but the oldest may be the one that the caller is reading.

**Tests.** `a_fifth_sending_of_an_opening_takes_a_second_place`, with the mutant `V5-twins-refuse-a-fifth`.
`the_sendings_of_one_opening_take_one_place` expected the refusal while places were free, and now expects it once none is.
