# Like openings at many nodes waited for each other

Status: fixed.

**Found by** an independent, model-run test of [the fix for snapshots that stayed](bug-closed-snapshots-stay.md), which had caused it. No release has it.

**How it showed.** Seven workers of one caller opened a snapshot each at seven idle nodes, as they would behind a balancer. The last was
answered after 1.06 s, where the manual says half a second. With lifetimes that differed by a millisecond it took 0.34 s.

**Cause.** Openers with like pins answer 120 ms apart, so that a client of 0.10.0 can give up its other sendings. That also applied to
openings with an `opening_id`, which need no such help.

**Fix.** Only an opening without one waits. Callers of 0.10.0 and of the bare contract that name none still pay for it.

**Test.** `named_openings_that_are_alike_do_not_wait_for_each_other`, with the mutant `V6-named-openings-wait`.
