# Two of five replicas that have taken copies never become ready

Status: fixed.

**Found by** an independent, model-run test of the cure for [checks that were green too early](bug-every-check-is-green-beside-an-unverified-copy.md).

**How it showed.** Two of five replicas took copies under load, and two others died. The copies ended and the range served, but `/readyz` of both
copiers failed until the dead nodes returned. A balancer would have been left with one node of the three that served.

**Cause.** A node was not ready while it had a mark and two other voters were up. A mark ends only against two *witnesses*, or every voter, and one
of those two was the other copier.

**Fix.** A mark keeps a node from being ready only while no replica of that range is down, as it already did with three replicas.

**Cost.** With one of five down, a copier is ready before its rows are verified. `tessera status` still calls it `behind`, and `--if-lost` does not count it.

**Test.** `nor_is_one_while_the_other_witnesses_of_five_are_down`, with the mutant `W7-unready-for-good`.
