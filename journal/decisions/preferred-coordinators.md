# One preferred coordinator for each range

Status: current.

**Problem.** Bundles fill only if all clients send a range's requests to one node. [The routing reply](ranking-replicas-for-clients.md) already gave
every client one order, by a rendezvous hash with a cap on each node's count. That suits 600 ranges on six nodes. With two to four ranges for each coordinator it
has three faults. Counts say nothing of load, so a hot range's coordinator had as many other ranges as any node. The second choices were left to the hash, so a
failed node's ranges could all fall to one other. And the Rust client moved an eighth of a late node's ranges at a time by its own measurements, so that clients disagreed.

**Decision.** `map::routing::rank` is a function of the map and the client's region.

1. Replicas are sorted by what speaks against them: silent, [slow](slow-nodes.md), far, leaving, draining. Equals are in the order of the hash.
2. A node's work is the gauged load of the ranges that it holds, plus that of those which it coordinates. Heaviest first, a range goes to an idler equal if that
   gains more than a thirty-second. Every second pass also takes steps that gain nothing, which carries a surplus to a node that shares no range with its source.
3. The second choices of each coordinator's ranges are spread in the same way.

| option | verdict |
|---|---|
| Store the coordinator in the map | Each change would need an epoch and a planner, and each region its own entry. The gauges are there already. |
| Give each range in turn to the idlest replica | It is as even, but one new gauge or move can reshuffle all later ranges. This was reasoned, not run. |
| Weigh nodes by their measured capacity | Capacity includes the work of coordinating, so the two would chase each other. |
| Let the replying node list last whom it finds silent | Clients that ask different nodes would split a range's bundles. |
| **Start from the hash, and move only the surplus** | **Chosen.** |

The tests in `crates/map/tests/placement/routing.rs` have the figures. Three, six and nine nodes with 3 to 27 ranges get exactly equal counts, and 30 to 600 nodes with three ranges
each are within one. With one range at 40,000 a second and 23 at 3,000, the hot range's coordinator has no other, whichever range it is. A move and a new gauge shift
fewer than ten of 600 ranges. No node inherits much more than half of a failed one's ranges.

**What it costs.** Clients of 0.9 work out the old order for themselves, so beside newer ones a range may have two coordinators. That costs them some bundles and the fast path on
hot keys. While the autopilot is paused the gauges stand still, and without any the ranges count alike. The field `fallbacks`, which no release had, went with the Rust client's relief.

A slow node comes after a far one, although the map knows no distances. Behind an ocean, a node that is only 10 ms slow may have been the better choice.

This change was not timed by itself on real processes.

## What the real ranking showed in the rig

The rig's clients used to ask range N's replicas from zone N on. Its older tests keep that order, as `--fixed-order`, since two of them depend on it.

- In the test of balancing, the busiest thread was at 79% without the autopilot, and at 69% with it. With the ranking it is at 66% either way, so nothing is left to gain.
- Three nodes lie 70 ms apart, one is dead from the start, and they are offered 6,000 transfers a second. The old order put both ranges on one coordinator, which had learned the length of a round after 6 s.
  The ranking gives each survivor one range, and **about half of the calls fail for 10 s,** and none from 12 s on. Presumably each has half the attempts from which to learn, and
  [the mean needs some 300](hot-keys-among-many-nodes.md). That gauge should rise faster from zero. It is not changed.

      tessera-rig --skew uniform --timeout 4000 --nodes 3 --ranges 2 --cross 0 --rate 6000 --far 70 --near 70 --beat 4 \
          --fault silence --victims 0 --replicas 1 --at 0 --duration 20000 --timeline 2000
