# A node at a new address

Status: current.

**Problem.** A node that started with its own disk at another address ended with code 65, so a renumbering meant copying all data again.

| option | verdict |
|---|---|
| The node applies to its peers, and takes part once the map has its new address | It needs a quorum of the system range at the old addresses. That fails when all nodes move, as pods do, or when one moves while another is down |
| An operator's command | The same, and pods have no operator |
| **Its letters name the new address, and the map follows later** | Letters already had `reply_to`. It needs no quorum |

## What rested on addresses

- **One life at a time (R14).** A copy beside its node was never adopted, since the answers went to the node. Now a peer answers at another address only once it finds the member down at the present one.
  To that peer it is as if a name had been pointed at another machine, which [the rules already allow for](../bugs/one-address-two-machines.md). The check comes before the letter's news of the map, so that a clone's map is not taken either.
  A boot whose member then echoes a probe elsewhere is told so, and ends.
- **A lost member's heir cannot be running, since they share an address (R18).** So a move takes the name's reprieved members along, and a lost member that runs elsewhere asks for its name back only once it finds its heir down.
  If it is wrong, the heir gets a reprieve as a paused one does. Ending it there was the first idea, but a disk that was set aside before a renumbering has only the old address in its map, and could never have been taken back.
- **An empty disk takes a name only at its address.** That stays, since nothing else tells a replacement from a second machine with the same name.
- **Peers of version 7** follow `reply_to` without that check, so a node moves only at version 8.

What is lost: a copy that is started by mistake while its node is down used to be refused, and is now judged as any restored disk is.

## When all have moved

A letter is for one member, and a seed is only an address. So a node that has moved asks a seed, and whoever is at one peer's address, where they are and whom they hear at new addresses.
A new map used to reset every link to its address, which would have undone this at each correction. It now sets only the addresses that it changes.

## What seeds found

For two runs of 600 seeds, the simulator was changed to give a node a new address at every second restart, some 4,800 times in a run. That is now `run --renumber`, which shifts no ordinary seed.
The first design had passed its scripts, and failed 27 of these seeds. Two changes left 5.

| wrong guess | how it showed | now |
|---|---|---|
| A lost member may take its name back only at the map's address | With its heir gone, it stayed lost | It probes the heir |
| A letter two gossip periods after a rival's first shows that the old life runs | Three sound nodes were told to end | Only the echo of a later probe shows it, and a boot that was adopted is always followed |

In four of the five, an empty node cannot join. In the two that were traced, it keeps applying to seeds that have moved since it started, so `join` must be kept current.
The fifth loses writes with `strict-restarts` off: a restored disk goes on before its witness hears it, and its ranges halt later. That setting allows this, and a new address widened the gap by the time that a peer takes to find the old one down, [until all peers waited alike](../bugs/copy-taken-for-an-idle-node.md).
No seed with strict restarts gave a wrong answer. The simulator cannot run a node beside its copy or its heir; the first is tested on real processes, and the second is not tested.

## Names

Tokio tried a name's addresses in turn, so a silent first one took all 3 s. They now overlap, and all have begun within 500 ms. RFC 8305's fixed 250 ms would let three silent ones outlast the patience of `tessera status`.

One parser reads every spelling, but keeps a name's case and last dot. Lowering it would have made an upgraded node differ from its own map while that is still at version 7.
