# Placement: even loads against few replica sets

Status: current.

**The problem.** Sending each replica to the emptiest node evens out loads, but gives nearly every range a
replica set of its own. Then any two failures are likely to share a range, and each node talks to a great many
others. It showed at once: a single node that joined a thousand others came to share ranges with 159 of them.

**At founding** the two aims do not conflict. Nodes fill the columns of a table of ranges by replicas, zone
after zone, so the set changes only where a node's cells end. Loads are as even as zones allow, and at 1,000
nodes and 30,000 ranges no node has more than 8 peers. Dealing ranges round a fixed list of sets was rejected on
paper: with zones of 334, 333 and 333 nodes and 1,000 sets, one node is in four sets and another in two.

**Later** they do conflict. Loads within a *slack* of the best count as equal, and among such nodes those win
that already share ranges with the other replicas. Measured with 1,000 nodes in three zones and 30,000 ranges
(90 a node), by `cargo bench -p tessera-map --bench placement`. Each cell is the difference between the
fullest and the emptiest node, and the most peers of any node:

| slack | drain 1 | drain 99 | join 1 | join 99 |
|---|---|---|---|---|
| none | 1, 45 | 1, 138 | 2, 159 | 1, 155 |
| 1/24 of the mean | 4, 16 | 6, 21 | 4, 37 | 4, 26 |
| 1/12 of the mean | 8, 10 | 10, 22 | 8, 22 | 8, 21 |

The first guess was 1/12. It left a difference of 7 at a mean of 50 after growing from 30 to 60 nodes, and the
aim is 10%, so it is 1/24. Up to 16 nodes there is no slack, since most pairs share a range anyway.

**Targets that are down unknown to the planner.** Varying the choice among equals is not enough, because a dead
node takes nothing and soon is the emptiest outright. So the best target is passed over one time in eight. At
first that applied while waiting for a busy target too. Every epoch drew again, so most ranges went elsewhere:
replacing a node that held 100 ranges took 175 moves. Now only a target that could start at once is passed over,
and a test holds the count to 120.

**Late plans.** `Activate` and `Cancel` mean what an operator means, whatever the state. From a late plan they
could call off a later drain, or turn back a later move. Plans use `Joined` and `Abandon`, which name the state
that they were made for, and a move for a drain or a new node is refused once that reason has lapsed.

**Cost.** The map keeps running totals, so with nothing to do a plan reads only the members and the moves under
way: 4 µs at the size above. The median is 0.1 to 0.2 ms while one node is lost, drained or joining, and 4 to
7 ms while 99 are. A plan has at most 32 moves; with 64, the longest call took 30 ms rather than 13.
