# Quiet adds to a new account wait for one in doubt

Status: fixed.

**Found by** an independent, model-run test on real processes.

**How it showed.** The first quiet credit to a key that did not exist was in doubt, and all further ones were refused
until the outage ended.

**Cause.** A queue was calm (Q2) only if its row existed.

**Fix.** An absent row counts as 0, unless one of the tallies could tell the difference. Two kinds can. One has a guard
on existence. The other is a bundle over several ranges: its part names the riders that each assumes, and riders passed
each other only on a row that existed. Had a passer created the row on one replica and not on another, their parts would
differ. From cluster version 9 on, riders pass each other on an absent row too.

**Cost.** Until the upgrade is finalized, nothing passes such a bundle on an absent row. No stored or sent form has
changed.

**Test.** The script of this name, and the last three tests of `schedules/tallies/passing.rs`, with the mutants
`Q2-absent-…`.
