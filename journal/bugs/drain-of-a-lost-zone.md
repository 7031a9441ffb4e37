# Draining a lost zone node by node waited on the first

Status: fixed.

**How it showed.** The runbook said to drain a dead node and then remove it. With a whole zone lost, the first such drain did not end.

**Cause.** A drain keeps a range in its zone while that has a node which is meant to stay, even one that is down (`Obstacle::ZoneDown`). That is deliberate:
otherwise a drain during a zone's restart would crowd ranges into the other zones. Only the operator knows that the other nodes will not return.

**Fix.** The procedure was wrong, and the rule stays. The runbook now has a section for a lost zone, which drains all its nodes at once.

**Test.** `the_nodes_of_a_lost_zone_are_drained_together` among the tests of the commands follows it.

**Cost.** None.
