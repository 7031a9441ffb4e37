# The autopilot gives a zone a majority while regions are added

Status: fixed.

**Who found it.** An independent, model-run test with other stores' incidents, on `ec2cf762`.

**How it showed.** One node of zone `a` was restarted as `eu/a`, as the manual says. Within a minute four ranges of twelve had two replicas in that zone, and `status` did not warn.

**Cause.** Placement and the warnings told zones apart by their whole labels. Only `status --if-lost` knew that `a` may be `eu/a`.

**Fix.** Placement counts a replica as crowding any zone that it may be in, and the warnings use the same relation as `--if-lost`.

**Options that lost.** Treating `eu/a` as `a` until the last node has a region would let one mislabelled node merge `eu/a`, `us/a` and `ap/a`, and
take their regions away. Treating `a` as `eu/a` has no answer when two regions have such a zone. The relation is not transitive, so it needs neither guess.

**Wrong guess.** The first test only relabelled the nodes, and passed without the fix, since nothing then needs to move. It now drains a node.

**The fix's own bugs.** An independent, model-run test of the fix used five replicas, as the system range has by default. Five labels still made the limit one replica
for each zone, which three zones cannot meet. So a drain waited for ever, and a repair saw no difference between a zone's second replica and its third. The limit now counts
zones by the same relation. The first tests had only three replicas.

**Cost.** Fair shares still count the two labels as two zones, so bytes may be uneven until all nodes have a region. The clocks' votes do so too.

**Tests.** `five_replicas_are_drained_and_spread_while_only_some_nodes_have_a_region`, `a_zone_stays_one_while_only_some_of_its_nodes_have_a_region` and `a_majority_in_a_zone_is_seen_under_both_its_labels`, in the placement tests.
