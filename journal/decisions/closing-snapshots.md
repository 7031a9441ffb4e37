# A snapshot is closed on a quorum, with every sending of its opening

Status: current.

**The problem.** Nine scripts showed [snapshots that stayed](../bugs/bug-closed-snapshots-stay.md) after they were closed. There were two kinds: a
snapshot whose name its caller never got, and a closing that some holder never got. The fix had to work at cluster version 10, and so with
no new message between nodes. A program may also open a snapshot and read nothing for an hour.

**The decision** is V5 and V6 of [the protocol](../../docs/internals/moves.md#snapshots).

- A client gives each opening 16 random bytes. Every node that is sent them makes a snapshot of its own, whose id has the caller, a hash of those
  bytes, and 32 random bits. That family takes one place, and a closing releases all of it.
- The closer repeats the release until a quorum of each range says that it lacks the snapshot. It asks that with a read of one key behind the
  release, which nodes of 0.10.0 answer too.
- Every 2 s each holder asks the others of one range the same, and gives up the keys that a quorum lacks. So a holder that was away needs nobody
  to remember the closing.
- A client of 0.10.0 names no opening, and its twins cannot be told from two threads' snapshots. But it gives up the sendings that lose, and a
  node closes those that it has not answered yet. So openers that see each other's like pins answer 120 ms apart, in the order of their ids.

| 200 snapshots in a row from Python, on three nodes | places left of 64 | seconds |
|---|--:|--:|
| nodes and client of 0.10.0 | 1 | |
| the client of 0.10.0, with families and quorums | 19 | 50.9 |
| and with answers that are apart | 64 | 51.1 |
| the new client, with families and quorums | 64 | |

## What lost

None of these was built.

| option | why not |
|---|---|
| the caller's bytes as the whole id, so that opening twice is opening once | Two nodes would choose two times for one id. A holder of 0.10.0 keeps the first and says yes to the second, so pages could be of two moments. |
| a lease that clients renew | Clients of 0.10.0 renew nothing. A new one would lose its snapshot in a long pause, and each language would need a thread for it. |
| a pin that ends soon unless it is read or claimed | A holder whose range is read last cannot tell. A claim that one holder misses costs the snapshot its margin, where a missed closing costs only room. At four openings a second, the unclaimed twins of ten seconds would be 80. |
| sending an opening to one node only | It would wait for a dead node, and an answer can still be lost. |
| a closer that repeats until every holder has confirmed | It may restart first, or be of 0.10.0. |
| holders that remember every closing for an hour | They forget in a restart. They do remember the last 4,096, but only to refuse a late sending. |
| opening without a holder that has no place | The snapshot would silently outlast no failure. |

## What it costs

- A closing takes a round trip between nodes, and 1.25 s if some range has no quorum. It is then answered, and the node goes on.
- An open snapshot costs each holder two small reads every 2 s.
- Like openings of one caller that overlap at different nodes wait 120 ms for each node before them, [unless they are named](../bugs/bug-like-openings-waited-for-each-other.md).
- Twins stay pinned until the closing, and [each four take a place](../bugs/bug-fifth-sending-of-an-opening-refused.md).
- Once a quorum of a range lacks a snapshot, the rest drop it. With five replicas, or with `--verify-all-writes false`, the last two or one could have been read before.

## What remains

A snapshot stays for its lifetime if its program is killed outright, or if a client of 0.10.0 loses an answer. It then takes only that caller's
share of the places. A node of 0.10.0 knows no families, and so still leaks twins: 20 in 30 openings, with one such node among three.
