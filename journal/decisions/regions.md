# Regions in placement

Status: current.

**Problem.** Placement knew only zones. Nine zones in three regions looked like nine equal places, so the loss of a
region stopped about half of the ranges. Calling each region a zone avoided that, but then put two of five replicas in
one real zone, and gave no way to ask about that zone.

**The label.** A region is the part of `--zone` before a slash, so no stored form changed. We feared that existing zones
with a slash would change their meaning. There are none: 0.9.0 refuses a slash as a flag, as a variable and in its config
file, which we tried. Its nodes do take such a zone from a peer, as one more name.

## Options

| design | verdict |
|---|---|
| Number regions in place of zones, and prefer distinct zones as a tie-break | Rejected on paper. With two regions, one of which has a single zone, it gives that zone majorities that three zones avoid today. And a tie-break is not restored after a repair. |
| Two limits, one on regions and one on zones | **Chosen.** The lowest limit on regions is found first, and then the lowest on zones under it. |
| Measure crowding as the replicas beyond the largest set that keeps both limits | Rejected on paper. It scores two replicas in a zone like three in a region, so balancing could trade the first for the second. A replica too many in a region now weighs 8, and one in a zone 1. |

Zones nest in regions, so any set that keeps both limits can be completed by adding any node that fits. That is why the
founding deal and the one-move-at-a-time planner needed no search. Shares are found by the old levelling, first within
each region and then over all zones.

## Nodes without a region

A running cluster gets its regions node by node, so the states in between decided this. Both obvious readings are bad:

- *They share one unnamed region.* After the first restart there are two regions, one of a single node, and every range
  must have a replica on it.
- *Each plain zone is a region.* The same then happens to the last node that has not been restarted.

So they are in no region, and only named regions lower the limit. A test relabels six nodes into one, two and three
regions, and sees that no node ever gets nearly all ranges. The price is that two regions and a plain third site are
not kept apart as three. `status` warns of that.

## Upgrades

A planner of 0.9.0 balances by zones alone, and would undo a newer one's moves. So regions count only from cluster
version 10, and the epoch that finalizes marks the map as rezoned. That starts the same pass as a corrected zone, whatever
is paused. Clocks regroup in that epoch too, which they used to do only when the members changed.

We tried it on nine processes with 1,000 transfers a second from the old release's client, with each of 48 ranges wholly
inside one future region. Nothing moved while the nodes were upgraded and relabelled, and one went back in between. All 48
were spread 2.5 s after `finalize`. The audit and `tessera check` passed.

## Two faults on the way

- A range that still had three replicas while the setting was five was repaired under the limit for five, which allows
  two in a zone. A replacement now goes by the replicas that the range has.
- The system range alone did not wait for a fitting node in a drain, but went into a crowded zone. No test needed that
  exception, and it is gone.

## Cost

`cargo bench -p tessera-map --bench placement`, with 600 nodes in nine zones and three regions and 10,000 ranges. These
are single runs on a busy machine.

| | one plan, median | longest | replicas moved |
|---|---|---|---|
| steady | 2 µs | 20 µs | 0 |
| drain one node | 0.2 ms | 1 ms | 50 |
| add one | 0.1 ms | 5 ms | 49 |
| three replicas to five | 8 ms | 42 ms | 20,000 |
| regions given to the worst layout | 6 ms | 22 ms | 19,800 |

Founding took 74 ms.
