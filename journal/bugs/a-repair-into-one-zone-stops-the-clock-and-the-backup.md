# A repair into one zone stopped the clock and the backup

Status: fixed.

**Who found it.** An independent, model-run test of the promises, as a variation of [a bug that was thought fixed](a-majority-in-one-zone-stops-its-clock-and-its-backup.md). `9552655c` does not have it.

**How it showed.** Four nodes ran in three zones. One zone died, the autopilot repaired into the zone with two nodes, and then the third was away. Payments committed with timestamps that stood still, and nothing was archived.

**Cause.** Whether a zone can commit alone was guessed from how many members the other zones have, dead and empty ones included.

**Fix.** It is read from the map at every epoch: the zone has a majority of some range's replicas.

**Cost.** [Nothing checks](../decisions/what-no-clock-can-tell.md) such a zone as a whole while all others are silent. Each epoch takes a pass over the members and the replica sets.

**Tests.** `a_zone_that_was_given_a_majority_keeps_its_time` in `schedules/deadlines.rs`, with the mutant `clock-lone-majority`, and the script of this name in `testing/reproductions/clocks`. Another independent test found the same with a drained node, in `a-drained-node-stops-the-clock-of-a-majority-in-one-zone.py`.
