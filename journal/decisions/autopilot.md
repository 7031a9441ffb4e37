# The autopilot: local eyes, one ledger

Status: current.

**The problem.** Somebody must notice dead nodes and full or busy ranges, and choose moves, with no special node and
no cost that grows with the cluster.

**Who decides.** Two designs were weighed, on paper only. In the first, each range's first replica compares its node
with a few sampled ones and moves itself. Nothing is shared, but many deciders see the same empty node at once, and
neither "riskiest first" nor "a zone is quiet" can be seen from one range. In the second, which was built, nodes only
*observe*: each watches the peers it gossips with and measures its own ranges. Findings go into the map, and moves
follow from the map by a pure function, which any node can run and tests can run without a cluster.

The price is that every node hears every finding. So figures are coarse (a sixteenth in bytes, a quarter in load), a
second's findings share one epoch, and an idle cluster writes none. Gauges are kept beside the ranges and not in them,
or each new figure would have woken the range's replicas.

**No oscillation.** Bytes and load share one potential, the squared distance outside a band, which each move must
lower. Separate balancers could undo each other. Splits and merges are a factor of four apart. That was not enough for data
that keeps growing; see [ledgers.md](ledgers.md). [placement-by-load.md](placement-by-load.md) adds unequal machines,
and [wide-ranges.md](wide-ranges.md) replaces the limits.

**Filling a new node** by the number of ranges, then correcting for bytes, would copy some data twice, so a joining
node is filled by bytes once there are any. From 30 to 60 nodes, with ranges of 300 to 1,000 MiB
(`cargo test --release -p tessera-map --test placement doubling -- --nocapture`):

| ranges | copied, of the least | furthest node from the mean | replica sets |
|--:|--:|--:|--:|
| 600 | 1.020 | 4.9% | 126 |
| 3,000 | 1.004 | 1.2% | 138 |

**Time** to a repair is kept by the replicas of the system range on their monotonic clocks. A time in the map would let
one wild clock start a repair at once.

## What failed

- *Every node wrote its own epochs.* With 97 moves under way on 60 processes, the steps of all of them stood waiting for
  the system range: each writer's guard defeated the others'. Nodes now petition one replica of the system range, which
  puts all their steps in one epoch. The same growth then took 42 s and ended at epoch 375; the first try was stuck at
  616. That writer then always knew the newest map first, and operators' moves at other nodes timed out, so it now rests
  between epochs for as long as the last one took.
- *Epochs were written as fast as they could be.* Each costs every node most of a millisecond, and 1,000 processes with five
  moves a second committed 31 of 300 transfers a second. With a rest of at least 0.2 ms for each member they committed 298,
  at two epochs a move. The machine was less busy then too, so not all of that gain is the rest's.
- *A silent peer was reported at once.* While 1,000 processes started, nodes all over the cluster turned to the system
  range. Now the silence must last three gossip periods. A start still costs 13 epochs of false alarms on a starved
  machine, and no move.
- *Each founder passed the first map to all the others.* Passing it to eight took an idle node of 1,000 from 14.5 to
  13.0 MiB, and the largest from 31 to 21.
- *The audit scanned across ranges.* With 3,000 nearly empty ranges each scan covered 13, whose 39 replicas all write to
  one another. 64 such scans at once stalled 1,000 processes for over a minute. The audit now reads one range at a
  time, in 9 s. The cost of a wide transaction is still the square of its ranges.
