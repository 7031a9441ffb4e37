# Fewer segments between peers, and nothing stale for one that returns

Status: current.

## The problem

A transfer took 2.6 TCP segments for each packet. Where traffic goes through tunnels, segments cost more than all of Tessera's own work.
On 36 nodes at five transfers a second each, a transfer took 47: 17.5 packets, about two for the client, about five receipts, and 22 segments without data, nearly all acknowledgements.

## Options

| option | verdict |
|---|---|
| One connection for both ways | Not built. By arithmetic it saves a further seventh, since the first and last packets of an exchange are still acknowledged alone. It would need a new proof of where a peer runs. |
| Leaving a byte unread, since Linux acknowledges when a read empties the queue | Not built. It leans on a detail of the kernel. |
| **Turning `TCP_QUICKACK` off before each read** | Chosen. Alone, it took 46.8 segments to 43.3 at 5/s a node, 19.0 or 20.2 to 18.7 at 50/s, and 10.4 to 9.8 at 140/s, in single runs. [An earlier try](../measurements/separate-machines.md) set it after the read, which is what sends the acknowledgement. |
| **A receipt for every 4 KiB, and for a connection's first byte** | Chosen, and not measured alone. Both ends count the same bytes, so nothing new is sent. A build of version 7 still gets one for everything. |

Together they took [36 nodes](small-servers.md) at 50/s each from about 20 segments to 17. Sixteen nodes under `tessera dev` on four cores, at the same rate, went from 19.5, 20.8 and 20.5 to 18.5, 18.2 and 17.3.
**Over the loopback device no gain showed in CPU or in waits.** Those figures compare `dab16dd6` with `36798b65`, which has other changes too.

The [watch for a stalled path](flapping-links.md) ran while a receipt was owed. It now runs until TCP has acknowledged everything, and itself reports a path that is dead for three seconds.
It also allows for the path's present round trip, so that a crowded machine is not dialled by all its peers. That part is reasoned, and has no test.

**The price** is a system call for each read. And a peer that is frozen, or gone behind a proxy, is hung up on only once up to 4 KiB more have been written to it. The protocol's probes find it silent as soon as before.

## A peer that returns

A sender that had hung up on a silent peer kept three seconds of packets for it, and delivered them at its return. The peer had missed packets anyway, and refused the old attempts one by one.
It now gets only the last 250 ms. [Dropping them in the protocol](failures-in-lanes.md) had failed, since only the connection knows that a peer has stopped reading.

Three nodes on four cores took 8,000 transfers a second for 12 s, and one was frozen for 5.5 s. One binary took turns with the change off and on. Every audit was clean.

| | off | on |
|---|---|---|
| votes refused | about 21,000 in each run | under 50 |
| p99, ms | 133; 27; 179 | 21; 19; 31 |

An absence of under three seconds is not helped, and a return is still not paced.

## What a nearly idle node spends

With 125 processes on four cores, stretched times and 500 transfers a second, a transfer took 5.1 ms of CPU, 32 turns, 13.5 packets, 6.4 syncs and 0.8 new connections.
The core thread had four fifths of it: 32% of that in the kernel, 23% in the protocol, 12% in Tokio, and about 5% each in the node, the allocator and the map. No function of ours had 2%. Five moves a second took about one core more.

So there is [still](../measurements/idle-wake-ups.md) no large cost to remove, only wake-ups with cold caches. A common beat for replicas' ticks, and holding epochs back from the tree's leaves, were considered and not built. The first delays the discovery of failures, and the second makes packets wait for maps.
At 625 transfers and five moves a second, 125 processes fell behind both before and after these changes, committing 209 to 437 a second. They got only about two of the four cores then. A thousand were not run again.
