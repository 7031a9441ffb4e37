# The system range ended up with its majority in one zone

Status: fixed.

**How it showed.** The only node of a zone was repaired away and came back on a new disk, or two nodes were added to one zone of three. Either way one zone then had most of the system range, nothing warned, and when that zone was
lost the map could never change again. The reproductions are `a-replaced-disk-leaves-the-system-range-in-two-zones.py` and `a-fifth-node-puts-the-majority-of-the-map-in-one-zone.py`, in `testing/reproductions/moves/`.

**The causes.** A node on a new disk took over its namesake's standing, active, although that held nothing, so it was given no share. Nothing ever spread the system range again. And it grew to five replicas as soon as there were five nodes, whatever their zones.

**The fix.**
- A node whose namesake had been given up joins as a new one does, and takes a share.
- Every plan, whatever is paused, moves a replica of the system range out of a zone that has its majority, if the other zones have a node for it.
- The system range stays at three replicas, or goes back to three, where five would give a zone a majority and three would not.
- `tessera status` warns of every resting range whose majority is in one zone, if the cluster has three zones or more.

**The tests** are in `crates/map/tests/placement/system_range.rs`, and `status_warns_of_a_range_that_one_zone_has_most_of` among those of the commands. The random tests of placement expected five replicas of any five nodes, and now expect the new rule.

**A fix that failed.** Spreading the system range among the autopilot's optional moves worked only while `balance` was on, and did nothing for the fifth node.

**What it cost.** A cluster with zones of three, one and one nodes keeps its map on three replicas, so it outlasts any zone, but no longer any two nodes. An operator cannot gather the system range in one zone by hand.
In a cluster of one or two zones, each plan now opens its books in vain.
