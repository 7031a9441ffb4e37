# A node whose peers had all moved never asked its seeds

Status: fixed.

An independent, model-run test of progress found this at `9552655c`, with
`a-node-whose-peers-have-all-moved-never-asks-its-seeds.py`.

## How it showed

A node was disowned or removed while it was down, and all the others moved. Back at its old address, with a correct `join`,
it wrote only to the addresses in its old map. Nobody writes to a member that was given up, so it neither rejoined nor ended.

## Cause

A member asked its seeds only if it had moved itself, or if its own map said that it was lost.

## Fix

It also asks while most of the peers that it gossips with are down. Asking only when no peer answers would not do, since two
nodes that were away together hear each other. It takes its seeds in turn, and no longer at random.

## What failed

- **Asking whenever any peer is down that the map calls up.** With one dead node and a paused autopilot, each of its
  neighbours wrote to every member in turn.
- **Having the seed send its map.** A map that comes outside a packet is adopted without the check for a fork. So the node
  writes a packet to whoever answers, and gets the map as from any peer.

The new packets also shifted the timing of a script of narrow links, which then [showed another bug](a-straggler-changes-its-source-and-begins-anew.md).

## Cost

A node that is cut off sends two small questions in each gossip period. No format changes.

## Tests

The script, and in `schedules/addresses.rs`, `a_node_that_was_disowned_while_all_its_peers_moved_asks_its_seeds` and
`two_disowned_nodes_that_hear_each_other_ask_their_seeds_too`.

With all the fixes of addresses, 600 new seeds passed: 200 each from 63200000 with new addresses, from 63300000 with old disks
too, and from 63400000 with an upgrade during the storm.
So did 800 on the build that also has the changes to copies: 200 each from 63800000 with new addresses, 63900000 with old
disks too, 64000000 with old disks alone, and 64100000 with repeated damage.
