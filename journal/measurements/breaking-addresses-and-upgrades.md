# Breaking new addresses, upgrades, and the rules about trust

Status: a record of the builds that it names.

Someone who wrote none of them read these rules, listed how each might fail, and played the likeliest stories. Four faults were found and mended:
[a copy taken for an idle node](../bugs/copy-taken-for-an-idle-node.md), [a lost member that never finds a peer](../bugs/lost-member-misses-a-moved-peer.md),
[a disowned member that ends a node](../bugs/disowned-member-ends-a-node.md), and [a staged copy released too early](../bugs/copy-released-one-batch-early.md). With strict restarts no story lost a confirmed write.

## New addresses

I expected a lost write from two lives of one member that different peers follow, since their boots can have the same number, and then neither discounts the other.
But a life votes only once a majority of each set has vouched for it, and a disk that is not whole needs an answer from within every majority. So some peer has met both, and exposes one. No rule of R14 rests on the address.

| story | how it was tried | result |
|---|---|---|
| A node is paused, its copy takes over elsewhere, and it wakes. Both, and a third node, are then paused at random | four times, on real processes under audited transfers | no error, the audit held, and the replicas agreed. One of the two ended |
| A lost member runs at a new address beside its heir, with the same pauses | the same | the same |
| A folder starts at the old address, beside its anchor, after its copy has taken a write elsewhere | a script | it is exposed before any read is answered |
| Every second start in a storm is at a new address | 1,600 seeds, on three successive builds | no wrong answer. Seed 405 showed the lost member's wait, and 771 a mistake of the simulator that has nothing to do with addresses |
| Only the spelling of an address changes, so a probe of the old one reaches the new boot | read | its echo is not read, so it is not told to end |
| A tunnel for an application, a removed node, or an address outside the map | read, and the existing test | refused. No right depends on where a connection comes from |

**What is weaker than at `83d66be6`.** That build refused every copy at another address. Now a copy is taken for its node by any peer that has not heard the node for a second, since that peer cannot tell this from a move.
The sound node may then end, or set its disk aside. Copies of a whole cluster's folders, started where they cannot reach it, form a second cluster with the same id.

**What stays open.**

- A disk from before `upgrade finalize` is refused at a new address, although the cluster has finalized. `a_node_that_has_missed_the_finalizing_returns_at_a_new_address` is expected to fail.
- A disk that is set aside at a new address, before the map has that, leaves an empty node whose name is refused. An operator must disown the member, or start the node at the old address.

## Upgrades

| story | how it was tried | result |
|---|---|---|
| One to five of five nodes are killed 13 to 58 ms after `finalize` is started, and come back as the older release | 14 times, on real processes | in 13 the older release refused every folder, and in one nothing had been finalized. All then finalized and changed the map. None hit the window that [the design](../decisions/cluster-version.md) leaves open |
| The store's new files: `was-installed` and `outvoted-*` | read | the older build deletes the first with its folder, and the second needs version 8 |
| A form of version 8 at version 7 | 200 seeds that finalize in the storm | none |

`scripts/upgrade/roll.py` takes its stall from the benchmark, which has always measured it for each range. Only the journal had described it otherwise. The script now also demands that the accounts lie in several ranges.

The benchmark asks a move's newcomer to make the move, so a move fails if that node is restarting just then. The script now fails on any other failed move.

| run, on a host with a load of about 100 | longest stall of a range | slowest transfer | moves completed, failed |
|---|--:|--:|--:|
| 1 | 86 ms | 319 ms | 88, 1 (its newcomer refused the connection) |
| 2, a later build | 140 ms | 2,015 ms, which was not traced | 85, 4 (each newcomer was down or starting) |

## The other rules

| story | how it was tried | result |
|---|---|---|
| The only replica with an old hash has restarted, and needs the peers that are far behind to vouch for it | a script | it answers its own lookup, and the system range goes on |
| Originals that have stayed give old rows back at the next loss | a test on a real store | they are passed over, since their mark is older |
| `--stolen` is repeated after it has died between two rounds | read | it asks all members again |
| A machine is restored while no node runs, or between the node's first look at the counter and its reading of the anchor | read | the anchor is void, or the first turn ends the process |
