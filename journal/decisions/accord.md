# What we took from Accord, and what we left

Status: current.

**Problem.** Larkspur moves a range every minute and cares most about the p99 of transfers on a range
that is moving or has lost a node. With a leader for each range, both events move the leader, and every
transfer on the range waits for it: etcd stalled 1.1 to 1.5 s when its leader was killed or frozen.
Cassandra's Accord stalled 163 to 181 ms in the same test, but spent 4,000 µs of CPU on a transfer.
We wanted its shape at a small fraction of its cost.

These are arguments from reading Accord's code and history. Only where a number is given did we measure.

| Accord | Tessera | why |
|---|---|---|
| A fast quorum smaller than all | Every voter | With three replicas they are the same. Recovery then needs no evidence from other transactions, which is where most of Accord's corrections since its whitepaper have been. The slow path takes two round trips, not three. Five replicas pay for this. |
| Dependencies agreed for each transaction | [Streams of notices](streams.md) | Lists grow with the square of a hot key's traffic. |
| The coordinator reads, computes and writes | Replicas execute and exchange parts | A hot key would wait a round trip for each transfer. The price is that a write may depend only on its own key and one verdict. |
| The epoch is part of the timestamp | Attempts are stamped with generations | There, every epoch takes all transactions in flight off the fast path. |
| Every node tells every node that it is ready | Nobody acknowledges an epoch | 359,400 messages an epoch at 600 nodes. |
| Every epoch is needed, in order | The newest map is enough | A node frozen for 1,000 epochs takes one step. |
| Forgetting waits for all replicas, and a cluster-wide mark | [Floors](floors.md), by quorum and by range | There, one dead node makes every journal grow. |
| A newcomer votes before it has data | It is filled first | A copy that fails then costs the range nothing. |
| A separate consensus group for the map | A range of Tessera itself | One protocol to get right, and no special node. |
| The journal is flushed now and then by default | Synced before every promise | It holds money. |

Two of its lessons we kept whole. A transaction must not be answered when it is merely committed, even a
blind write: a chain of three breaks real-time order (R6). And the promised and the accepted ballot are two
things.

**One rule is our own: one range's quorum may choose *invalid*, at any ballot.** Accord allows it to a
recoverer. We let the coordinator use it too, and for every refusal. A refusal then promises nothing and
needs no sync, "busy" is a refusal like any other, and an attempt that meets a dead range gets out of the
living ranges' way.

**What the shape costs.** An attempt over n ranges sends parts from each to each, 9n² messages. At 1,000 nodes, 64
scans over 13 ranges each wedged the cluster for 80 s, so an attempt over more than eight ranges now goes through
one of them, for an extra hop and a sync. Transactions that chain through two hot keys on different nodes
advance one network hop at a time. We looked at sending a part early when no earlier verdict could
change it, as escrow does. It breaks real-time order unless all of an attempt's predecessors are known to
be decided, and learning that takes the same hops.
